"""A TypeScript step with an `undo` asks a carrier, and polls for the answer with `context.sleep`. It loses a
race against a deadline, and is dropped. The workflow waits for a person's word, and later fails. No request
is under way, and nothing outside hangs or fails. So the undos must run, and the workflow must end.

In the control the step polls with `setTimeout`.
"""

import time

from kit.case import CONTROL, until, verdict
from kit.workflows import World

SOURCE = """
async function ship(context, control) {
  const call = (what) => (key) => bank(what, key, context.id);
  await context.step("charge", call("charge"), { undo: call("refund") });
  async function book(key) {
    await call("book")(key);
    await (control ? new Promise((done) => setTimeout(done, 2000)) : context.sleep("poll", 2000));
  }
  const race = new AbortController(), { signal } = race;
  await Promise.race([context.step("book", book, { undo: call("unbook"), signal }),
      context.sleep("limit", 1000)]);
  race.abort();
  if (!(await context.waitFor("booked by hand"))) throw new workflow.TerminalError("no carrier");
}
"""
TIMEOUT, ID = 4, "ts/ship/1"

with World(set=f"dispatcher.timeout={TIMEOUT}s") as w:
    w.serve("ts", SOURCE)
    w.start(ID, CONTROL)
    w.await_waiting(ID, "booked by hand")
    time.sleep(2 * TIMEOUT + 1)
    calls = w.calls[ID]
    w.signal(ID, "booked by hand", False)
    until(lambda: w.has_ended(ID) or w.calls[ID] > calls + 6, 60)
    books = w.bank.effects(ID)
    verdict(
        books == ["charge", "book", "unbook", "refund"], f"it is {w.describe(ID)}, and the bank has {books}"
    )
