"""The web applications that a cluster calls to run workflows."""

from collections.abc import Awaitable, Callable, Iterable, Mapping, MutableMapping
from http import HTTPStatus
from typing import Any

from ..async_client import AsyncClient
from ..client import Client
from ._async_run import AsyncContext
from ._blocking_run import Context
from ._functions import MAX_BODY_BYTES, Functions
from ._io import AsyncIo, BlockingIo, complete

_Message = MutableMapping[str, Any]
_Receive = Callable[[], Awaitable[_Message]]
_Send = Callable[[_Message], Awaitable[None]]


def wsgi_app(
    client: Client, workflows: Mapping[str, Callable[[Context, Any], Any]]
) -> Callable[[dict[str, Any], Callable[..., Any]], Iterable[bytes]]:
    """Runs the function with the longest prefix of the workflow's ID, for each call that the cluster signed.

    It answers on any path. The client's token must read and append the prefixes that the cluster has.
    """
    functions = Functions(BlockingIo(client), workflows)

    def app(environ: dict[str, Any], start_response: Callable[..., Any]) -> Iterable[bytes]:
        length = environ.get("CONTENT_LENGTH", "")
        size = min(int(length), MAX_BODY_BYTES + 1) if length.isdecimal() and len(length) < 20 else 0
        signature = environ.get("HTTP_METALOG_SIGNATURE", "").encode(errors="replace")
        call = environ["wsgi.input"].read(size)
        answer = complete(functions.answer(environ["REQUEST_METHOD"], signature, call))
        headers, body = answer.headers_and_body()
        start_response(f"{answer.status} {HTTPStatus(answer.status).phrase}", headers)
        return [body]

    return app


def asgi_app(
    client: AsyncClient, workflows: Mapping[str, Callable[[AsyncContext, Any], Awaitable[Any]]]
) -> Callable[[_Message, _Receive, _Send], Awaitable[None]]:
    """`wsgi_app` for asyncio."""
    functions = Functions(AsyncIo(client), workflows)

    async def app(scope: _Message, receive: _Receive, send: _Send) -> None:
        if scope["type"] != "http":
            return
        call, more = b"", True
        while more and len(call) <= MAX_BODY_BYTES:
            message = await receive()
            call, more = call + message.get("body", b""), message.get("more_body", False)
        signature = dict(scope["headers"]).get(b"metalog-signature", b"")
        answer = await functions.answer(scope["method"], signature, call)
        headers, body = answer.headers_and_body()
        encoded = [(name.encode(), value.encode()) for name, value in headers]
        await send({"type": "http.response.start", "status": answer.status, "headers": encoded})
        await send({"type": "http.response.body", "body": body})

    return app
