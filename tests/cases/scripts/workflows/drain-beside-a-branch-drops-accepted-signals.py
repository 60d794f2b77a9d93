"""A till is open until it is closed or its day is over, which is a race. It then drains its deposits with
`timeout=0` and returns at once, and leaves the race's loser to be interrupted by its end. A second kind of
till drains deposits and tips side by side, and gets a late tip. A deposit comes while the result is on its
way to the log. Right: it is counted or refused. --control: the loser is dropped, and there is no tip.
"""

from kit.case import CONTROL, finish, given
from kit.proxies import Link
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def drain(it, event):
    total = 0
    try:
        while True:
            total += await it.wait_for(event, timeout=0)
    except workflow.WaitTimeout:
        return total
async def race(context, drops):
    waits = context.wait_for("close"), context.sleep("day", 86400)
    _, losers = await asyncio.wait(map(asyncio.create_task, waits), return_when=asyncio.FIRST_COMPLETED)
    if drops:
        losers.pop().cancel()
    return await drain(context, "deposit")
async def pair(context, _):
    return sum(await asyncio.gather(drain(context, "deposit"), drain(context, "tip")))
"""
TYPESCRIPT = """
async function drain(it, event) {
  let total = 0;
  try {
    for (;;) total += await it.waitFor(event, { timeoutMs: 0 });
  } catch (error) {
    if (!(error instanceof workflow.WaitTimeout)) throw error;
    return total;
  }
}
async function race(context, drops) {
  const loser = new AbortController();
  await Promise.race([context.waitFor("close"), context.sleep("day", 86400e3, { signal: loser.signal })]);
  if (drops) loser.abort();
  return drain(context, "deposit");
}
async function pair(context) {
  const [deposits, tips] = await Promise.all([drain(context, "deposit"), drain(context, "tip")]);
  return deposits + tips;
}
"""


def play(id):
    accepted, late = [], ["tip", "deposit"] if "pair" in id and not CONTROL else ["deposit"]

    def before_the_result(is_request, message):
        if is_request and b"result" in message and b'{"value"' in message and late:
            accepted.append(w.signal(id, late.pop(0), 1))

    link.watch = before_the_result
    if "race" in id:
        w.signal(id, "close")
    w.start(id, CONTROL)
    total = workflow.result(w.client, id, timeout=60)
    given(accepted, "the result wasn't seen on its way")
    return id, total == sum(accepted), f"`signal` accepted {sum(accepted)}, and the till counted {total}"


with World() as w:
    link, findings = Link(w.addresses[0]), []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON, endpoint=link.address)
        findings += [play(f"{sdk}/{name}/1") for name in ("race", "pair")]
    finish(findings)
