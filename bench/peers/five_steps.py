"""five_steps.js for Metalog's asyncio SDK, behind uvicorn. It takes the same arguments."""

import asyncio
import itertools
import json
import os
import socket
import sys
import time
from functools import partial

import metalog
import uvicorn  # type: ignore[import]
from metalog import workflow

STEPS = "reserve", "charge", "label", "pack", "ship"
CHILDREN = int(os.environ.get("CHILDREN", 0))


def add_one(number: int, _key: str) -> int:
    return number + 1


async def order(context: workflow.AsyncContext, number: int) -> int:
    for name in STEPS:
        number = await context.step(name, partial(add_one, number))
    return number


async def parent(context: workflow.AsyncContext, count: int) -> int:
    return sum(await asyncio.gather(*(context.child(f"order/child/{n}", 1) for n in range(count))))


async def child(_context: workflow.AsyncContext, number: int) -> int:
    return number


def serve(port: str, processes: str) -> None:
    for _ in range(int(processes) - 1):
        if not os.fork():
            break
    listener = socket.create_server(("127.0.0.1", int(port)), backlog=4096, reuse_port=True)
    functions = {"order/": order, "order/parent": parent, "order/child/": child}
    app = workflow.asgi_app(metalog.AsyncClient(), functions)
    uvicorn.Server(uvicorn.Config(app, log_level="warning", backlog=4096)).run([listener])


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
    role, _, *words = sys.argv[1:]
    serve(*words) if role == "serve" else asyncio.run(load(*words))
