"""A cluster, workflow functions in processes of their own, a load balancer before them, and a bank.

A case gives its workflows as source text. The Python text is written for asyncio, and runs as the SDK
"aio" under `asgi_app`. With `async` and `await` struck out it runs as "py" under `wsgi_app`. The
TypeScript text runs as "ts" under `nodeHandler`. The workflow `SDK/NAME/...` is run by the function NAME
of that SDK. `--sdk=py,ts` picks SDKs.

In a function, `bank(what, key, id)` calls the outside system, which honours idempotency keys. `client` is
the function's client.
"""

import http.client
import json
import os
import random
import re
import subprocess
import sys
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import metalog
from metalog import workflow

from kit.case import BIN, PYTHON_SDK, TS_SDK, given, until
from kit.local import Cluster
from kit.proxies import Gate


def sdks(*have):
    asked = next((word[6:].split(",") for word in sys.argv if word.startswith("--sdk=")), have)
    return [sdk for sdk in have if sdk in asked]


_PYTHON_HEAD = """
import asyncio, json, os, sys, time, urllib.request
import metalog
from metalog import workflow
def _bank(what, key, id):
    body = json.dumps([what, key, id]).encode()
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(os.environ["BANK"], body) as reply:
        return json.load(reply)
"""


_BLOCKING = (
    _PYTHON_HEAD
    + """
bank, client = _bank, metalog.Client()
%s
from socketserver import ThreadingMixIn
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer, make_server
class Server(ThreadingMixIn, WSGIServer):
    daemon_threads, request_queue_size = True, 256
class Quiet(WSGIRequestHandler):
    def log_message(self, *_): pass
server = make_server("127.0.0.1", 0, workflow.wsgi_app(client, %s), Server, Quiet)
print(server.server_port, flush=True)
server.serve_forever()
"""
)


_ASYNC = (
    _PYTHON_HEAD
    + """
from concurrent.futures import ThreadPoolExecutor
_threads = ThreadPoolExecutor(256)
async def bank(*words):
    return await asyncio.get_running_loop().run_in_executor(_threads, _bank, *words)
%s
async def _main():
    global client
    client = metalog.AsyncClient()
    app = workflow.asgi_app(client, %s)
    async def serve(reader, writer):
        lines = (await reader.readuntil(b"\\r\\n\\r\\n")).split(b"\\r\\n")[:-2]
        fields = (line.partition(b":") for line in lines[1:])
        headers = [(name.lower(), value.strip()) for name, _, value in fields]
        body = await reader.readexactly(int(dict(headers)[b"content-length"]))
        async def receive():
            return {"type": "http.request", "body": body}
        async def send(message):
            if "status" in message:
                head = b"".join(b"%%s: %%s\\r\\n" %% it for it in message["headers"])
                writer.write(b"HTTP/1.0 %%d X\\r\\n" %% message["status"] + head + b"\\r\\n")
            else:
                writer.write(message["body"])
        await app({"type": "http", "method": "POST", "headers": headers}, receive, send)
        writer.close()
    server = await asyncio.start_server(serve, "127.0.0.1", 0, backlog=256)
    print(server.sockets[0].getsockname()[1], flush=True)
    await server.serve_forever()
asyncio.run(_main())
"""
)


_NODE = """
import { createServer } from "node:http";
import { Client, workflow } from %s;
const client = new Client();
async function bank(what, key, id) {
  const reply = await fetch(process.env.BANK, { method: "POST", body: JSON.stringify([what, key, id]) });
  if (!reply.ok) throw new Error(`the bank answered ${reply.status}`);
  return await reply.json();
}
%s
const server = createServer(workflow.nodeHandler(client, %s));
server.listen(0, "127.0.0.1", () => console.log(String(server.address().port)));
"""


_NO_FUNCTION = 502, {}, b"no function is up"


class _Server(ThreadingHTTPServer):
    request_queue_size = 256

    def handle_error(self, *_):
        pass


def _serve(answer):
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            status, headers, body = answer(self.headers, self.rfile.read(int(self.headers["content-length"])))
            self.send_response(status)
            for name, value in {**headers, "content-length": len(body)}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    server = _Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}/"


class Bank:
    """Any outside system. A key has its effect once. `fence KEY` keeps that key from having any later."""

    def __init__(self):
        self.calls, self._effects, self._gates, self._failures = Counter(), [], {}, Counter()
        self._lock, self._keys = threading.Lock(), set()
        self.slowest = 0  # A request takes up to so many seconds to arrive.
        self.url = _serve(self._answer)

    def delay(self, what, id):
        """The next such request is slow."""
        return self._gates.setdefault((what, id), Gate())

    def fail(self, what, id, times=1):
        self._failures[what, id] = times

    def effects(self, id):
        return [what for what, whose, _ in self._effects if whose == id]

    def keys(self, id):
        return [(what, key) for what, whose, key in self._effects if whose == id]

    def _answer(self, _, body):
        what, key, id = json.loads(body)
        time.sleep(self.slowest * random.random() ** 4)
        if gate := self._gates.pop((what, id), None):
            gate.stop_here()
        with self._lock:
            self.calls[what, id] += 1
            if self._failures[what, id] > 0:
                self._failures[what, id] -= 1
                return 500, {}, b"null"
            if what.startswith("fence "):
                self._keys.add(what.removeprefix("fence "))
            elif key not in self._keys:
                self._keys.add(key)
                self._effects.append((what, id, key))
        return 200, {}, json.dumps(what).encode()


