"""A call in progress."""

from collections.abc import Callable, Coroutine, Mapping
from typing import Any, Generic

from . import _native
from ._event_loop import get_dispatcher
from ._process_local import ProcessLocal
from ._result import CallResult, Response

BytesLike = bytes | bytearray | memoryview
Metadata = Mapping[str, str | bytes]
CallCoroutine = Coroutine[Any, Any, CallResult[Response]]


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


def wait_or_cancel_blocking(pending: _native.PendingResult,
                            decode_response: Callable[[bytes], Response]) -> CallResult[Response]:
    """Waits for a call, and cancels it if an exception such as KeyboardInterrupt ends the wait."""
    try:
        return CallResult(pending, decode_response)
    except BaseException:
        pending.cancel_call()
        raise


async def _submit_and_wait(session: _native.Session, method: int | str, request: bytes, timeout: float | None,
                           deadline: float | None, priority: int, metadata: Metadata | None,
                           record_timing: bool,
                           decode_response: Callable[[bytes], Response]) -> CallResult[Response]:
    dispatcher = get_dispatcher()  # First, so that an Error always means that nothing was submitted.
    pending = session.start_call(method, request, timeout, deadline, priority, metadata, record_timing)
    try:
        await dispatcher.create_future(pending)
    except BaseException:
        pending.cancel_call()
        raise
    return CallResult(pending, decode_response)


def make_call_coroutine(session: _native.Session, method: int | str, request: BytesLike,
                        timeout: float | None, deadline: float | None, priority: int,
                        metadata: Metadata | None, record_timing: bool,
                        decode_response: Callable[[bytes], Response]) -> CallCoroutine[Response]:
    """Returns a coroutine that submits a call, waits for it, and cancels it if the task is cancelled.

    It has copies of the mutable arguments, because a task starts after its creator has continued.
    """
    if metadata is not None and hasattr(metadata, "keys"):  # start_call reports any other type.
        metadata = dict(metadata)
    return _submit_and_wait(session, method, _native.copy_request(request), timeout, deadline, priority,
                            metadata, record_timing, decode_response)
