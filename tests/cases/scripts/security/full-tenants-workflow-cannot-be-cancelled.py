"""A shipment charges, and waits for customs. Meanwhile signals take its tenant a quarter over its quota. No
trim frees them, since the workflow holds them. Right: the tenant can still cancel it, and the charge is
refunded.
--control: the signals stop a little over the quota.
"""

from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster, refused
from metalog import workflow

handler, books = Handler(), {}


def ship(context, _):
    def call(what):
        return lambda key, done=None: books.setdefault(key, what)

    context.step("charge", call("charge"), undo=call("refund"))
    context.wait_for("customs")


with SecuredCluster(functions={"a/": handler.url}) as c:
    c.cli("quota", "set", "a", "--stored", "1MiB", "--prefix", "a/", *c.target(), "--timeout", 60)
    client = c.client(c.token("--read", "a/", "--append", "a/", "--tenant", "a"))
    handler.serve(client, {"a/": ship})
    workflow.start(client, "a/1")
    given(until(lambda: workflow.show(client, "a/1").state == "waiting", 30), "it doesn't wait")
    for _ in range(19 if CONTROL else 200):
        if refused(lambda: workflow.signal(client, "a/1", "photo", "x" * 60_000)):
            break
    root = c.client()
    root.trim(root.tail() + 1)
    errors = [refused(lambda: workflow.cancel(client, "a/1", "too many photos")) for _ in range(3)]
    is_refunded = until(lambda: "refund" in books.values(), 20)
    verdict(is_refunded, f"three cancels failed with {errors}, and the books have {list(books.values())}")
