"""docs/managing-workflows.md: "signals, timers, starts and retries take turns". The timers of 30,000
workflows end together, and new workflows are started one after another meanwhile. Right: none of those is
overtaken by more than a tenth of the sleepers. --control: the timers end over 20 s.
"""

import bisect
import json
import time
from concurrent.futures import ThreadPoolExecutor

from kit.case import CONTROL, in_time, verdict
from kit.workflows import World
from metalog import Entry, workflow

COUNT = 30_000
TYPESCRIPT = """
async function job(context) {
  await context.step("work", () => 1);
}
"""

with World(engines=2) as w:
    workflow.register(w.client, "ts/", f"http://127.0.0.1:{w.serve('ts', TYPESCRIPT).port}/")
    due = time.time() + 45

    def plant(n):
        until = int(1000 * (due + CONTROL * 20 * n / COUNT))
        records = {
            "input": {"workflow_format": 5},
            "workflow/start": {},
            "workflow/suspend/1": {"until": until},
        }
        w.client.append_batch(
            f"ts/job/{n}", [Entry(json.dumps(it), id) for id, it in records.items()], hold=True
        )

    with ThreadPoolExecutor(32) as threads:
        list(threads.map(plant, range(COUNT)))
    in_time(time.time() < due, "the timers ended before all were set")
    time.sleep(max(due - time.time(), 0))
    spans = []
    while next(iter(w.client.held("ts/")), None):
        workflow.start(w.client, id := f"ts/job/new/{len(spans)}")
        workflow.result(w.client, id)
        spans.append([w.client.by_id(id, it).seq for it in ("input", "result")])
    ends = [it.seq for it in w.client.records(None, after=spans[0][0]) if it.id == "result"]
    in_time(len(ends) > COUNT / 2, "most sleepers ended before the first start")
    most = max(bisect.bisect_left(ends, last) - bisect.bisect(ends, first) for first, last in spans)
    verdict(most <= COUNT / 10, f"of {len(spans)} new workflows, one was overtaken by {most} sleepers")
