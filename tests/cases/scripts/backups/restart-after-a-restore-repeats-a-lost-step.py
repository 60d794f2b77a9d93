"""An order reserves stock and waits for its approval. After a backup it is approved and charged. The restore
loses both, so the wait times out, the stock is freed and the order fails. The operator restarts it without
force, and approves it again. docs/managing-workflows.md: "A restart is refused if it could repeat an
effect". Right: it is refused, or the charge has its old key. --control: the first approval never comes.
"""

import metalog
from kit.case import CONTROL, Stopwatch, given, scratch, until, verdict
from kit.handlers import Handler
from kit.hosts import Local
from metalog import workflow

PATIENCE_S = 12
root, handler, charges = scratch(), Handler(), set()
c = Local(root + "/c", "--shards", 2, "--set", "storage.segment=4MiB", "--function", "order/=" + handler.url)


def order(context, _):
    context.step("reserve", lambda key: True, undo=lambda key, done: True)
    try:
        context.wait_for("approved", timeout=PATIENCE_S)
    except workflow.WaitTimeout:
        raise workflow.TerminalError("nobody has approved it") from None
    context.step("charge", charges.add)  # The bank charges once for each key.


def connect():
    client = metalog.Client(c.node("engine0")["address"], timeout=30)
    handler.serve(client, {"order/": order})
    return client


def await_state(id, state):
    given(until(lambda: workflow.show(client, id).state == state, 60), f"{id} isn't {state}")


client, watch = connect(), Stopwatch()
workflow.start(client, "order/7", None, key="order-7")
await_state("order/7", "waiting")
c.must("backup", root + "/backup")
if not CONTROL:
    workflow.signal(client, "order/7", "approved", None, id="approval")
    watch.given_under(PATIENCE_S)
    await_state("order/7", "completed")

c.must("down")
c.must("restore", root + "/backup")
c.must("up")
client = connect()
c.must("functions", "resume")
await_state("order/7", "failed")
status, said = c.run("workflows", "restart", "order/7")
if status != 0:
    given("effect" in said or "restore" in said, said)
    verdict(True, f"the restart was refused: {said}")
workflow.signal(client, "order/7~2", "approved", None, id="approval")
await_state("order/7~2", "completed")
verdict(len(charges) == 1, f"the restart needed no force, and the bank has {len(charges)} charges")
