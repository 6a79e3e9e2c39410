"""A call in progress."""

from collections.abc import Callable
from typing import Generic

from . import _native
from ._event_loop import wait_until_ready
from ._process_local import ProcessLocal
from ._result import CallResult, Response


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
        return self._make_result(self._pending.wait_for_fields(None))

    async def wait_for_result(self) -> CallResult[Response]:
        """The asyncio form of wait_for_result_blocking."""
        await wait_until_ready(self._pending)
        return self._make_result(self._pending.get_fields())

    def _make_result(self, fields: "_native._Fields | None") -> CallResult[Response]:
        assert fields is not None
        return CallResult(fields, self._pending, self._decode_response)


def wait_or_cancel_blocking(call: Call[Response]) -> CallResult[Response]:
    """Waits for `call`, and cancels it if an exception such as KeyboardInterrupt ends the wait."""
    try:
        return call.wait_for_result_blocking()
    except BaseException:
        call.cancel()
        raise


async def wait_or_cancel(call: Call[Response]) -> CallResult[Response]:
    """Waits for `call`, and cancels it if the task is cancelled."""
    try:
        return await call.wait_for_result()
    except BaseException:
        call.cancel()
        raise
