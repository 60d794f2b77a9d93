"""Just after a backup, a schedule starts a workflow that charges and then waits. After the restore, the
cluster starts it again by itself, and the operator cancels it before `functions resume`, as docs/backups.md
advises. docs/cancelling.md promises the undo of each step that may have had its effect, and excepts only "a
lost workflow that you start again". Right: the charge is refunded, or the workflow fails with a word on the
restore. --control: the backup is taken after the charge.
"""

import time

import metalog
from kit.case import CONTROL, given, in_time, scratch, until, verdict
from kit.handlers import Handler
from kit.hosts import Local
from metalog import workflow

root, handler, bank = scratch(), Handler(), set()
c = Local(root + "/c", "--shards", 2, "--set", "storage.segment=4MiB", "--function", "rent/=" + handler.url)


def rent(context, _):
    context.step("charge", lambda key: bank.add("charge"), undo=lambda key, done: bank.add("refund"))
    context.wait_for("delivered")


def connect():
    client = metalog.Client(c.node("engine0")["address"], timeout=30)
    handler.serve(client, {"rent/": rent})
    return client


def has_state(*states):
    return (shown := workflow.show(client, id)) and shown.state in states


client, due = connect(), time.gmtime(time.time() + 8)
id = time.strftime("rent/%Y-%m-%dT%H:%M:%SZ", due)
workflow.schedule(client, "rent/", f"{due.tm_sec} {due.tm_min} {due.tm_hour} * * *", None)
c.must("backup", root + "/backup")
in_time(time.gmtime() < due, "the backup came too late")
given(until(lambda: has_state("waiting"), 60), "it didn't charge")
if CONTROL:
    c.must("backup", root + "/backup")

c.must("down")
c.must("restore", root + "/backup")
c.must("up")
client = connect()
given(until(lambda: has_state("running", "waiting"), 60), "the missed time got no workflow")
given(workflow.cancel(client, id, "it must not go on"), "it can't be cancelled")
c.must("functions", "resume")
given(until(lambda: has_state("cancelled", "failed"), 60), "it didn't end")
end = workflow.show(client, id)
verdict(
    "refund" in bank or "restore" in end.error, f"the bank has {bank}, and it is {end.state}: {end.error}"
)
