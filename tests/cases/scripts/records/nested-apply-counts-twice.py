"""A workflow's undo puts stock back with `context.apply`, and its process dies just after that has counted.
Before the next run, others change the key, and a trim and the window of IDs pass. Right: the operation counts
once, or raises a TerminalError. --control: the `context.apply` is in the workflow's handler of the error.
"""

import time

import metalog
from kit.case import CONTROL, TS_SDK, finish, given, until
from kit.proxies import Link
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, key):
    stock = metalog.State(client, "stock/", lambda left, more: (left + more, None), initial=10)
    put_back = lambda *_: context.apply("put back", stock, key, 3)
    await context.apply("reserve", stock, key, -3, undo=None if CONTROL else put_back)
    try:
        raise workflow.TerminalError("the card was declined")
    except workflow.TerminalError:
        if CONTROL:
            await put_back()
        raise
""".replace("CONTROL", str(CONTROL))

TYPESCRIPT = (
    """
const { State } = await import(%r);
const stock = new State(client, "stock/", (left, more) => [left + more, null], { initial: 10 });
async function ship(context, key) {
  const putBack = () => context.apply("put back", stock, key, 3);
  await context.apply("reserve", stock, key, -3, { undo: CONTROL ? undefined : putBack });
  try {
    throw new workflow.TerminalError("the card was declined");
  } catch (error) {
    if (CONTROL) await putBack();
    throw error;
  }
}
""".replace("CONTROL", str(CONTROL).lower())
    % (TS_SDK,)
)

with World() as w:
    stock = metalog.State(w.client, "stock/", lambda left, more: (left + more, None), initial=10)
    sources = {sdk: TYPESCRIPT if sdk == "ts" else PYTHON for sdk in sdks("py", "aio", "ts")}
    for sdk, source in sources.items():
        link = Link(w.addresses[0])
        process = w.serve(sdk, source, link.address)
        for _ in "reserve", "put back":
            link.on_request(b"/v1/state/commit", lambda: None)
        killed = link.on_request(b"step/put back", lambda process=process: process.kill() or Link.DROP)
        w.start(f"{sdk}/ship/1", sdk)
        given(
            killed.wait(30) and stock.get(sdk) == 10, f"nothing was put back: {w.describe(f'{sdk}/ship/1')}"
        )
        for _ in range(100):
            stock.apply(sdk, 0)
    for _ in range(20):
        w.trim()
        time.sleep(1.7)
    findings = []
    for sdk, source in sources.items():
        id = f"{sdk}/ship/1"
        w.serve(sdk, source)
        workflow.retry(w.client, id)
        given(until(lambda id=id: w.has_ended(id), 30), f"it didn't end: {w.describe(id)}")
        left = stock.get(sdk)
        findings.append((sdk, left == 10, f"the stock began as 10, and is {left}: {w.describe(id)}"))
    finish(findings)
