"""A cancel comes during a `try` block. Its `finally` block stores a notice, and hands that to a helper which
races it against a second. The notice's service never answers. Right: the workflow ends.
--control: the race is written out in the block.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import workflow

SOURCE = """
async function ship(context) {
  const race = new AbortController(), drop = () => race.abort();
  const limit = () => context.sleep("limit", 1000);
  const inTime = (job) => Promise.race([job, limit()]).finally(drop);
  try {
    await context.step("ship", (key) => bank("ship", key, context.id));
  } finally {
    const notice = context.step("notify", () => new Promise(() => {}), { signal: race.signal });
    await RACE;
  }
}
""".replace("RACE", "Promise.race([notice, limit()]).finally(drop)" if CONTROL else "inTime(notice)")
with World() as w:
    w.serve("ts", SOURCE)
    slow = w.bank.delay("ship", id := "ts/ship/1")
    w.start(id)
    slow.await_it("the shipping")
    given(workflow.cancel(w.client, id), "the cancel was refused")
    slow.open()
    verdict(bool(until(lambda: w.has_ended(id), 30)), w.describe(id))
