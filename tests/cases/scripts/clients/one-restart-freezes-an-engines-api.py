"""A tenant's workflow has an input of 700 KB, a list of parcels, and takes one step for each of 5,000.
Its last step fails, and the tenant asks once for a restart. The history is too long to copy. Right: the
restart is refused (or made), and meanwhile another tenant keeps its lock, and the engines answer /healthz.
With --control the input is only the number of parcels.
"""

import contextlib
import threading
import time

import metalog
from kit.case import CONTROL, given, option, verdict
from kit.secured import SecuredCluster, refused
from metalog import workflow

STEPS = option("--steps", 5000)


def refuse(key):
    raise workflow.TerminalError("the carrier refuses the manifest")


def ship(context, order):
    for number in range(order["count"]):
        context.step(f"label-{number}", lambda key: "printed")
    context.step("manifest", refuse)


with SecuredCluster(engines=2) as c:
    acme, other = c.client(c.tenant("acme/")), c.client(c.tenant("other/"))
    parcels = [] if CONTROL else [f"parcel {i} to " + "x" * 120 for i in range(5000)]
    with contextlib.suppress(workflow.TerminalError):
        workflow.run(acme, "acme/import", ship, {"count": STEPS, "parcels": parcels})
    given(workflow.show(acme, "acme/import").state == "failed", "the workflow didn't fail")

    lock = metalog.Lock(other, "other/press", lease=5)
    fence = lock.acquire()
    longest, done = [0, 0], threading.Event()

    def watch(number):
        while not done.wait(0.1):
            began = time.monotonic()
            c.engines[number].http().call("GET", "/healthz")
            longest[number] = max(longest[number], round(time.monotonic() - began, 1))

    failures = []

    def renew():
        while not done.wait(0.5):
            failures.append(refused(lambda: lock.renew(fence)))

    threads = [threading.Thread(target=watch, args=[n]) for n in (0, 1)] + [threading.Thread(target=renew)]
    for thread in threads:
        thread.start()
    answer = refused(lambda: workflow.restart(acme, "acme/import"))
    time.sleep(3)
    done.set()
    for thread in threads:
        thread.join()
    failures = sorted(set(failures) - {None})
    verdict(
        max(longest) < 3,
        f"the restart got {answer}; the engines' /healthz took up to {longest} s; the other tenant's "
        f"renewals of its lock failed with {failures or 'nothing'}",
    )
