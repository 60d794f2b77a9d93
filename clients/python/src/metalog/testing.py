"""Tests of workflows against the real server, with skipped time."""

import asyncio
import contextlib
import inspect
import json
import os
import subprocess
import threading
from collections.abc import Callable, Mapping
from datetime import timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from . import request
from .async_client import AsyncClient
from .client import Client
from .workflow._answers import Answer
from .workflow._functions import Functions
from .workflow._io import AsyncIo, BlockingIo, complete

_Workflows = Mapping[str, Callable[[Any, Any], Any]]


class Sandbox:
    """A private cluster that calls these functions, by prefix. Closing it deletes its data.

    It runs `binary`, or else METALOG_BINARY, or else the `metalog` on the path. Async functions share an
    event loop of its own.
    """

    def __init__(
        self, workflows: _Workflows | None = None, *, binary: str | None = None, timeout: float = 60
    ) -> None:
        with contextlib.ExitStack() as stack:
            server = stack.enter_context(_Server(self._answer))
            self.endpoint, self.url = _run_cluster(stack, binary, f"http://127.0.0.1:{server.server_port}/")
            self.client = stack.enter_context(Client(self.endpoint, token="", timeout=timeout))
            self._async_client = AsyncClient(self.endpoint, token="", timeout=timeout)
            self._loop = _run_loop(stack, self._async_client)
            self.serve(workflows or {})
            threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
            stack.callback(server.shutdown)
            self._stack = stack.pop_all()

    def serve(self, workflows: _Workflows) -> None:
        """Replaces its functions, as a deploy would."""
        self._served = (
            dict(workflows),
            Functions(BlockingIo(self.client), workflows),
            Functions(AsyncIo(self._async_client), workflows),
        )

    def now(self) -> int:
        """Its time, in Unix milliseconds."""
        return int(self.client.call(request.api("GET", "/v1/clock"))["time"])

    def advance(self, seconds: float = 0, *, minutes: float = 0, hours: float = 0, days: float = 0) -> None:
        """Skips from timer to timer, and returns once no call is open or due. So with 0 it only waits."""
        skip = timedelta(days, seconds, minutes=minutes, hours=hours)
        if skip < timedelta():
            raise ValueError("a sandbox's clock can't go back")
        to = self.now() + skip // timedelta(milliseconds=1)
        self.client.call(request.api("POST", "/v1/clock/advance", {"to": to}))

    def close(self) -> None:
        self._stack.close()

    def __enter__(self) -> "Sandbox":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _answer(self, signature: bytes, call: bytes) -> Answer:
        workflows, blocking, concurrent = self._served
        fields = json.loads(call)
        id = fields.get("id") or fields["check"]
        prefix = max(filter(id.startswith, workflows), key=len, default="")
        if not inspect.iscoroutinefunction(workflows.get(prefix)):
            return complete(blocking.answer("POST", signature, call))
        return asyncio.run_coroutine_threadsafe(
            concurrent.answer("POST", signature, call), self._loop
        ).result()


def _run_cluster(stack: contextlib.ExitStack, binary: str | None, url: str) -> tuple[str, str]:
    """It ends with its input, so it outlives no test that is killed."""
    program = binary or os.environ.get("METALOG_BINARY") or "metalog"
    command = [program, "sandbox", "run", "--until-eof", "--function", f"={url}"]
    process = stack.enter_context(
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    )
    stack.callback(process.terminate)  # A forked child may have kept that input open.
    assert process.stdout
    endpoint, http = (process.stdout.readline().partition("=")[2].strip() for _ in range(2))
    if not http:
        raise RuntimeError(f"`{program} sandbox run` has failed. It needs release 0.6.0 or later")
    return endpoint, http


def _run_loop(stack: contextlib.ExitStack, client: AsyncClient) -> asyncio.AbstractEventLoop:
    loop, closed = asyncio.new_event_loop(), asyncio.Event()

    def run() -> None:
        with contextlib.closing(loop):
            loop.run_until_complete(closed.wait())
            tasks = asyncio.all_tasks(loop)
            for task in tasks:
                task.cancel()
            loop.run_until_complete(asyncio.wait([loop.create_task(client.close()), *tasks], timeout=1))

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    stack.callback(thread.join, 2)
    stack.callback(loop.call_soon_threadsafe, closed.set)
    return loop


class _Server(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, answer: Callable[[bytes, bytes], Answer]) -> None:
        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                call = self.rfile.read(int(self.headers["Content-Length"]))
                given = answer(self.headers["Metalog-Signature"].encode(), call)
                headers, body = given.headers_and_body("POST")
                self.send_response_only(given.status)
                for name, value in headers:
                    self.send_header(name, value)
                with contextlib.suppress(ConnectionError):
                    self.end_headers()
                    self.wfile.write(body)

        super().__init__(("127.0.0.1", 0), Handler)
