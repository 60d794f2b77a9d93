"""300,000 workflows wait for one function, as after an import, and a second function has no backlog. A script
sets limits for customers, one after the other, under a prefix that neither function has. Right: both
functions are still called meanwhile, and never go 5 s without a call. --control sets no limit.
"""

import itertools
import threading
import time

import metalog
from kit.backlogs import append_all, start_of
from kit.case import CONTROL, given, option, scratch, verdict
from kit.handlers import Handler
from kit.nodes import nodes_from_up
from metalog import workflow

WORKFLOWS, WATCH_S, GAP_S = option("--workflows", 300_000), option("--watch", 15), option("--gap", 0.0)

handler, calls = Handler(), {"import/": [], "order/": []}
c = nodes_from_up(
    scratch(),
    *("--shards", 8, "--engines", 1, "--set", "dispatcher.concurrency=8", "--set", "storage.segment=16MiB"),
    *(word for prefix in calls for word in ("--function", f"{prefix}={handler.url}")),
)
address = c.nodes["engine0"]["address"]
client = metalog.Client(address, timeout=30)


def function_of(prefix):
    def work(_key):
        calls[prefix].append(time.monotonic())
        time.sleep(0.2)

    return lambda context, _: context.step("work", work)


def keep_ordering():
    for number in itertools.count():
        workflow.start(client, f"order/{number}")
        time.sleep(0.2)


handler.serve(client, {prefix: function_of(prefix) for prefix in calls})
refusals = append_all(
    address, (start_of(f"import/{i}", f',"fair_key":"c{i % 20_000}"') for i in range(WORKFLOWS))
)
given(not refusals, f"starts were refused: {refusals[:1]}")
threading.Thread(target=keep_ordering, daemon=True).start()
time.sleep(4)
given(all(calls.values()), "a function wasn't called before the limits were set")

began, limits = time.monotonic(), 0
while (ended := time.monotonic()) < began + WATCH_S:
    if not CONTROL:
        workflow.set_limit(client, "mail/", f"customer/{limits % 50}", concurrency=1 + limits)
        limits += 1
    time.sleep(0.1 if CONTROL else GAP_S)
seen = {prefix: [it for it in list(times) if began < it < ended] for prefix, times in calls.items()}
gaps = {
    prefix: max(b - a for a, b in itertools.pairwise([began, *times, ended]))
    for prefix, times in seen.items()
}
verdict(
    max(gaps.values()) < 5,
    f"while {limits} limits were set in {WATCH_S} s, "
    + ", and ".join(f"{it} got {len(seen[it])} calls, with a pause of {gaps[it]:.1f} s" for it in calls),
)
