"""A cluster has 400 shards, as in sizing.md, and two engines. 1.2 million workflows of 20,000 customers (fair
keys) wait for a function that takes eight at once, as after an import. The function gets through about 35 a
second. Then one engine is restarted, as in a rolling upgrade. Right: from 20 s after that, the function gets
at least three quarters as many calls as before. --control leaves the restart out. --shards, --workflows,
--keys, --engines and --watch change the scene.
"""

import signal
import time

import metalog
from kit.backlogs import append_all, start_of
from kit.case import CONTROL, given, option, scratch, verdict
from kit.handlers import Handler
from kit.nodes import nodes_from_up

SHARDS, WORKFLOWS, KEYS = option("--shards", 400), option("--workflows", 1_200_000), option("--keys", 20_000)
SETTLE_S, WATCH_S = 20, option("--watch", 10 if CONTROL else 40)

handler, calls = Handler(), []
c = nodes_from_up(
    scratch(),
    *("--shards", SHARDS, "--engines", option("--engines", 2), "--function", f"job/={handler.url}"),
    *("--set", "dispatcher.concurrency=8", "--set", "storage.segment=16MiB"),
)
engines = c.named("engine")
client = metalog.Client([c.nodes[name]["address"] for name in engines], timeout=30)


def job(context, _):
    context.step("work", lambda _: (time.sleep(0.2), calls.append(time.monotonic()))[0])


def rate_over(seconds):
    before = len(calls)
    time.sleep(seconds)
    return (len(calls) - before) / seconds


def changes():
    return sum(c.log(name).count("dispatching workflows") for name in engines)


handler.serve(client, {"job/": job})
starts = (start_of(f"job/{i}", f',"fair_key":"c{i % KEYS}"' if KEYS else "") for i in range(WORKFLOWS))
refusals = append_all(c.nodes["engine0"]["address"], starts)
given(not refusals, f"starts were refused: {refusals[:1]}")
usual = rate_over(4)
given(usual > 15, f"the function got only {usual} calls a second before the restart")

if not CONTROL:
    c.stop("engine1", how=signal.SIGTERM)
    time.sleep(4)
    c.start("engine1")
time.sleep(0 if CONTROL else SETTLE_S)
changed = changes()
rate = rate_over(WATCH_S)
changed = changes() - changed
for name in engines:
    print(*[line for line in c.log(name).split("\n") if "dispatching" in line][-8:], sep="\n")
print("status --check:", c.cli("status", "--check")[0])
verdict(
    rate >= usual * 3 / 4,
    f"the function got {usual:.0f} calls a second at first, and {rate:.1f} in the last {WATCH_S} s, "
    f"in which the "
    f"dispatchers changed their partitions {changed} times",
)
