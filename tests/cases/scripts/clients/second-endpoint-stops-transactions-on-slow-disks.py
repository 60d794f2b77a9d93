"""A sync takes 0.6 s on the storage nodes, as on throttled volumes. Nothing is down, and appends take about
2 s. One caller, with nobody beside it, makes a transaction with a timeout of 40 s. Its client lists both
engines, as the manual advises. Right: the transaction commits. --control: the client lists one engine.
--lock: it takes a free lock instead. --typescript: the transaction is made by that SDK.
"""

import json
import sys
import threading
import time

import metalog
from kit.case import CONTROL, TS_SDK, given, must_run, option, verdict
from kit.core_log import attempt, cluster
from kit.nodes import go_without_io_uring
from kit.slow_disks import slow_down_syncs

go_without_io_uring()
c, other = cluster("storage.segment=4MiB", engines=2)
endpoints = [c.nodes[name]["address"] for name in c.named("engine")][: 1 if CONTROL else 2]
client = metalog.Client(endpoints, timeout=40)
accounts, turns, appends = metalog.State(client, "account/", initial=100), [], []


def move_one(balances):
    turns.append(balances)
    return [balances[0] - 1, balances[1] + 1], "moved"


def append_steadily():
    while True:
        began = time.monotonic()
        other.append("other", b"x")
        appends.append(time.monotonic() - began)


def in_typescript():
    code = f"""import {{ Client, State }} from "{TS_SDK}";
    const client = new Client({{ endpoints: {json.dumps(endpoints)}, timeoutMs: 40000 }});
    const accounts = new State(client, "account/", undefined, {{ initial: 100 }});
    console.log(await accounts.transact(["a", "b"], ([a, b]) => [[a - 1, b + 1], "moved"]).catch(String));"""
    return must_run("node", "--input-type=module", "-e", code)


accounts.transact(["a", "b"], move_one)
turns.clear()
slow_down_syncs(c, c.named("storage"), option("--sync", 0.6))
threading.Thread(target=append_steadily, daemon=True).start()
began = time.monotonic()
if "--lock" in sys.argv:
    result = attempt(lambda: metalog.Lock(client, "press", lease=60).acquire(wait=0) and "locked")
elif "--typescript" in sys.argv:
    result = in_typescript()
else:
    result = attempt(lambda: accounts.transact(["a", "b"], move_one))
took = time.monotonic() - began
given(appends, "plain appends didn't work either")
verdict(
    result in ("moved", "locked"),
    f"with {len(endpoints)} endpoints, after {took:.0f} s and {len(turns)} runs of the function: {result}."
    f" Meanwhile {len(appends)} appends took at most {max(appends):.1f} s",
)
