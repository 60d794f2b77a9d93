"""A blocking workflow charges four parcels with a thread pool. The manual doesn't say that the context is for
one thread. Right: that is refused with an error that names threads, or else each workflow completes, with
each parcel charged once. --control: it uses no threads.
"""

from collections import Counter

from kit.case import CONTROL, until, verdict
from kit.workflows import World

SOURCE = """
from concurrent.futures import ThreadPoolExecutor
async def ship(context, _):
    charge = lambda n: context.step(f"charge {n}", lambda key: bank(f"charge {n}", key, context.id))
    with ThreadPoolExecutor(4) as pool:
        return list((map if %d else pool.map)(charge, range(4)))
"""
with World() as w:
    w.serve("py", SOURCE % CONTROL)
    ids = [f"py/ship/{number}" for number in range(40)]
    for id in ids:
        w.start(id)

    def is_right(id):
        return "thread" in w.describe(id) or (w.has_ended(id) and len(w.bank.effects(id)) == 4)

    until(lambda: all(map(is_right, ids)), 40, 1)
    wrong = [id for id in ids if not is_right(id)]
    states = dict(Counter(w.show(id).state for id in wrong))
    verdict(not wrong, f"{len(wrong)} of 40 are stuck: {states} {[w.describe(id) for id in wrong[:1]]}")
