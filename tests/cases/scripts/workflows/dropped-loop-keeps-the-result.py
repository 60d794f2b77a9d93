"""A background loop sends reminders, and reports each round that fails. The workflow drops it and returns.
It must end, with no flood of reports. In `direct` the loop sleeps itself. In `checking` a helper does, and
asks the signal first. In `helper` it doesn't ask. --control: the loop leaves once it has been dropped.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World

LOOP = """
async function NAME(context, control) {
  const stop = new AbortController();
  const { signal } = stop;
  const book = (what, options) => context.step(what, (key) => bank(what, key, context.id), options);
  async function rest(day, checks) {
    if (checks) signal.throwIfAborted();
    await context.sleep(`day ${day}`, 86400000, { signal });
  }
  async function remind() {
    for (let day = 0; ; day++) {
      try {
        await REST;
        await book(`remind ${day}`, { signal });
      } catch {
        if (control && signal.aborted) return;
        await book(`report ${day}`, { cancellable: true });
      }
    }
  }
  void remind();
  await context.waitFor("paid");
  stop.abort();
}
"""
RESTS = {
    "direct": "context.sleep(`day ${day}`, 86400000, { signal })",
    "checking": "rest(day, true)",
    "helper": "rest(day, false)",
}
FLOOD = 300

with World() as w:
    w.serve("ts", "".join(LOOP.replace("NAME", name).replace("REST", it) for name, it in RESTS.items()))
    findings = []
    for name in RESTS:
        w.start(id := f"ts/{name}/1", CONTROL)
        w.await_waiting(id, "paid")
        w.signal(id, "paid")
        given(until(lambda id=id: w.has_ended(id) or len(w.bank.effects(id)) > FLOOD, 120), w.describe(id))
        reports = len(w.bank.effects(id))
        findings.append((id, reports <= 1, f"{w.describe(id)}, after {reports} reports"))
    finish(findings)
