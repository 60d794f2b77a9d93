"""A TaskGroup's body fails while one of its tasks compensates. That must finish, also if other code has
wrapped `TaskGroup.create_task` or the loop's `create_task`, or a second copy of the SDK has run on the loop.
A wrapper that makes tasks of its own must fail the run. --control: none of these.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World

SOURCE = """
import functools, importlib.util
async def nothing(context, _):
    pass
async def meddle(mode):
    loop = asyncio.get_running_loop()
    if mode == "group":
        old = asyncio.TaskGroup.create_task
        asyncio.TaskGroup.create_task = functools.wraps(old)(lambda *words, **more: old(*words, **more))
    if mode == "loop":
        old = loop.create_task
        loop.create_task = lambda *words, **more: old(*words, **more)
    if mode == "replaced":
        loop.create_task = asyncio.Task
    if mode == "copy":
        spec = importlib.util.spec_from_file_location("vendored", metalog.__file__)
        copy = sys.modules["vendored"] = importlib.util.module_from_spec(spec)
        spec.loader.exec_module(copy)
        await importlib.import_module("vendored.workflow").run_async(copy.AsyncClient(), "other", nothing)
def decline(key):
    raise workflow.TerminalError("declined")
async def order(context, mode):
    await context.step("meddle", lambda key: meddle(mode))
    is_compensating = asyncio.Event()
    async def parcel():
        try:
            await context.step("charge", decline)
        except workflow.TerminalError:
            is_compensating.set()
            for what in "recall", "refund":
                await context.step(what, lambda key: bank(what, key, context.id), cancellable=False)
    async with asyncio.TaskGroup() as group:
        group.create_task(parcel())
        await is_compensating.wait()
        raise workflow.TerminalError("too late")
"""
with World() as w:
    findings = []
    for mode in ["plain"] if CONTROL else ["group", "loop", "copy", "replaced"]:
        w.serve("aio", SOURCE)
        w.start(id := f"aio/order/{mode}", mode)
        until(lambda id=id: w.show(id).state != "running", 60)
        booked = w.bank.effects(id)
        is_right = (
            "nothing may stop" in w.describe(id) if mode == "replaced" else booked == ["recall", "refund"]
        )
        findings.append((mode, is_right, f"it is {w.describe(id)}, and the bank booked {booked}"))
    finish(findings)
