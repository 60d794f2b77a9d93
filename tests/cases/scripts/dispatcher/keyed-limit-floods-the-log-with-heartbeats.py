"""docs/configuration.md: "While workflows run, the dispatchers append a few records a second of their own."
3,000 workflows each have one step of 3 s under the limit `customer/KEY`, as in docs/managing-workflows.md,
and the function takes 1,000 calls at once. The dispatchers' own records must not outweigh those of the
workflows. --control: all steps have the same key, with a limit of 1,000.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import workflow

TYPESCRIPT = """
async function ship(context, customer) {
  await context.step("notify", () => new Promise((done) => setTimeout(done, 3000)),
      { limit: `customer/${customer}` });
}
"""
with World(engines=2) as w:
    function = w.serve("ts", TYPESCRIPT)
    workflow.register(w.client, "ts/", f"http://127.0.0.1:{function.port}/", concurrency=1000)
    workflow.set_limit(w.client, "ts/", "customer", concurrency=1000 if CONTROL else 2)
    began = time.monotonic()
    for n in range(3000):
        w.start(f"ts/ship/{n}", 0 if CONTROL else n)
        time.sleep(max(began + n / 300 - time.monotonic(), 0))
    given(until(lambda: not list(w.client.held("ts/")), 80, 0.5), "they haven't all ended")
    seconds, beats, own, theirs = time.monotonic() - began, 0, 0, 0
    for record in w.client.records(None):
        is_own = record.tag.startswith("$workflows/")
        size = len(record.tag) + len(record.id) + len(record.data)
        beats, own, theirs = beats + is_own, own + size * is_own, theirs + size * (not is_own)
    verdict(
        own <= theirs,
        f"in {seconds:.0f} s the dispatchers appended {beats} records of {own / 1e6:.1f} MB, and "
        f"the workflows "
        f"{theirs / 1e6:.1f} MB",
    )