class World(Cluster):
    def __init__(self, engines=1, **flags):
        self.bank, self.routes, self.processes, self.calls = Bank(), {}, [], Counter()
        self._single_runs = {}
        super().__init__(
            **{"cores": 2, "engines": engines, "shards": 4, "function": "=" + _serve(self._balance), **flags}
        )
        self.flags += ["--set", "retention.ids=1s"]

    def __enter__(self):
        try:
            super().__enter__()
            self.addresses = [node["address"] for node in self.nodes("engine")]
            self.client = metalog.Client(self.addresses)
        except BaseException:
            if hasattr(self, "dir"):
                self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            process.wait()
        if "--verbose" in sys.argv:
            for name in sorted(os.listdir(self.dir)):
                if name.startswith("function") and name.endswith(".log"):
                    print(Path(os.path.join(self.dir, name)).read_text()[-3000:])
        super().__exit__()

    def serve(self, sdk, source, endpoint=None, prefix=None):
        """Starts a process with these functions, and has the balancer send that SDK's calls to it. Gives
        the process.
        """
        path = os.path.join(self.dir, f"function{len(self.processes)}")
        names = re.findall(r"^async (?:def|function) (\w+)\(context", source, re.M)
        table = "{" + ", ".join(f'"{prefix or sdk}/{name}/": {name}' for name in names) + "}"
        if sdk == "ts":
            command, text = ["node", path + ".mjs"], _NODE % (json.dumps(TS_SDK), source, table)
        else:
            command = [sys.executable, "-B", path + ".py"]
            text = (
                _ASYNC % (source, table)
                if sdk == "aio"
                else _BLOCKING % (re.sub(r"\b(async|await) |_async\b", "", source), table)
            )
        with open(command[-1], "w") as file:
            file.write(text)
        env = os.environ | {
            "PYTHONPATH": PYTHON_SDK,
            "BANK": self.bank.url,
            "METALOG_ENDPOINT": endpoint or ",".join(self.addresses),
        }
        with open(path + ".log", "w") as log:
            process = subprocess.Popen(command, env=env, stdout=subprocess.PIPE, stderr=log)
        self.processes.append(process)
        line = process.stdout.readline()
        given(
            line.strip().isdigit(),
            f"the {sdk} function didn't start: {Path(path + '.log').read_text()[-400:]}",
        )
        process.port = int(line)
        self.routes[prefix or sdk] = process
        return process

    def allow_one_run(self, id):
        """The workflow's next call gets through, and later ones wait at the balancer until this gate is
        opened. It is reached when that one run has ended.

        A workflow that shows as "retrying" may be in its next run already, where a kill or a pause would
        leave a claim open. At this gate, no run is under way.
        """
        self._single_runs[id] = (gate := Gate()), threading.Semaphore(1)
        return gate

    def _balance(self, headers, body):
        id = json.loads(body)["id"]
        self.calls[id] += 1
        if id in self._single_runs:
            gate, permit = self._single_runs[id]
            if permit.acquire(blocking=False):
                answer = self.route(id, headers, body)
                gate.reached.set()
                return answer
            gate.opened.wait()
        return self.route(id, headers, body)

    def route(self, id, headers, body):
        process = self.routes.get(id.split("/")[0])
        return self.forward(process, headers, body) if process else _NO_FUNCTION

    def forward(self, process, headers, body):
        try:
            conn = http.client.HTTPConnection("127.0.0.1", process.port)
            conn.request("POST", "/", body, {"Metalog-Signature": headers["Metalog-Signature"]})
            reply = conn.getresponse()
            return (
                reply.status,
                {k: v for k, v in reply.getheaders() if k.lower().startswith("metalog-")},
                reply.read(),
            )
        except (OSError, http.client.HTTPException):
            return _NO_FUNCTION

    def cli(self, *words, input=None):
        """It may fail."""
        return subprocess.run(
            [BIN, *map(str, words), "--dir", self.dir], capture_output=True, text=True, input=input
        )

    def start(self, id, input=None, **options):
        given(workflow.start(self.client, id, input, **options), f"{id} didn't start")

    def signal(self, id, event, value=None, name=None):
        return workflow.signal(self.client, id, event, value, id=name)

    def show(self, id):
        try:
            return workflow.show(self.client, id)
        except (metalog.MetalogError, workflow.HistoryMismatch) as error:
            return workflow.Status(id, "unreadable", None, [], [], error=str(error))

    def is_waiting(self, id, event=None):
        status = self.show(id)
        return status and status.state == "waiting" and (event is None or event in status.events)

    def await_waiting(self, id, event=None):
        given(
            until(lambda: self.is_waiting(id, event), 30),
            f"{id} doesn't wait for {event}: {self.describe(id)}",
        )

    def has_ended(self, id):
        status = self.show(id)
        return status if status and status.state in ("completed", "failed", "cancelled") else None

    def describe(self, id):
        status = self.show(id)
        if not status:
            return "it has no input"
        if status.state == "completed":
            return f"completed with {status.result!r:.200}"
        return (
            status.state
            + (f" for {status.events}" if status.events else "")
            + (f" ({status.error.splitlines()[0]:.200})" if status.error else "")
        )

    def ids(self, id):
        return [record.id for record in self.client.records(id)]

    def trim(self, forget=False):
        """As a retention would, later."""
        self.client.append("filler", b"")
        self.client.trim(self.client.tail() + 1, forget=forget, wait=True)
        time.sleep(0.3)
