"""Credentials, server names and clients."""

from __future__ import annotations

import atexit
import os
from collections.abc import Iterable
from inspect import iscoroutinefunction

from . import _native
from ._process_local import ProcessLocal
from ._enums import UNNAMED, Unnamed
from ._errors import Error
from ._interceptor import Interceptor, add_interceptor
from ._session import Session
from ._sharded_session import ShardedSession

# Exit handlers run in reverse order, so those registered after `import crpc` can still make calls.
atexit.register(_native.close_all_clients)


class Credentials(ProcessLocal):
    """The keys of a client, or the explicit choice to have none."""

    def __init__(self, native_credentials: _native.Credentials) -> None:
        if not isinstance(native_credentials, _native.Credentials):
            raise TypeError("create Credentials with load_file, parse_hex or make_insecure")
        self._native_credentials = native_credentials

    @staticmethod
    def load_file(path: str | os.PathLike[str]) -> Credentials:
        """Reads a key file. Connections use its first key that the server has. Raises Error."""
        return Credentials(_native.Credentials.load_file(path))

    @staticmethod
    def parse_hex(text: str) -> Credentials:
        """Parses one key of 64 hexadecimal digits. Raises Error."""
        return Credentials(_native.Credentials.parse_hex(text))

    @staticmethod
    def make_insecure() -> Credentials:
        """No authentication and no encryption."""
        return Credentials(_native.Credentials.make_insecure())


def _unwrap_credentials(credentials: Credentials) -> _native.Credentials:
    if not isinstance(credentials, Credentials):
        raise TypeError(f"credentials must be a crpc.Credentials, not {type(credentials).__name__}")
    return credentials._native_credentials


def _list_addresses(addresses: Iterable[str]) -> list[str]:
    if isinstance(addresses, (str, bytes)):
        raise TypeError(f"addresses must be a list of str, not {type(addresses).__name__}")
    return list(addresses)


class MutableServerName(ProcessLocal):
    """Addresses that the application can replace while sessions use them, as when it promotes a standby.

    They are in order of preference. A host name among them is resolved once, which blocks. Thread-safe.
    """

    def __init__(self, addresses: Iterable[str]) -> None:
        self._native_name = _native.MutableServerName(_list_addresses(addresses))

    def set_addresses(self, addresses: Iterable[str]) -> None:
        """Untransmitted calls go to the first address if it is new, or if theirs is no longer listed."""
        self._native_name.set_addresses(_list_addresses(addresses))


class Client(ProcessLocal):
    """A thread-safe client with its own threads and one connection per server.

    An option that is None has the default of the C++ library. A value out of range raises Error.

    `interceptor(method, metadata)` runs once before each call, in the caller's thread or task. It may change
    `metadata`, which is a copy of the call's. Its exception reaches the caller, and nothing is submitted.
    It may return an observer, which runs once: with the undecoded CallResult when the caller gets that, or
    with None if the call is cancelled, dropped or not submitted before it has a result.
    """

    def __init__(self, credentials: Credentials, *, thread_count: int | None = None,
                 max_message_bytes: int | None = None, busy_poll: bool = False,
                 faults: str | None = None, dscp: int | None = None,
                 failure_timeout: float | None = None, interceptor: Interceptor | None = None) -> None:
        if interceptor is not None and (not callable(interceptor) or iscoroutinefunction(interceptor)):
            raise TypeError(f"interceptor must be a function that is not `async`, but is {interceptor!r}")
        self._interceptor = interceptor
        self._native_client = _native.Client(
            _unwrap_credentials(credentials), thread_count, max_message_bytes, busy_poll, faults, dscp,
            failure_timeout)

    def open_session(self, server: str | MutableServerName, *, slot_count: int | None = None,
                     credit_count: int | None = None, max_queued_calls: int | None = None,
                     pin_incarnation: bool = False, service_name: str | Unnamed = "",
                     balanced: bool = False) -> Session:
        """`server` is "10.0.0.1:7400", "[::1]:7400", "host:7400" or a MutableServerName.

        The first call connects. `service_name` is required: a server that states another name gets no
        call. crpc.UNNAMED accepts any server. With `balanced`, each call goes to the address with the fewest
        outstanding calls, instead of the first that works. A host name that does not resolve counts as a
        server that is down. Raises Error.
        """
        if service_name is None or service_name == "":
            raise Error("the session's service_name is missing: pass service_name= with the name of the "
                        "server, or service_name=crpc.UNNAMED to accept any server")
        return self._make_session(self._native_client.open_session(
            server._native_name if isinstance(server, MutableServerName) else server,
            slot_count, credit_count, max_queued_calls, pin_incarnation,
            "" if service_name is UNNAMED else service_name, balanced))

    def open_sharded_session(self, seeds: str | Iterable[str] | MutableServerName, service: str, *,
                             shard_count: int | None = None, open_timeout: float | None = None,
                             slot_count: int | None = None, credit_count: int | None = None,
                             max_queued_calls: int | None = None) -> ShardedSession:
        """`seeds` has addresses of any replicas of `service`: a list, or one text with commas.

        Without `shard_count` it blocks until a seed has answered, for at most `open_timeout`, by default
        10 s. The other options apply to each shard. Raises Error.
        """
        if not isinstance(seeds, (str, MutableServerName)):
            seeds = ",".join(_list_addresses(seeds))
        return ShardedSession(map(self._make_session, self._native_client.open_shard_sessions(
            seeds._native_name if isinstance(seeds, MutableServerName) else seeds,
            service, shard_count, open_timeout, slot_count, credit_count, max_queued_calls)))

    def _make_session(self, native_session: _native.Session) -> Session:
        return Session(add_interceptor(native_session, self._interceptor))

    def set_credentials(self, credentials: Credentials) -> None:
        """Replaces the keys."""
        self._native_client.set_credentials(_unwrap_credentials(credentials))

    def get_statistics(self) -> dict[str, int]:
        """Returns the counters and gauges by name."""
        return self._native_client.get_statistics()

    def format_prometheus(self) -> str:
        """Returns every metric in the Prometheus text exposition format."""
        return self._native_client.format_prometheus()

    def format_slow_calls(self) -> str:
        """Returns a table of the latest calls that took 10 ms or longer, with their stages."""
        return self._native_client.format_slow_calls()

    def close(self) -> None:
        """Completes every call with Status.CLOSED and closes the connections.

        This also happens when the client, its sessions and their calls are unreferenced, and at exit.
        """
        self._native_client.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
