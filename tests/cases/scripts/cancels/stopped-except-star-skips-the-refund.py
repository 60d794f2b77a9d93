"""A task waits in `except*` when its group fails. The workflow refunds in `except Exception`. Right: it does
so on every Python that the SDK supports. The bug needs an early 3.11, such as Debian 12's /usr/bin/python3.
--control: the task's handler is a plain `except`.
"""

from kit.case import CONTROL, run, verdict
from kit.local import client_of, configured_engine, small_cluster
from metalog import workflow

PROGRAM = """
import asyncio, contextlib, sys, metalog
from metalog import workflow
def decline(key):
    raise workflow.TerminalError("declined")
async def order(context, _):
    is_handling = asyncio.Event()
    async def reserve():
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(context.step("reserve", decline))
        %s:
            is_handling.set()
            await context.wait_for("advice")
    async def check():
        await is_handling.wait()
        await context.step("check", decline)
    await context.step("charge", lambda key: print("charge"))
    try:
        async with asyncio.TaskGroup() as group:
            group.create_task(reserve())
            group.create_task(check())
    except Exception:
        await context.step("refund", lambda key: print("refund"))
with contextlib.suppress(workflow.TerminalError):
    asyncio.run(workflow.run_async(metalog.AsyncClient(sys.argv[1]), "order/1", order))
""" % ("except ExceptionGroup" if CONTROL else "except* workflow.TerminalError")
with small_cluster() as c:
    books = run("/usr/bin/python3", "-c", PROGRAM, configured_engine(c))[1].split()
    state = workflow.show(client_of(c), "order/1").state
    verdict(books == ["charge", "refund"], f"it is {state}, with {books}")
