"""A commit is safe through any engine, and a call outlives an engine's restart. Here one engine has this
release and the other 0.4.0. This release's SDK runs `apply` and `transact`, and the new engine is stopped
while their functions run. --control: both engines have this release.
"""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from kit.case import CONTROL, finish, given, must_run, run, scratch
from kit.nodes import Nodes
from metalog import Client, MetalogError, State
from releases_kit import NEW, OLD, Releases


class TwoEngines(Releases):
    def __init__(self):
        folder = scratch()
        try:
            must_run(OLD, "up", "--dir", folder, "--shards", 1, "--set", "storage.segment=1MiB")
        finally:
            run(OLD, "down", "--dir", folder)
        Nodes.__init__(self, folder + "/cluster.toml")
        self.binaries = dict.fromkeys(self.nodes, OLD)
        self.start()
        given(self.healthy(), "the cluster didn't start")


c = TwoEngines()
c.install(NEW, *(c.named("engine") if CONTROL else ["engine0"]))
running, stopped = threading.Semaphore(0), threading.Event()


def slowly(result):
    running.release()
    stopped.wait()
    return result


def attempt(label, call):
    log = Client([c.nodes[name]["address"] for name in c.named("engine")], timeout=30)
    try:
        return label, True, call(State(log, "stock/", lambda n, op: slowly((n + op, "done")), initial=0))
    except MetalogError as error:
        return label, False, f"{error}, with retry={error.retry}"


calls = {
    "apply": lambda stock: stock.apply("leeds", 1),
    "transact": lambda stock: stock.transact(["a", "b"], lambda _: slowly(([1, -1], "done"))),
}
with ThreadPoolExecutor() as pool:
    futures = [pool.submit(attempt, *it) for it in calls.items()]
    have_begun = all(running.acquire(timeout=20) for _ in calls)
    c.stop("engine0", how=signal.SIGTERM)
    stopped.set()
given(have_begun, "the calls got no turn")
finish([it.result() for it in futures])
