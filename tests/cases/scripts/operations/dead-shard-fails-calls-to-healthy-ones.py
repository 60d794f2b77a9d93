"""One shard is down. A client makes 800 appends of 4 KB a second, a quarter of them to that shard, on an
engine with 16 MiB. "A shard that is down holds up only its own requests", so nearly all appends to the
healthy shards must succeed. In the control the shard is down too, but the client sends it nothing. `--old`
uses the SDKs of METALOG_OLD_BINARY's checkout, and `--memory 256MiB --size 64000` shows it with the default
memory.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import metalog
from kit.callers import output
from kit.case import CONTROL, finish, given, option, spawn, until
from kit.local import Cluster
from metalog import request

PYTHON = """
import asyncio, json, metalog, sys
at, tags, healthy, size = json.loads(sys.argv[1])
async def main():
    client, calls = metalog.AsyncClient(at), []
    for _ in range(1000):
        calls += [(tag, asyncio.create_task(client.append(tag, bytes(size)))) for tag in tags]
        await asyncio.sleep(0.01)
    await asyncio.wait([call for _, call in calls])
    print(sum(bool(call.exception()) and tag == healthy for tag, call in calls))
asyncio.run(main())
"""
TYPESCRIPT = """
const [at, tags, healthy, size] = JSON.parse(process.argv[1]);
const client = new (await import(process.argv[2])).Client({ endpoints: at }), calls = [];
for (let n = 0; n < 1000; n++) {
  for (const tag of tags) calls.push(client.append(tag, Buffer.alloc(size)).then(() => false,
      () => tag === healthy));
  await new Promise((resolve) => setTimeout(resolve, 10));
}
console.log(String((await Promise.all(calls)).filter(Boolean).length));
"""


def sort_tags(at):
    tags = [f"t{n}" for n in range(100)]
    results = metalog.Client(at).gather(request.append(tag, b"", timeout=2) for tag in tags)
    by_health = {not isinstance(result, Exception): tag for tag, result in zip(tags, results, strict=True)}
    return len(by_health) == 2 and (by_health[False], by_health[True])


root = Path(os.environ["METALOG_OLD_BINARY"]).parents[2] if "--old" in sys.argv else Path.cwd()
settings = ["storage.segment=8MiB", "engine.memory=" + option("--memory", "16MiB")]
with Cluster(engines=2, storage=6, shards=16, set=settings, **{"engine-loops": 1, "storage-loops": 1}) as c:
    status = c.status()
    engines = [node["address"] for node in status["nodes"] if node["role"] == "engine"]
    replicas = status["shards"][0]["replicas"][:2]
    c.kill(*[node for node in status["nodes"] if any(each.startswith(node["name"]) for each in replicas)])
    given(found := until(lambda: sort_tags(engines[0])), "no dead and healthy tags")
    dead, healthy = found
    tags = [healthy] * 6 + [dead] * (0 if CONTROL else 2)
    plans = [json.dumps([at, tags, healthy, option("--size", 4000)]) for at in engines]
    more = {
        "stdout": subprocess.PIPE,
        "text": True,
        "env": {**os.environ, "PYTHONPATH": f"{root}/clients/python/src"},
    }
    sdk = f"{root}/clients/typescript/dist/index.js"
    callers = {
        "python": spawn(sys.executable, "-c", PYTHON, plans[0], **more),
        "typescript": spawn("node", "--input-type=module", "-e", TYPESCRIPT, plans[1], sdk, **more),
    }
    failed = {name: int(output(caller, 60)) for name, caller in callers.items()}
finish(
    [
        (name, count < 60, f"{count} of 6,000 appends to a healthy shard failed")
        for name, count in failed.items()
    ]
)
