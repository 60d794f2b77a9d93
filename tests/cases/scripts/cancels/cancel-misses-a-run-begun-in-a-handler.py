"""A program runs a workflow of two steps itself, from an `except` or a `finally` block of its own, as a
retry does. The workflow has no such block, and is cancelled during its first step. It must not charge.
--control: the program runs it after those blocks.
"""

import asyncio
from contextlib import suppress

import metalog
from kit.case import CONTROL, finish, given
from kit.local import Cluster
from metalog import workflow


async def effects_of(client, id, caller):
    effects = []

    async def ship(_):
        given(await workflow.cancel_async(client, id), "the cancel was refused")
        await asyncio.sleep(1)
        effects.append("ship")

    async def order(context, _):
        await context.step("ship", ship)
        await context.step("charge", lambda _: effects.append("charge"), cancellable=True)

    with suppress(workflow.Cancelled):
        await caller(lambda: workflow.run_async(client, id, order))
    return effects


async def in_except(run):
    try:
        raise ConnectionError
    except ConnectionError:
        if not CONTROL:
            return await run()
    await run()


async def in_finally(run):
    try:
        await asyncio.sleep(0)
    finally:
        if not CONTROL:
            await run()
    if CONTROL:
        await run()


async def main(addresses):
    findings = []
    async with metalog.AsyncClient(addresses) as client:
        for caller in (in_except, in_finally):
            effects = await effects_of(client, f"order/{caller.__name__}", caller)
            findings.append((caller.__name__, effects == ["ship"], f"the steps were {effects}"))
    return findings


with Cluster(cores=2, engines=1, shards=4) as cluster:
    finish(asyncio.run(main([node["address"] for node in cluster.nodes("engine")])))
