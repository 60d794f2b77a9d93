"""five_steps.js for the Python SDK, with the same arguments. The system `threads` is behind gunicorn."""

import asyncio
import itertools
import json
import os
import socket
import sys
import time
from functools import partial
from pathlib import Path
from typing import Any

import metalog
import uvicorn  # type: ignore[import]
from metalog import workflow

STEPS = "reserve", "charge", "label", "pack", "ship"
LIMIT = "carrier" if os.environ.get("LIMIT") else None
CHILDREN = int(os.environ.get("CHILDREN", 0))


def add_one(number: int, _key: str) -> int:
    return number + 1


async def order(context: workflow.AsyncContext, number: int) -> int:
    for name in STEPS:
        number = await context.step(name, partial(add_one, number), limit=LIMIT)
    return number


def blocking_order(context: workflow.Context, number: int) -> int:
    for name in STEPS:
        number = context.step(name, partial(add_one, number), limit=LIMIT)
    return number


async def parent(context: workflow.AsyncContext, count: int) -> int:
    return sum(await asyncio.gather(*(context.child(f"order/child/{n}", 1) for n in range(count))))


async def child(_context: workflow.AsyncContext, number: int) -> int:
    return number


def serve(system: str, port: str, processes: str) -> None:
    if system == "threads":
        os.chdir(Path(__file__).parent)
        os.environ["PYTHONPATH"] += ":../../.tools/peers/gunicorn/usr/lib/python3/dist-packages"
        flags = f"--bind=127.0.0.1:{port}", f"--workers={processes}", "--threads=64", "--log-level=warning"
        os.execv(sys.executable, [sys.executable, "-m", "gunicorn", *flags, "five_steps:wsgi()"])
    for _ in range(int(processes) - 1):
        if not os.fork():
            break
    listener = socket.create_server(("127.0.0.1", int(port)), backlog=4096, reuse_port=True)
    functions = {"order/": order, "order/parent": parent, "order/child/": child}
    app = bare_app() if system == "bare" else workflow.asgi_app(metalog.AsyncClient(), functions)
    uvicorn.Server(uvicorn.Config(app, log_level="warning", backlog=4096)).run([listener])


def bare_app() -> Any:
    """It writes the same records with no workflow SDK, and so can't replay, or check anything."""
    client = metalog.AsyncClient()

    async def app(scope: Any, receive: Any, send: Any) -> None:
        if scope["type"] != "http":
            return
        id = json.loads((await receive())["body"])["id"]
        first, *_, last = (await client.read(id)).records
        number, seq = json.loads(first.data)["value"], last.seq
        for name in STEPS:
            claim = json.dumps({"step": f"step/{name}", "run": "51b0a7c2e4d86f39", "patches": []})
            seq, _ = await client.append(id, claim, id=f"call/{name}/1", if_last=seq)
            outcome = json.dumps({"value": (number := number + 1), "in_step": False})
            seq, _ = await client.append(id, outcome, id=f"step/{name}", if_last=seq)
        await client.append(id, json.dumps({"value": number}), id="result", if_last=seq, release="workflow")
        await send({"type": "http.response.start", "status": 200, "headers": [(b"content-length", b"0")]})
        await send({"type": "http.response.body"})

    return app


def wsgi() -> object:
    return workflow.wsgi_app(metalog.Client(), {"order/": blocking_order})


async def load(address: str, in_flight: str, warmup_seconds: str, seconds: str) -> None:
    client, numbers = metalog.AsyncClient(address), itertools.count()
    latencies: list[float] = []

    async def call(id: str, number: int, expected: int) -> None:
        began = time.monotonic()
        await workflow.start_async(client, id, number)
        assert await workflow.result_async(client, id) == expected
        latencies.append(1000 * (time.monotonic() - began))

    async def loop() -> None:
        for number in numbers:
            await call(f"order/{number}", number, number + len(STEPS))

    async with asyncio.TaskGroup() as loops:
        for _ in range(0 if CHILDREN else int(in_flight)):
            loops.create_task(loop())
        await asyncio.sleep(float(warmup_seconds))
        print("measuring", flush=True)
        latencies.clear()
        began = time.monotonic()
        await (call("order/parent", CHILDREN, CHILDREN) if CHILDREN else asyncio.sleep(float(seconds)))
        count = CHILDREN or len(latencies)
        p50, p99 = (sorted(latencies)[int(part * len(latencies))] for part in (0.5, 0.99))
        rate = count / (time.monotonic() - began)
        print(json.dumps({"workflows": count, "rate": rate, "p50": p50, "p99": p99}), flush=True)


if __name__ == "__main__":
    role, system, *words = sys.argv[1:]
    serve(system, *words) if role == "serve" else asyncio.run(load(*words))
