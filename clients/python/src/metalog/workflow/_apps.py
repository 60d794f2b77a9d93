"""The web applications that a cluster calls to run workflows."""

from collections.abc import Awaitable, Callable, Iterable, Mapping, MutableMapping
from http import HTTPStatus
from typing import Any

from ..async_client import AsyncClient
from ..client import Client
from ._async_run import AsyncContext
from ._blocking_run import Context
from ._functions import MAX_BODY_BYTES, Answer, Functions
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
        method, call = environ["REQUEST_METHOD"], _read_body(environ)
        signature = environ.get("HTTP_METALOG_SIGNATURE", "").encode(errors="replace")
        if call is None:
            answer = Answer(411, "a proxy sent the call in chunks, which this WSGI server can't read")
        else:
            answer = complete(functions.answer(method, signature, call))
        headers, body = answer.headers_and_body(method)
        start_response(f"{answer.status} {HTTPStatus(answer.status).phrase}", headers)
        return [body]

    return app


def _read_body(environ: dict[str, Any]) -> bytes | None:
    """Without a length, a read may block for ever, unless the server says that the input ends."""
    length, size = (environ.get("CONTENT_LENGTH") or "").strip(), MAX_BODY_BYTES + 1
    if length.isdecimal() and len(length) < 20:
        size = min(int(length), size)
    elif not environ.get("wsgi.input_terminated"):
        return None if "HTTP_TRANSFER_ENCODING" in environ else b""
    body = b""
    while len(body) < size and (part := environ["wsgi.input"].read(size - len(body))):
        body += part
    return body


def asgi_app(
    client: AsyncClient, workflows: Mapping[str, Callable[[AsyncContext, Any], Awaitable[Any]]]
) -> Callable[[_Message, _Receive, _Send], Awaitable[None]]:
    """`wsgi_app` for asyncio."""
    return _AsgiApp(Functions(AsyncIo(client), workflows))


class _AsgiApp:
    """A route of Starlette or FastAPI would take a plain function for an endpoint of its own kind."""

    def __init__(self, functions: Functions) -> None:
        self._functions = functions

    async def __call__(self, scope: _Message, receive: _Receive, send: _Send) -> None:
        if scope["type"] == "http":
            await self._answer(scope, receive, send)
        elif scope["type"] == "lifespan":
            for _ in ("startup", "shutdown"):
                await send({"type": (await receive())["type"] + ".complete"})
        else:
            raise ValueError(f"a Metalog cluster calls over HTTP, and not {scope['type']}")

    async def _answer(self, scope: _Message, receive: _Receive, send: _Send) -> None:
        call, more = b"", True
        while more and len(call) <= MAX_BODY_BYTES:
            message = await receive()
            if message["type"] == "http.disconnect":
                return
            call, more = call + message.get("body", b""), message.get("more_body", False)
        signature = next((it for name, it in scope["headers"] if name.lower() == b"metalog-signature"), b"")
        answer = await self._functions.answer(scope["method"], signature, call)
        headers, body = answer.headers_and_body(scope["method"])
        encoded = [(name.encode(), value.encode()) for name, value in headers]
        await send({"type": "http.response.start", "status": answer.status, "headers": encoded})
        await send({"type": "http.response.body", "body": body})
