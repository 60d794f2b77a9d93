"""A function registers its URL whenever it starts. An order waits at the backup, and is cancelled afterwards.
After the restore, the operator restarts the function, as docs/backups.md says to do with clients. That page:
"No function is called until you run `metalog functions resume` ... So you can first cancel the workflows that
must not go on". Right: nothing is shipped. --control: the function doesn't register again.
"""

import metalog
from kit.case import CONTROL, Stopwatch, given, scratch, until, verdict
from kit.handlers import Handler
from kit.hosts import Local
from metalog import workflow

DELAY_S = 8
root, handler, shipped = scratch(), Handler(), []
c = Local(root + "/c", "--shards", 2, "--set", "storage.segment=4MiB")


def order(context, _):
    context.sleep("time to change one's mind", DELAY_S)
    context.step("ship", shipped.append, cancellable=True)


def start_function(registers):
    client = metalog.Client(c.node("engine0")["address"], timeout=30)
    handler.serve(client, {"order/": order})
    if registers:
        workflow.register(client, "order/", handler.url)
    return client


def await_state(state):
    given(until(lambda: workflow.show(client, "order/7").state == state, 60), f"the order isn't {state}")


client, watch = start_function(registers=True), Stopwatch()
workflow.start(client, "order/7", None)
await_state("waiting")
c.must("backup", root + "/backup")
workflow.cancel(client, "order/7", "the customer has changed their mind")
watch.given_under(DELAY_S)
await_state("cancelled")

c.must("down")
c.must("restore", root + "/backup")
c.must("up")
given("paused" in c.must("functions", "list"), "the restore didn't pause the function")
client = start_function(registers=not CONTROL)
until(lambda: shipped, DELAY_S + 10)
listed = c.must("functions", "list")
verdict(not shipped and "paused" in listed, f"with no resume, it has shipped {len(shipped)}: {listed}")
