"""A step appends with its key as the request ID, and then fails. Before its retry comes, a trim takes that
record, `retention.ids` passes, and the tag is forgotten. Right: the retry adds no second record. --control:
nothing is trimmed.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

PYTHON = """
async def order(context, _):
    async def book(key):
        seq = (await client.append("ledger", "paid", id=key)).seq
        await bank(f"record {seq}", f"record {seq}", context.id)
        await bank("confirm", key, "mail")
    await context.step("book", book)
"""
ID = "py/order/1"

with World() as w:
    w.serve("py", PYTHON)
    retries = w.allow_one_run(ID)
    w.bank.fail("confirm", "mail", 1000)
    w.start(ID)
    retries.await_it("the first run's end", 30)
    given(len(w.bank.effects(ID)) == 1, f"the first run made {w.bank.effects(ID)}")
    if not CONTROL:
        w.trim(forget=True)
    w.bank.fail("confirm", "mail", 0)
    retries.open()
    given(until(lambda: w.has_ended(ID), 30), w.describe(ID))
    verdict(len(w.bank.effects(ID)) == 1, f"{w.describe(ID)}, and the ledger got {w.bank.effects(ID)}")
