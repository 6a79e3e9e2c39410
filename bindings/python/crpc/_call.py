"""A call in progress."""

from collections.abc import Callable, Coroutine, Mapping
from itertools import starmap
from typing import Any, Generic

from . import _native
from ._event_loop import get_dispatcher
from ._process_local import ProcessLocal
from ._result import CallResult, Response

BytesLike = bytes | bytearray | memoryview
Metadata = Mapping[str, str | bytes]
CallCoroutine = Coroutine[Any, Any, CallResult[Response]]
# Those of _native.Session.start_call.
_CallArguments = tuple[int | str, BytesLike, float | None, float | None, int, Metadata | None, bool, bool]


class Call(ProcessLocal, Generic[Response]):
    """A submitted call. It continues if a wait for it is interrupted, and any thread or task may wait."""

    def __init__(self, pending: _native.PendingResult, decode_response: Callable[[bytes], Response]) -> None:
        self._pending = pending
        self._decode_response = decode_response

    def cancel(self) -> None:
        """Completes the call with Status.CANCELLED, unless it completes otherwise first."""
        self._pending.cancel_call()

    def wait_for_result_blocking(self) -> CallResult[Response]:
        """Returns the result, which arrives by the call's deadline. Other threads run meanwhile."""
        return CallResult(self._pending, self._decode_response)

    async def wait_for_result(self) -> CallResult[Response]:
        """The asyncio form of wait_for_result_blocking."""
        await get_dispatcher().wait_until_ready(self._pending)
        return CallResult(self._pending, self._decode_response)


def submit_and_wait_blocking(session: _native.Session, arguments: _CallArguments,
                             decode_response: Callable[[bytes], Response]) -> CallResult[Response]:
    """Submits a call and waits for it. An exception such as KeyboardInterrupt cancels the call."""
    submitted: list[_native.PendingResult] = []
    try:
        # Unlike an assignment, this runs no signal handler between the submission and the store.
        submitted.extend(starmap(session.start_call, [arguments]))
        return CallResult(submitted[0], decode_response)
    except BaseException:
        if submitted:
            submitted[0].cancel_call()
        raise


async def _submit_and_wait(session: _native.Session, arguments: _CallArguments,
                           decode_response: Callable[[bytes], Response]) -> CallResult[Response]:
    """The asyncio form of submit_and_wait_blocking."""
    dispatcher = get_dispatcher()  # First, so that an Error always means that nothing was submitted.
    submitted: list[_native.PendingResult] = []
    try:
        submitted.extend(starmap(session.start_call, [arguments]))
        await dispatcher.create_future(submitted[0])
    except BaseException:
        if submitted:
            submitted[0].cancel_call()
        raise
    return CallResult(submitted[0], decode_response)


def make_call_coroutine(session: _native.Session, method: int | str, request: BytesLike,
                        timeout: float | None, deadline: float | None, priority: int,
                        metadata: Metadata | None, record_timing: bool, wait_for_ready: bool,
                        decode_response: Callable[[bytes], Response]) -> CallCoroutine[Response]:
    """Returns a coroutine that submits a call, waits for it, and cancels it if the task is cancelled.

    It has copies of the mutable arguments, because a task starts after its creator has continued.
    """
    if metadata is not None and hasattr(metadata, "keys"):  # start_call reports any other type.
        metadata = dict(metadata)
    arguments = (method, _native.copy_request(request), timeout, deadline, priority, metadata, record_timing,
                 wait_for_ready)
    return _submit_and_wait(session, arguments, decode_response)
