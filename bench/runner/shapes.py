"""The traffic shapes that several scenarios share."""

from dataclasses import replace

from .configuration import Configuration
from .slo import LARGEST_CHUNK_BYTES, REPLICATION_BYTES_PER_SECOND

STANDARD_LOSS = 0.01
DIRECTIONS = ("request", "response")
BULK_BYTES_IN_FLIGHT = 2 << 20
SMALLEST_CHUNK_BYTES = 64 << 10
# The length of a run in the cases named "short".
SHORT_SECONDS = 2
# A full Ethernet frame, and what remains of it after the IP, UDP and datagram headers and a tag.
FRAME_BYTES = 1514
FRAME_PAYLOAD_BYTES = 1440
FRAMING_BYTES_PER_FRAGMENT = 8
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


def compute_link_capacity(bits_per_second: float, message_bytes: int = LARGEST_CHUNK_BYTES) -> float:
    """Returns the payload bytes per second that a link delivers in full frames, after STANDARD_LOSS."""
    fragment_bytes = min(message_bytes, FRAME_PAYLOAD_BYTES - FRAMING_BYTES_PER_FRAGMENT)
    efficiency = (
        FRAME_PAYLOAD_BYTES / FRAME_BYTES * fragment_bytes / (fragment_bytes + FRAMING_BYTES_PER_FRAGMENT)
    )
    return bits_per_second / 8 * efficiency * (1 - STANDARD_LOSS)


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
