"""Sessions, and methods with typed messages."""

from __future__ import annotations

import inspect
from collections.abc import Callable, Iterable
from typing import Generic, TypeVar

from . import _native
from ._call import BytesLike, Call, CallCoroutine, Metadata, make_call_coroutine, submit_and_wait_blocking
from ._enums import Priority
from ._process_local import ProcessLocal
from ._result import CallResult, Response

Request = TypeVar("Request")


class Session(ProcessLocal):
    """A thread-safe stream of unordered calls to one server. It keeps its Client alive."""

    def __init__(self, native_session: _native.Session) -> None:
        self._native_session = native_session

    def call_blocking(self, method: int | str, request: BytesLike, *, timeout: float | None = None,
                      deadline: float | None = None, priority: Priority = Priority.NORMAL,
                      metadata: Metadata | None = None, record_timing: bool = False,
                      wait_for_ready: bool = False) -> CallResult[bytes]:
        """Submits a call and waits for its result. Other threads run meanwhile.

        `method` is a number, or a full name such as "bank.Shard/Debit".

        `timeout` is in seconds, and `deadline` is a value of time.monotonic(). The earlier applies; with
        neither, the timeout is 1 s. Ctrl-C cancels the call, which may still have taken effect. With
        `record_timing`, the result has a `timing`. With `wait_for_ready`, the call waits for a server that is
        down, instead of failing at once with Status.UNAVAILABLE.
        """
        arguments = method, request, timeout, deadline, priority, metadata, record_timing, wait_for_ready
        return submit_and_wait_blocking(self._native_session, arguments, bytes)

    def call(self, method: int | str, request: BytesLike, *, timeout: float | None = None,
             deadline: float | None = None, priority: Priority = Priority.NORMAL,
             metadata: Metadata | None = None, record_timing: bool = False,
             wait_for_ready: bool = False) -> CallCoroutine[bytes]:
        """The asyncio form of call_blocking. It copies its arguments, and its coroutine submits the call.

        Cancelling the task cancels the call, which may still have taken effect. To learn whether it did, use
        start_call.
        """
        return make_call_coroutine(self._native_session, method, request, timeout, deadline, priority,
                                   metadata, record_timing, wait_for_ready, bytes)

    def start_call(self, method: int | str, request: BytesLike, *, timeout: float | None = None,
                   deadline: float | None = None, priority: Priority = Priority.NORMAL,
                   metadata: Metadata | None = None, record_timing: bool = False,
                   wait_for_ready: bool = False) -> Call[bytes]:
        """Submits a call without waiting for it. The parameters are those of call_blocking."""
        pending = self._native_session.start_call(method, request, timeout, deadline, priority, metadata,
                                                  record_timing, wait_for_ready)
        return Call(pending, bytes)

    def close(self) -> None:
        """Completes every current and later call of the session with Status.CLOSED."""
        self._native_session.close()

    def __enter__(self) -> Session:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


def make_retrying_session(session: Session, *, max_attempts: int | None = None,
                          initial_backoff: float | None = None, max_backoff: float | None = None,
                          budget_ratio: float | None = None, budget_burst: int | None = None,
                          resolution_timeout: float | None = None,
                          idempotent_methods: Iterable[int | str] = ()) -> Session:
    """Returns a session that repeats a call only after Execution.NOT_EXECUTED with a transient status.

    All attempts share the call's deadline. A call with an unknown outcome waits up to `resolution_timeout`
    seconds for its resolution, also beyond its deadline. Closing the new session closes `session`. An option
    that is None has the default of the C++ library.

    The calls of `idempotent_methods`, which are numbers or full names, are also repeated if the connection
    ends while their outcome is unknown, so they can run twice.
    """
    if isinstance(idempotent_methods, (str, bytes)):
        raise TypeError(f"idempotent_methods must be a collection of methods, not {idempotent_methods!r}")
    return Session(session._native_session.add_retries(
        max_attempts, initial_backoff, max_backoff, budget_ratio, budget_burst, resolution_timeout,
        list(idempotent_methods)))


class BoundMethod(ProcessLocal, Generic[Request, Response]):
    """One method of a session, with functions that convert its messages. Its calls are those of Session.

    If `decode_response` raises an exception, the result has Status.INVALID_MESSAGE and Execution.EXECUTED.
    """

    def __init__(self, session: Session, method: int | str, encode_request: Callable[[Request], BytesLike],
                 decode_response: Callable[[bytes], Response]) -> None:
        # A mistake in `decode_response` would otherwise show only after the handler has run.
        for name, function in ("encode_request", encode_request), ("decode_response", decode_response):
            if not callable(function) or inspect.iscoroutinefunction(function):
                raise TypeError(f"{name} must be a function that is not `async`, but is {function!r}")
        self.method_id = _native.derive_method_id(method) if isinstance(method, str) else method
        self._native_session = session._native_session
        self._encode_request = encode_request
        self._decode_response = decode_response

    def call_blocking(self, request: Request, *, timeout: float | None = None,
                      deadline: float | None = None, priority: Priority = Priority.NORMAL,
                      metadata: Metadata | None = None, record_timing: bool = False,
                      wait_for_ready: bool = False) -> CallResult[Response]:
        encoded_request = self._encode_request(request)
        arguments = (self.method_id, encoded_request, timeout, deadline, priority, metadata, record_timing,
                     wait_for_ready)
        return submit_and_wait_blocking(self._native_session, arguments, self._decode_response)

    def call(self, request: Request, *, timeout: float | None = None,
             deadline: float | None = None, priority: Priority = Priority.NORMAL,
             metadata: Metadata | None = None, record_timing: bool = False,
             wait_for_ready: bool = False) -> CallCoroutine[Response]:
        return make_call_coroutine(self._native_session, self.method_id, self._encode_request(request),
                                   timeout, deadline, priority, metadata,
                                   record_timing, wait_for_ready, self._decode_response)

    def start_call(self, request: Request, *, timeout: float | None = None,
                   deadline: float | None = None, priority: Priority = Priority.NORMAL,
                   metadata: Metadata | None = None, record_timing: bool = False,
                   wait_for_ready: bool = False) -> Call[Response]:
        pending = self._native_session.start_call(self.method_id, self._encode_request(request), timeout,
                                                  deadline, priority, metadata, record_timing, wait_for_ready)
        return Call(pending, self._decode_response)
