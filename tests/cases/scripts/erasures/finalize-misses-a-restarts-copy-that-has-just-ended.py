"""On 0.5.0 a workflow fails and is restarted under a new ID. The copy waits for longer than the retention,
and then completes, so all its records stay until a trim passes its result. The cluster is upgraded and
finalized. CHANGELOG.md: "Finalizing adds those tags for the earlier restarts whose copies still have their
first records", so that an erasure of the original "is refused until you have erased the copy". This copy
still has them. In the control it completes just after the finalizing.
"""

import time

import metalog
from kit.case import BIN, CONTROL, given, old_binary, until, verdict
from kit.deployed import Site
from kit.functions import serve
from metalog import workflow

PERSON, is_mended = "Ada Lovelace, 12 St James's Square", False


def book(key):
    if not is_mended:
        raise workflow.TerminalError("the carrier refuses")


def ship(context, address):
    context.step("book", book)
    return context.wait_for("delivered")


def complete():
    workflow.signal(client, "ship/again", "delivered", True)
    given(workflow.result(client, "ship/again", timeout=20), "the copy didn't complete")


def has_lost_its_note():
    """The dispatcher lets a trim take its notes once it has saved its table, which other traffic hastens."""
    for number in range(200):
        workflow.signal(client, f"other/{number % 10}", "news", "x" * 1000)
    client.trim(client.tail() + 1)  # As the retention does, days later.
    return all(it.first == 0 or it.first > began for it in client.held("$workflows/notes/"))


site = Site([f"127.0.0.{i}" for i in (1, 2, 3)], "--shards", 1, binary=old_binary("0.5.0"))
client = site.client()
site.must("functions", "register", "ship/", serve(client, {"ship/": ship}))
site.must("workflows", "start", "ship/1", f'"{PERSON}"')
given(until(lambda: "ship/1" in site.must("workflows", "list", "--state", "failed")), "it didn't fail")
is_mended = True
site.must("workflows", "restart", "ship/1", "--new-id", "ship/again")
given(until(lambda: "ship/again\twaiting" in site.must("workflows", "list")), "the copy doesn't wait")
began = client.tail()
given(until(has_lost_its_note, 40, 0.2), "the dispatcher keeps its notes")
if not CONTROL:
    complete()
site.upgrade(BIN)
print(site.must("upgrade", "finalize"))
if CONTROL:
    complete()
time.sleep(1)
given(PERSON.encode() in client.by_id("ship/again", "input").data, "the copy has lost its first record")
status, said = site.cli("erase", "ship/1", "--wait")
try:
    left = client.by_id("ship/again", "input").data.decode()
except metalog.Trimmed:
    left = ""
verdict(
    status != 0 or PERSON not in left,
    f"the erasure gave {status} ({said[-150:]}), and the copy has {left[:70]}",
)
