"""The stories' workflows. story_workflows.js has the same, but for those that need Python."""

from metalog import workflow
from programs import resolved


async def echo(desk, value):
    return value


async def parent(desk, child):
    return await desk.child(child, 0)


async def payment(desk, order):
    return await desk.signal(order["to"], "deposit", order["amount"])


async def account(desk, state):
    """It takes deposits until one is 0, and makes a checkpoint after each `every` of them."""
    while amount := await desk.wait_for("deposit"):
        state["sum"], state["count"] = state.get("sum", 0) + amount, state.get("count", 0) + 1
        if state["count"] % state["every"] == 0:
            return workflow.Checkpoint(state)
    return state.get("sum")


async def answering(desk, senders):
    for _ in range(senders):
        await desk.signal(await desk.wait_for("deposit"), "booked")


async def rounds(desk, plan):
    """In each round it waits for some events. A large step first makes it copy its untaken signals."""
    await desk.step("filler", lambda _: resolved("x" * 5000))
    values = [await desk.wait_for(event) for event in plan[0]]
    return workflow.Checkpoint(plan[1:]) if plan[1:] else values


async def twice_round(desk, round):
    return workflow.Checkpoint(round + 1) if round < 2 else round
