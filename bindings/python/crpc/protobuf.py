"""Methods with Protocol Buffers messages. This module needs the `protobuf` package."""

from typing import TypeVar

from google.protobuf.message import Message

from ._session import BoundMethod, Session

Request = TypeVar("Request", bound=Message)
Response = TypeVar("Response", bound=Message)


def bind_method(session: Session, method: int | str, request_type: type[Request],
                response_type: type[Response]) -> BoundMethod[Request, Response]:
    """Returns the method with the id or full name `method`. A request of another type raises TypeError."""

    def encode_request(request: Request) -> bytes:
        # The server could not detect this mistake: messages with compatible fields parse as each other.
        if not isinstance(request, request_type):
            raise TypeError(f"request must be a {request_type.__name__}, not {type(request).__name__}")
        return bytes(request.SerializeToString())

    def decode_response(payload: bytes) -> Response:
        response: Response = response_type()
        # The parser accepts missing required fields, and may stop early at an end-group tag.
        if response.ParseFromString(payload) != len(payload) or not response.IsInitialized():
            raise ValueError(f"it is not a complete {response_type.__name__}")
        return response

    return BoundMethod(session, method, encode_request, decode_response)
