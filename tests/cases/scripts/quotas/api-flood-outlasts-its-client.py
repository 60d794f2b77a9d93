"""One TypeScript client starts 6,000 `getMany` of 16 keys with 16 KB each, and is killed 4 s later. The
excess must wait in the client, so the engines stay near twice their `engine.memory` of 64 MiB, and the
overload ends with its cause: from 2 s after the kill they begin hardly any reads. The control reads the same
records with `latest`.
"""

import os
import time

import metalog
from kit.callers import typescript
from kit.case import CONTROL, TS_SDK, finish, given
from kit.secured import SecuredCluster

FLOOD = f"""
const {{ State }} = await import({TS_SDK!r});
const carts = new State(c, "a/", (_, next) => [next, null], {{ initial: "" }});
const keys = [...Array(16).keys()].map(String);
const plain = () => Promise.all(keys.map((key) => c.latest("a/" + key).then(() => 0)));
const calls = [...Array(6000)].map({"plain" if CONTROL else "() => carts.getMany(keys).then(() => 0)"});
console.log("begun");
await Promise.allSettled(calls);
"""

with SecuredCluster(engines=2, settings={"engine.memory": "64MiB"}) as c:
    os.environ["METALOG_TOKEN"] = token = c.tenant("a/")
    carts = metalog.State(c.client(token), "a/", lambda _, next: (next, None), initial="")
    for key in range(16):
        carts.apply(str(key), "x" * 16_000)
    flood = typescript(",".join(engine.endpoint for engine in c.engines), FLOOD)
    given(flood.stdout.readline().strip() == "begun", "the flood didn't begin")
    time.sleep(4)
    flood.kill()
    flood.wait()
    time.sleep(2)
    before = sum(engine.metric("engine_reads_total") for engine in c.engines)
    status, _ = c.engine.http(token).call("POST", "/v1/records", b"x", tag="a/plain", timeout=2)
    time.sleep(10)
    late = sum(engine.metric("engine_reads_total") for engine in c.engines) - before
    peak = max(engine.memory_mib() for engine in c.engines)
finish(
    [
        (
            "work",
            late < 5000,
            f"{late:.0f} reads began for a client that was gone; an HTTP append got {status}",
        ),
        ("memory", peak < 320, f"an engine grew to {peak} MiB"),
    ]
)
