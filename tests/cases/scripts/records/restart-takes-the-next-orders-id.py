"""Orders have the IDs `CUSTOMER~NUMBER`, which no page forbids. Order 41 fails and is restarted with no
option. Then order 42 comes. Right: it is shipped, unless such an ID or its restart is refused.
--control: the IDs are `CUSTOMER-NUMBER`.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import MetalogError, workflow

SOURCE = """
async def ship(context, order):
    async def book(key):
        if IS_CLOSED:
            raise workflow.TerminalError("the depot is closed")
        await bank(f"book {order}", key, "acme")
    await context.step("book", book)
    return f"shipped {order}"
"""
with World() as w:
    first, second = (f"py/ship/acme{'-' if CONTROL else '~'}{number}" for number in (41, 42))
    w.serve("py", SOURCE.replace("IS_CLOSED", "True"))
    try:
        w.start(first, 41)
        given(until(lambda: w.has_ended(first), 30), w.describe(first))
        w.serve("py", SOURCE.replace("IS_CLOSED", "False"))
        copy = workflow.restart(w.client, first)
    except (MetalogError, ValueError) as error:
        verdict(getattr(error, "code", "invalid") == "invalid", f"refused: {error}")
    workflow.result(w.client, copy, timeout=30)
    started = workflow.start(w.client, second, 42)
    result = workflow.result(w.client, second, timeout=30)
    verdict(
        result == "shipped 42",
        f"the copy is {copy}; order 42's start gave {started}, and its result {result!r}; "
        f"{w.bank.effects('acme')}",
    )
