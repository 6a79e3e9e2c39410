"""The traffic shapes that several scenarios share."""

from dataclasses import replace

from .configuration import Configuration
from .slo import LARGEST_CHUNK_BYTES, REPLICATION_BYTES_PER_SECOND

STANDARD_LOSS = 0.01
DIRECTIONS = ("request", "response")
BULK_BYTES_IN_FLIGHT = 2 << 20
SMALLEST_CHUNK_BYTES = 64 << 10
FLEET_ENDPOINTS_PER_THREAD = 75
FLEET_SESSIONS_PER_ENDPOINT = 167
# TCP's counterpart of crpc's adaptive batch delay. Targets compare with the best one.
TCP_WRITE_INTERVALS_US = (400, 840)

FLEET = Configuration(
    {
        "endpoints": FLEET_ENDPOINTS_PER_THREAD,
        "sessions": FLEET_SESSIONS_PER_ENDPOINT,
        "request_bytes": "32-512",
        "response_bytes": "32-512",
        "zipf": 0.99,
        "bulk_request_bytes": f"{SMALLEST_CHUNK_BYTES}-{LARGEST_CHUNK_BYTES}",
        "bulk_rate": REPLICATION_BYTES_PER_SECOND,
    },
    account_count=10_000_000,
    loss=STANDARD_LOSS,
    tcp_chunk_bytes=SMALLEST_CHUNK_BYTES,
)
SPARSE = Configuration({"endpoints": 5000, "depth": 1, "request_bytes": "32-512", "response_bytes": "32-512"})
ONE_CALL = Configuration({"endpoints": 1, "depth": 1, "request_bytes": 32, "response_bytes": 32})
SHALLOW = ONE_CALL.with_flags(endpoints=4, depth=32)
DENSE = replace(ONE_CALL.with_flags(endpoints=7, depth=1024), max_client_threads=7)


def saturate_load(configuration: Configuration) -> Configuration:
    """Returns a closed loop on the same connections, with 64 calls in flight on each."""
    return configuration.with_flags(rate=None, sessions=64, depth=1)


def make_bulk_stream(direction: str, message_bytes: int) -> Configuration:
    """Returns back-to-back large messages on one connection. `direction` is one of DIRECTIONS."""
    return Configuration(
        {
            "endpoints": 1,
            f"bulk_{direction}_bytes": message_bytes,
            "bulk_depth": max(2, BULK_BYTES_IN_FLIGHT // message_bytes),
        }
    )
