"""Exceptions. They share no public base class, so that no `except` clause for a failure also catches an
unknown outcome."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from ._result import CallResult


class Error(Exception):
    """A failed set-up or a misuse, such as an invalid key file or a client inherited through fork."""


class _MissingResponseError(Exception):
    def __init__(self, result: CallResult[Any]) -> None:
        super().__init__(result)
        self.result = result

    def __str__(self) -> str:
        return f"status {self.result.status}, execution {self.result.execution}: {self.result.error_message}"


class NotExecutedError(_MissingResponseError):
    """The handler did not run and never will. The call is safe to issue again."""


class ExecutedError(_MissingResponseError):
    """The handler ran, but it reported an error or its response could not be delivered or parsed."""


class UnknownOutcomeError(_MissingResponseError):
    """The call may have taken effect or may still do so. `result.resolve_outcome` asks the server."""
