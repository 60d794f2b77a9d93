"""docs/workflows.md: "You can drain several events so, in turn or side by side", and two runs may overlap.
A workflow drains `deposit` and then `note`. Its process freezes between the two, past the function's timeout.
One signal of each event comes, and a second process goes on. The first one wakes while the deposit awaits
its approval. Right: the workflow completes with both signals. --control: the frozen process is killed.
"""

import signal

from kit.case import CONTROL, await_stop, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def poll(context, event):
    try:
        return await context.wait_for(event, timeout=0)
    except workflow.WaitTimeout:
        return None

async def account(context, _):
    taken = []
    while deposit := await poll(context, "deposit"):
        await context.wait_for("approval")
        taken.append(deposit)
    FREEZE
    while note := await poll(context, "note"):
        taken.append(note)
    return taken
"""

TYPESCRIPT = """
const poll = (context, event) => context.waitFor(event, { timeoutMs: 0 }).catch((error) => {
  if (!(error instanceof workflow.WaitTimeout)) throw error;
});

async function account(context) {
  const taken = [];
  for (let deposit; (deposit = await poll(context, "deposit")); ) {
    await context.waitFor("approval");
    taken.push(deposit);
  }
  FREEZE
  for (let note; (note = await poll(context, "note")); ) taken.push(note);
  return taken;
}
"""


def is_stopped(process):
    with open(f"/proc/{process.pid}/stat") as stat:
        return stat.read().rpartition(") ")[2].startswith("T")


def try_with(w, sdk):
    id = f"{sdk}/account/1"
    source, stop = (
        (TYPESCRIPT, 'process.kill(process.pid, "SIGSTOP");')
        if sdk == "ts"
        else (PYTHON, "import signal; signal.raise_signal(signal.SIGSTOP)")
    )
    second = w.serve(sdk, source.replace("FREEZE", ""))
    first = w.serve(sdk, source.replace("FREEZE", stop))
    w.start(id)
    given(until(lambda: is_stopped(first), 30), "the first run didn't get past its first poll")
    await_stop(first.pid)
    w.signal(id, "note", "hello")
    w.signal(id, "deposit", "10 EUR")
    w.routes[sdk] = second
    w.await_waiting(id, "approval")
    first.send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT)
    until(lambda: "deadline/1/note" in w.ids(id), 3)
    first.kill()
    w.signal(id, "approval")
    until(lambda: w.has_ended(id) or w.calls[id] > 7, 60)
    return sdk, w.show(id).result == ["10 EUR", "hello"], w.describe(id)


with World(set="dispatcher.timeout=3s") as w:
    finish([try_with(w, sdk) for sdk in sdks("py", "aio", "ts")])
