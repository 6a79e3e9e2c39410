"""The enumerations of the C++ API."""

import enum
from typing import Final


class _NamedEnum(str, enum.Enum):
    """Members equal their lower-case names, so that `execution == "unknown"` is not silently false."""

    def __str__(self) -> str:
        return str(self.value)


class Status(_NamedEnum):
    """How a call completed."""

    OK = "ok"
    TIMEOUT = "timeout"
    CANCELLED = "cancelled"
    QUEUE_FULL = "queue_full"
    SERVER_OVERLOADED = "server_overloaded"
    SERVER_DRAINING = "server_draining"
    UNAVAILABLE = "unavailable"
    UNKNOWN_METHOD = "unknown_method"
    REQUEST_TOO_LARGE = "request_too_large"
    RESPONSE_TOO_LARGE = "response_too_large"
    HANDLER_ERROR = "handler_error"
    SESSION_RESET = "session_reset"
    SERVER_RESTARTED = "server_restarted"
    CLOSED = "closed"
    AUTHENTICATION_FAILED = "authentication_failed"
    INCOMPATIBLE_PEER = "incompatible_peer"
    WOULD_DEADLOCK = "would_deadlock"
    INVALID_MESSAGE = "invalid_message"
    OUTCOME_UNKNOWN = "outcome_unknown"
    RESOURCE_EXHAUSTED = "resource_exhausted"
    PERMISSION_DENIED = "permission_denied"
    HANDLER_ABORTED = "handler_aborted"
    WRONG_SERVICE = "wrong_service"
    REDIRECTED = "redirected"


class Execution(_NamedEnum):
    """What the client knows about the handler, independently of the status."""

    EXECUTED = "executed"
    """The handler ran, once."""
    NOT_EXECUTED = "not_executed"
    """The handler did not run and never will. The call is safe to issue again."""
    UNKNOWN = "unknown"
    """The call may have taken effect or may still do so, at most once."""


class Priority(enum.IntEnum):
    """Orders the large messages of a connection. A HIGH call also does not wait for batching."""

    LOW = 0
    NORMAL = 1
    HIGH = 2


class Unnamed(enum.Enum):
    """The type of UNNAMED."""

    UNNAMED = enum.auto()


# The service name of a session that calls whichever server answers at its address, even another shard.
UNNAMED: Final = Unnamed.UNNAMED
