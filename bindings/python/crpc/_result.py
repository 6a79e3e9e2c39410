"""The result of a call, and the resolution of an unknown one."""

from __future__ import annotations

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Generic, NoReturn, TypeVar

from . import _native
from ._enums import Execution, Status
from ._errors import Error, ExecutedError, NotExecutedError, UnknownOutcomeError
from ._event_loop import get_dispatcher

Response = TypeVar("Response")

# A dictionary lookup costs a tenth of calling the enumeration.
_STATUSES = {status.value: status for status in Status}
_EXECUTIONS = {execution.value: execution for execution in Execution}
_ERROR_TYPES = {
    Execution.EXECUTED: ExecutedError,
    Execution.NOT_EXECUTED: NotExecutedError,
    Execution.UNKNOWN: UnknownOutcomeError,
}


@dataclass(frozen=True)
class CallTiming:
    """Where a call spent its time. The durations are in seconds, and add up to the call's latency."""

    queued: float
    paced: float
    network: float
    server_queued: float
    handler: float
    response_queued: float
    backoff: float
    unattributed: float
    retransmission_count: int
    retry_count: int


class CallResult(Generic[Response]):
    """The outcome of a call. `status` says how it completed, and `execution` whether its handler ran."""

    __slots__ = ("status", "execution", "error_message", "error_code", "redirect_address", "timing",
                 "_response", "_resolution", "_decode_response")

    def __init__(self, pending: _native.PendingResult, decode_response: Callable[[bytes], Response]) -> None:
        """Blocks until `pending` is ready."""
        (status, execution, response, error_message, error_code, redirect_address,
         timing) = pending.wait_for_fields()
        self.status: Status = _STATUSES[status]
        self.execution: Execution = _EXECUTIONS[execution]
        self.error_message: str = error_message
        self.error_code: int = error_code
        self.redirect_address: str | None = redirect_address
        self.timing: CallTiming | None = None if timing is None else CallTiming(**timing)
        if execution == "unknown":
            self._resolution = pending.get_resolution()
            self._decode_response = decode_response
        elif status == "ok":
            try:
                self._response = decode_response(response)
            except Exception as error:
                self.status = Status.INVALID_MESSAGE
                self.error_message = f"the response ({len(response)} bytes) does not parse: {error}"

    @property
    def response(self) -> Response:
        """The response. Unless `status` is OK, raises NotExecutedError, ExecutedError or UnknownOutcomeError,
        according to `execution`."""
        if self.status != "ok":
            raise _ERROR_TYPES[self.execution](self)
        return self._response

    def resolve_outcome_blocking(self, timeout: float | None = None) -> CallResult[Response]:
        """Returns the server's final answer to a call of unknown execution, and any other result unchanged.

        The execution stays unknown if the connection was lost first. It also does after `timeout` seconds, in
        which case the outcome can be resolved again later.
        """
        if self.execution is not Execution.UNKNOWN:
            return self
        is_resolved = self._get_resolution().wait_until_ready(math.inf if timeout is None else timeout)
        return CallResult(self._resolution, self._decode_response) if is_resolved else self

    async def resolve_outcome(self, timeout: float | None = None) -> CallResult[Response]:
        """The asyncio form of resolve_outcome_blocking."""
        if self.execution is not Execution.UNKNOWN:
            return self
        if timeout is not None and math.isnan(timeout):
            raise ValueError("timeout is NaN, but must be a number of seconds")
        await get_dispatcher().wait_until_ready(self._get_resolution(), timeout)
        return self.resolve_outcome_blocking(timeout=0)

    def _get_resolution(self) -> _native.PendingResult:
        if not hasattr(self, "_resolution"):
            raise Error("a copied or unpickled CallResult cannot be resolved; resolve the original")
        return self._resolution

    def __bool__(self) -> NoReturn:
        raise TypeError("a CallResult has no truth value, because a call that did not succeed may still have "
                        "taken effect; test its `status` and `execution`")

    def __getstate__(self) -> tuple[None, dict[str, Any]]:
        names = set(self.__slots__) - {"_resolution", "_decode_response"}
        return None, {name: getattr(self, name) for name in names if hasattr(self, name)}

    def __repr__(self) -> str:
        message = f", error_message={self.error_message!r}" if self.error_message else ""
        return f"CallResult(status={self.status}, execution={self.execution}{message})"
