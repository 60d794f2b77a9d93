"""A shipment charges and sleeps, and a backup is taken. It is cancelled and refunded, and the backup is
restored. docs/backups.md says to check such workflows by hand, and pauses registered functions. This one is
in the file. Right: the refunded order isn't delivered before the operator has had a say. --control: the
function is registered.
"""

import time

from kit.backups import back_up, restore
from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.local import client_of, small_cluster
from metalog import workflow

handler, books = Handler(), {}


def ship(context, _):
    def call(what):
        return lambda key, done=None: books.setdefault(key, what)

    context.step("charge", call("charge"), undo=call("refund"))
    context.sleep("until the pickup", 20)
    context.step("deliver", call("deliver"), cancellable=True)


with small_cluster(function=[] if CONTROL else [f"ship/={handler.url}"]) as c:
    handler.serve(client := client_of(c), {"ship/": ship})
    if CONTROL:
        workflow.register(client, "ship/", handler.url)
    workflow.start(client, "ship/1")
    given(until(lambda: workflow.show(client, "ship/1").state == "waiting"), "it doesn't sleep")
    backup = back_up(c)
    workflow.cancel(client, "ship/1", "no longer needed")
    given(until(lambda: list(books.values()) == ["charge", "refund"]), books)
    time.sleep(20)
    restore(c, backup)
    handler.serve(client_of(c), {"ship/": ship})
    until(lambda: "deliver" in books.values(), 25)
    verdict(
        "deliver" not in books.values(), f"with no command after `up`, the books have {list(books.values())}"
    )
