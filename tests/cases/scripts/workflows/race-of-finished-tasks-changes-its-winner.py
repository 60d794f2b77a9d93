"""docs/workflows.md: with `asyncio.wait`, "every run sees the same winner". A shipment asks three carriers
for a quote while it packs, takes the first quote, books that carrier, waits for the delivery, and pays it.
Right: each shipment pays the carrier that it booked, or stops with an error. --control: it takes the quote
before it packs.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World

SOURCE = """
async def shipping(context, first_of):
    call = lambda what: lambda key: bank(what, key, context.id)
    async def quote(carrier):
        await context.step(f"ask {carrier}", lambda key: 10)
        return carrier
    quotes = [asyncio.create_task(quote(it)) for it in ("dhl", "ups", "dpd")]
    if not CONTROL:
        await context.step("pack", call("pack"))
    carrier = await first_of(quotes)
    if CONTROL:
        await context.step("pack", call("pack"))
    await asyncio.gather(*quotes)
    await context.step("book", call(f"book {carrier}"))
    await context.wait_for("delivered")
    await context.step("pay", call(f"pay {carrier}"))
async def wait(context, _):
    async def first_of(quotes):
        done, _ = await asyncio.wait(quotes, return_when=asyncio.FIRST_COMPLETED)
        return done.pop().result()
    await shipping(context, first_of)
async def as_completed(context, _):
    await shipping(context, lambda quotes: next(iter(asyncio.as_completed(quotes))))
"""
with World() as w:
    w.serve("aio", SOURCE.replace("CONTROL", str(CONTROL)))
    findings = []
    for way in "wait", "as_completed":
        ids = [f"aio/{way}/{number}" for number in range(20)]

        def has_stopped(id):
            return w.has_ended(id) or w.show(id).state == "retrying"

        for id in ids:
            w.start(id)
        for id in ids:
            given(until(lambda id=id: w.is_waiting(id) or has_stopped(id), 30), w.describe(id))
            w.signal(id, "delivered")
        given(until(lambda ids=ids: all(map(has_stopped, ids)), 30), "they didn't end")
        books = [w.bank.effects(id)[1:] for id in ids]
        wrong = [it for it in books if len({effect.split()[1] for effect in it}) > 1]
        findings.append(
            (way, not wrong, f"{len(wrong)} of 20 paid another carrier than they booked: {wrong[:2]}")
        )
    finish(findings)
