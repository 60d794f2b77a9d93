"""A TypeScript handler starts a tracker in the background, behind `void`, by four forms of call.
Right: each workflow ends, as it does after a plain `void track(context)`.
--control: the calls are plain.
"""

from kit import workflows
from kit.case import CONTROL, finish, until

CALLS = {
    "optional": "tracker?.track(context)",
    "optionalCall": "tracker.track?.(context)",
    "indexed": 'tracker["track"](context)',
    "constructed": "new Tracker().track(context)",
}
TS = """
class Tracker {
  async track(context) {
    for (let n = 0; ; n++) await context.step(`track ${n}`, () => n, { cancellable: true });
  }
}
const tracker = new Tracker();
"""
FALL_BACK = """
async function NAME(context) {
  try {
    await context.step("first carrier", () => { throw new workflow.TerminalError("no"); });
  } catch {
    void CALL;
    await context.step("second carrier", () => 1);
  }
}
"""
for name, call in CALLS.items():
    TS += FALL_BACK.replace("NAME", name).replace("CALL", "tracker.track(context)" if CONTROL else call)
with workflows.World() as w:
    w.serve("ts", TS)
    ids = [f"ts/{name}/1" for name in CALLS]
    for id in ids:
        w.start(id, None)
    until(lambda: all(map(w.has_ended, ids)), 60)
    finish([(id, bool(w.has_ended(id)), w.describe(id)) for id in ids])
