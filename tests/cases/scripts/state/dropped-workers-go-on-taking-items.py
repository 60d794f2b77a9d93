"""Two workers ship parcels from a queue with one carrier. Their pool is cancelled while each is in a plain
step, and the workflow ships what is left in the queue with another carrier. Right: each is shipped once.

In the control the queue is empty until those plain steps have ended. --safe: those steps are droppable.
"""

from kit.case import CONTROL, SAFE, given, until, verdict
from kit.workflows import World

SOURCE = """
async def ship(context, fills_late):
    call = lambda what: lambda key: bank(what, key, context.id)
    queue = asyncio.Queue()
    for n in range(2 if fills_late else 6):
        queue.put_nowait(n)
    async def worker():
        while True:
            n = await queue.get()
            await context.step(f"dhl {n}", call(f"ship {n}"), cancellable=True)
            await context.step(f"mail {n}", call(f"mail {n}")%s)
    async def workers():
        await asyncio.gather(worker(), worker())
    pool = asyncio.create_task(workers())
    await context.wait_for("strike")
    pool.cancel()
    await asyncio.wait([pool])
    for n in range(2, 6) if fills_late else ():
        queue.put_nowait(n)
    while not queue.empty():
        n = queue.get_nowait()
        await context.step(f"ups {n}", call(f"ship {n}"))
""" % (", droppable=True" * SAFE)

with World() as w:
    w.serve("aio", SOURCE)
    id = "aio/ship/1"
    mails = [w.bank.delay(f"mail {n}", id) for n in range(2)]
    w.start(id, CONTROL)
    given(all(it.reached.wait(30) for it in mails), "the workers didn't get to their plain steps")
    w.signal(id, "strike")
    for mail in mails:
        mail.opened.set()
    given(until(lambda: w.has_ended(id), 30), w.describe(id))
    shipped = sorted(int(it[5:]) for it in w.bank.effects(id) if it.startswith("ship"))
    verdict(shipped == list(range(6)), f"it has {w.describe(id)}, and of 6 parcels has shipped {shipped}")
