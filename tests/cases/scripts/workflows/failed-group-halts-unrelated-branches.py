"""No cancel. Three independent branches of one `gather`. One refunds, and the bank is slow. One has a
`TaskGroup` that fails, and catches that. The third, in no group, races a 1 s deadline against a quote that
is held up, and then delivers. It must see the deadline win ("they finish in the order of the log"),
and go on without the refund.
--control: the second branch has no `TaskGroup`.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World

SOURCE = """
def book(context, what):
    return context.step(what, lambda key: bank(what, key, context.id))
def decline(key):
    raise workflow.TerminalError("no room")
async def order(context, control):
    async def refunding():
        try:
            await context.step("carrier 1", decline)
        except workflow.TerminalError:
            await book(context, "refund")
    async def grouped():
        await context.sleep("a moment", 0.3)
        try:
            if control:
                await context.step("carrier 2", decline)
            async with asyncio.TaskGroup() as group:
                group.create_task(context.step("carrier 2", decline))
        except* workflow.TerminalError:
            pass
    async def unrelated():
        quote = asyncio.create_task(context.step("quote", lambda key: bank("quote", key, context.id)))
        deadline = asyncio.create_task(context.sleep("deadline", 1))
        done, _ = await asyncio.wait([quote, deadline], return_when=asyncio.FIRST_COMPLETED)
        await book(context, "deliver")
        return "deadline" if deadline in done else "quote"
    return (await asyncio.gather(refunding(), grouped(), unrelated()))[2]
"""
with World() as w:
    w.serve("aio", SOURCE)
    gate = w.bank.delay("refund", id := "aio/order/1")
    quote = w.bank.delay("quote", id)
    w.start(id, CONTROL)
    gate.await_it("the refund")
    went_on = until(lambda: "deliver" in w.bank.effects(id), 10)
    quote.open()
    gate.open()
    status = until(lambda: w.has_ended(id), 30)
    given(status, "it didn't end")
    finish(
        [
            ("halt", went_on, f"delivered within 10 s: {went_on}"),
            ("race", status.result == "deadline", f"the {status.result} won"),
        ]
    )
