"""The web applications that a cluster calls to run workflows."""

import base64
import math
from collections.abc import Awaitable, Callable, Iterable, Mapping, MutableMapping
from http import HTTPStatus
from typing import Any

from ..async_client import AsyncClient
from ..client import Client
from ._answers import Answer
from ._async_run import AsyncContext
from ._blocking_run import Context
from ._functions import MAX_BODY_BYTES, Functions
from ._io import AsyncIo, BlockingIo, complete

_API_GATEWAYS_TIMEOUT_MS = 29_000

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


def lambda_handler(
    client: Client, workflows: Mapping[str, Callable[[Context, Any], Any]]
) -> Callable[[Mapping[str, Any], object], dict[str, Any]]:
    """`wsgi_app` for AWS Lambda, behind a function URL, API Gateway or an Application Load Balancer."""
    functions = Functions(BlockingIo(client), workflows)

    def handle(event: Mapping[str, Any], context: object = None) -> dict[str, Any]:
        method = event.get("httpMethod") or event.get("requestContext", {}).get("http", {}).get("method", "")
        lists = event.get("multiValueHeaders") or {}
        given = event.get("headers") or {name: values[-1] for name, values in lists.items()}
        signature = next((it for name, it in given.items() if name.lower() == "metalog-signature"), "")
        call = (event.get("body") or "").encode(errors="replace")
        if event.get("isBase64Encoded"):
            call = base64.b64decode(call)
        left_ms = getattr(context, "get_remaining_time_in_millis", lambda: math.inf)()
        if _is_from_api_gateway(event):
            left_ms = min(left_ms, _API_GATEWAYS_TIMEOUT_MS)
        answer = complete(functions.answer(method, signature.encode(errors="replace"), call, left_ms))
        headers, body = answer.headers_and_body(method)
        # A load balancer takes headers only in the form in which it has given them.
        form: dict[str, Any] = (
            {"multiValueHeaders": {name: [it] for name, it in headers}}
            if lists
            else {"headers": dict(headers)}
        )
        return {"statusCode": answer.status, "body": body.decode(), "isBase64Encoded": False, **form}

    return handle


def _is_from_api_gateway(event: Mapping[str, Any]) -> bool:
    """A REST API's event looks like a load balancer's, and an HTTP API's like a function URL's."""
    origin = event.get("requestContext") or {}
    if "httpMethod" in event:
        return "elb" not in origin
    return "domainName" in origin and ".lambda-url." not in origin["domainName"]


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
