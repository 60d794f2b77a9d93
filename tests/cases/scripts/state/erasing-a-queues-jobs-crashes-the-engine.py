"""A queue has 1,100 jobs that were put with a delay, and are due by now. Two consumers are taking them, and
haven't acknowledged any yet. An operator erases the jobs, with the tag `NAME/$items` as state.md says. The
erasure must fall between two of the engine's reads, so that is done with one queue after the other, for up to
80 s.

Right: the engine keeps running. `--control` erases another tag.
"""

import random
import threading
import time

import metalog
from kit.case import CONTROL, until, verdict
from kit.secured import SecuredCluster, refused
from metalog import NewJob, Queue

QUEUES_AT_ONCE = 20


def consume(queue, taken, stop):
    while not stop.is_set():
        try:
            taken += queue.take(1)
        except metalog.MetalogError:
            return
        time.sleep(random.random() * 0.003)


def main():
    with SecuredCluster() as c:
        token = c.tenant("acme/")
        root, producer, consumer = c.client(timeout=3), c.client(token), c.client(token, timeout=0.3)
        erasures, end = 0, time.monotonic() + 80
        while time.monotonic() < end:
            names = [f"acme/mail-{erasures + n}" for n in range(QUEUES_AT_ONCE)]
            for queue in (Queue(producer, name) for name in names):
                for first in range(0, 1100, 100):
                    queue.put_many([NewJob(n, id=str(n), delay=1) for n in range(first, first + 100)])
                queue.take(1)
            time.sleep(1)
            for name in names:
                taken, stop = [], threading.Event()
                threads = [
                    threading.Thread(target=consume, args=(Queue(consumer, name), taken, stop)) for _ in "ab"
                ]
                for thread in threads:
                    thread.start()
                until(lambda taken=taken: len(taken) > 3, 1, gap=0.005)
                time.sleep(random.random() * 0.01)
                refused(lambda name=name: root.erase("acme/other" if CONTROL else name + "/$items"))
                erasures += 1
                time.sleep(0.05)
                stop.set()
                for thread in threads:
                    thread.join()
                if not c.engine.alive():
                    return (
                        False,
                        f"at erasure {erasures}, the engine ended with status {c.engine.process.returncode}",
                    )
        return True, f"the engine has outlived {erasures} erasures"


verdict(*main())
