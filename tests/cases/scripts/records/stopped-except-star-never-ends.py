"""A task handles its inner group's error in `except*`, and waits there when its own group fails. The workflow
must fail with that group's error. The bug needs an early Python 3.11, such as Debian 12's.
--control: the handler is a plain `except`.
"""

import asyncio

import metalog
from kit.case import CONTROL, verdict
from kit.local import Cluster, client_of, configured_engine
from metalog import workflow


def decline(_):
    raise workflow.TerminalError("declined")


async def reserve(context):
    async with asyncio.TaskGroup() as group:
        group.create_task(context.step("reserve", decline))


async def order(context, _):
    is_handling = asyncio.Event()

    async def ask():
        is_handling.set()
        await context.wait_for("advice")

    async def starred():
        try:
            await reserve(context)
        except* workflow.TerminalError:
            await ask()

    async def plain():
        try:
            await reserve(context)
        except ExceptionGroup:
            await ask()

    async def check():
        await is_handling.wait()
        await context.step("check", decline)

    async with asyncio.TaskGroup() as group:
        group.create_task(plain() if CONTROL else starred())
        group.create_task(check())


with Cluster(cores=2, shards=4) as c:
    client = metalog.AsyncClient(configured_engine(c))
    for _ in range(2):
        try:
            seen = asyncio.run(workflow.run_async(client, "order/1", order))
        except (workflow.TerminalError, BaseExceptionGroup) as error:
            seen = error
    state = workflow.show(client_of(c), "order/1").state
    verdict(state == "failed", f"after two runs it is {state}, and the second gave {seen!r}")
