"""docs/state.md: "You may change a reducer at any time", and `version=` is for a state that gets a new shape.
A deploy teaches the manual's reducer of stock one more operation, `{"returned": N}`, and the state stays a
number. Only new code sends that. For a moment the old process still serves the same key. Right: each return
that is answered with True has counted. --control: the old process has stopped.
"""

import sys
import threading
import time

from kit.case import CONTROL, given, spawn, verdict
from kit.local import Cluster, client_of
from metalog import MetalogError, State

OLD = """
import sys, threading, metalog
def reducer(count, op):
    after = count + op.get("add", 0) - op.get("take", 0)
    return (after, True) if after >= 0 else (count, False)
stock = metalog.State(metalog.Client(sys.argv[1]), "stock/", reducer, initial=0)
def serve():
    while True:
        stock.apply("leeds", {"take": 0})
for _ in range(4):
    threading.Thread(target=serve).start()
"""


def reducer(count, op):
    after = count + op.get("add", 0) + op.get("returned", 0) - op.get("take", 0)
    return (after, True) if after >= 0 else (count, False)


with Cluster(shards=2, engines=1, cores=2) as c, client_of(c) as log:
    stock, confirmed = State(log, "stock/", reducer, initial=0), []
    old = spawn(sys.executable, "-c", OLD, c.nodes("engine")[0]["address"])
    time.sleep(1.5)
    given(old.poll() is None, "the old process has died")
    if CONTROL:
        old.kill()
        old.wait()

    def take_returns(clerk):
        for number in range(50):
            try:
                confirmed.append(stock.apply("leeds", {"returned": 1}, id=f"return-{clerk}-{number}"))
            except MetalogError as error:
                given(error.outcome == "not_applied", f"an outcome is unknown: {error}")

    clerks = [threading.Thread(target=take_returns, args=[n]) for n in range(4)]
    for clerk in clerks:
        clerk.start()
    for clerk in clerks:
        clerk.join()
    old.kill()
    count = stock.get("leeds")
    verdict(
        count == confirmed.count(True),
        f"{confirmed.count(True)} returns were confirmed, and the stock is {count}",
    )
