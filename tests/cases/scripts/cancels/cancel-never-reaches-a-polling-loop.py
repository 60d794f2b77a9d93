"""An unmarked polling loop "may go on for 10 more sleeps or 100 more steps before the cancel reaches it", and
`context.cancelled` "says whether a cancel has reached the workflow". Each loop here asks that in every round.
It must end within 300 polls after the cancel.

- `plain`: the loop has only steps, as with long polls or a batch. - `paced`: each poll runs beside a shorter
sleep, and the workflow takes a checkpoint after five.

In the control the polls have `cancellable=True`.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
def poll(context, n, marked, pause=0):
    async def ask(key):
        time.sleep(pause)
        await bank("poll", key, context.id)
    return context.step(f"poll {n}", ask, cancellable=marked or None)
async def plain(context, marked):
    for n in range(2000):
        if context.cancelled:
            return "stopped"
        await poll(context, n, marked, 0.005)
async def paced(context, marked):
    for n in range(5):
        if context.cancelled:
            return "stopped"
        await asyncio.gather(poll(context, n, marked, 0.03), context.sleep(f"pace {n}", 0.01))
    return workflow.Checkpoint(marked)
"""
TS = """
const poll = (context, n, marked, ms) => context.step(`poll ${n}`, async (key) => {
  await new Promise((done) => setTimeout(done, ms));
  await bank("poll", key, context.id);
}, { cancellable: marked || undefined });
async function plain(context, marked) {
  for (let n = 0; n < 2000 && !context.cancelled; n++) await poll(context, n, marked, 5);
}
async function paced(context, marked) {
  for (let n = 0; n < 5; n++) {
    if (context.cancelled) return "stopped";
    await Promise.all([poll(context, n, marked, 30), context.sleep(`pace ${n}`, 10)]);
  }
  return new workflow.Checkpoint(marked);
}
"""

with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        for way in ["plain", "paced"][: 1 if sdk == "py" else 2]:
            w.start(id := f"{sdk}/{way}/1", CONTROL)
            given(until(lambda: w.bank.calls["poll", id] > 2, gap=0.01), "it didn't poll")
            given(workflow.cancel(w.client, id), "it wasn't cancelled")
            before = w.bank.calls["poll", id]
            given(
                until(lambda before=before: w.has_ended(id) or w.bank.calls["poll", id] > before + 300, 60),
                "it is too slow",
            )
            polls = w.bank.calls["poll", id] - before
            findings.append(
                (f"{sdk} {way}", polls <= 300, f"{polls} polls after the cancel, it is {w.describe(id)}")
            )
            w.cli("workflows", "cancel", "--force", id)
    finish(findings)
