"""The interceptor of a client's calls."""

import logging
import os
from collections.abc import Callable
from inspect import iscoroutinefunction
from itertools import starmap
from typing import Any, cast

from . import _native
from ._call import BytesLike, Metadata
from ._result import CallResult

Observer = Callable[[CallResult[bytes] | None], object]
Interceptor = Callable[[int | str, dict[str, str | bytes]], Observer | None]


class _ObservedResult:
    """Has the methods of _native.PendingResult. The client's own threads cannot run the observer, because
    they never take the GIL, so the first thread that reads, cancels or drops the result does."""

    # These apply if KeyboardInterrupt ends __init__. Nothing appends to the list.
    pending: _native.PendingResult | None = None
    _observers: list[Observer] = []

    def __init__(self, observer: Observer) -> None:
        self._process_id = os.getpid()
        # list.pop is atomic, so only one thread gets the observer.
        self._observers = [observer]

    def __getattr__(self, name: str) -> Any:
        return getattr(self.pending, name)

    def __del__(self) -> None:
        if self._observers and os.getpid() == self._process_id:
            self.notify_observer()

    def wait_for_fields(self) -> tuple[Any, ...]:
        assert self.pending is not None
        fields = self.pending.wait_for_fields()
        self.notify_observer()
        return fields

    def cancel_call(self) -> None:
        assert self.pending is not None
        self.pending.cancel_call()
        self.notify_observer()

    def notify_observer(self) -> None:
        try:
            observer = self._observers.pop()
        except IndexError:
            return
        pending = self.pending
        try:
            observer(CallResult(pending, bytes) if pending and pending.wait_until_ready(0) else None)
        except Exception:
            logging.getLogger("crpc").exception("the observer of a call raised an exception")


class _InterceptingSession:
    """Has the methods of _native.Session."""

    def __init__(self, session: _native.Session, interceptor: Interceptor) -> None:
        self._session = session
        self._interceptor = interceptor
        self.close = session.close

    def start_call(self, method: int | str, request: BytesLike, timeout: float | None, deadline: float | None,
                   priority: int, metadata: Metadata | None, *flags: bool) -> _native.PendingResult:
        entries = {} if metadata is None else {**metadata}
        observer = self._interceptor(method, entries)
        if observer is not None and (not callable(observer) or iscoroutinefunction(observer)):
            raise TypeError(f"interceptor returned {observer!r}, not None or a function that is not `async`")
        result = None if observer is None else _ObservedResult(observer)
        arguments = (method, request, timeout, deadline, priority, entries, *flags)
        submitted: list[_native.PendingResult] = []
        try:
            # As in submit_and_wait_blocking, which cannot cancel a call that this function does not return.
            submitted.extend(starmap(self._session.start_call, [arguments]))
            if result is None:
                return submitted[0]
            result.pending = submitted[0]
            return cast(_native.PendingResult, result)
        except BaseException:
            if submitted:
                submitted[0].cancel_call()
            if result is not None:
                result.notify_observer()
            raise

    def add_retries(self, *options: Any) -> _native.Session:
        return add_interceptor(self._session.add_retries(*options), self._interceptor)


def add_interceptor(session: _native.Session, interceptor: Interceptor | None) -> _native.Session:
    if interceptor is None:
        return session
    return cast(_native.Session, _InterceptingSession(session, interceptor))
