"""The interceptor of a client's calls."""

from collections.abc import Callable
from typing import Any, cast

from . import _native
from ._call import BytesLike, Metadata

Interceptor = Callable[[int | str, dict[str, str | bytes]], None]


class _InterceptingSession:
    """Has the methods of _native.Session."""

    def __init__(self, session: _native.Session, interceptor: Interceptor) -> None:
        self._session = session
        self._interceptor = interceptor
        self.close = session.close

    def start_call(self, method: int | str, request: BytesLike, timeout: float | None, deadline: float | None,
                   priority: int, metadata: Metadata | None, *flags: bool) -> _native.PendingResult:
        entries = {} if metadata is None else {**metadata}
        self._interceptor(method, entries)
        return self._session.start_call(method, request, timeout, deadline, priority, entries, *flags)

    def add_retries(self, *options: Any) -> _native.Session:
        return add_interceptor(self._session.add_retries(*options), self._interceptor)


def add_interceptor(session: _native.Session, interceptor: Interceptor | None) -> _native.Session:
    if interceptor is None:
        return session
    return cast(_native.Session, _InterceptingSession(session, interceptor))
