"""Client for crpc: at-most-once RPC over UDP.

    client = crpc.Client(credentials=crpc.Credentials.load_file("cluster.key"))
    session = client.open_session("host:7400", service_name="balances/7")
    result = session.call_blocking(method, request, timeout=0.02)  # Or: await session.call(...)
"""

from . import _native
from ._call import Call
from ._client import Client, Credentials, MutableServerName
from ._enums import UNNAMED, Execution, Priority, Status
from ._errors import Error, ExecutedError, NotExecutedError, UnknownOutcomeError
from ._native import derive_method_id
from ._result import CallResult, CallTiming
from ._session import BoundMethod, Session, make_retrying_session
from ._sharded_session import ShardedSession

__version__ = _native.VERSION

__all__ = [
    "BoundMethod", "Call", "CallResult", "CallTiming", "Client", "Credentials", "Error", "ExecutedError",
    "Execution", "MutableServerName", "NotExecutedError", "Priority", "Session", "ShardedSession", "Status",
    "UNNAMED", "UnknownOutcomeError", "derive_method_id", "make_retrying_session",
]
