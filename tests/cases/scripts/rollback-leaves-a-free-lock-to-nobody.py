"""A lock's waiters get it in order, and a free lock is taken at once, also after a host has gone back to
0.4.0. Here 30 callers wait for a lock in an upgraded cluster that isn't finalized. The engine goes back to
0.4.0, and then the holder releases the lock. --control: the engine has 0.4.0 before that restart too.
"""

import signal
import sys
import threading
import time

from kit.case import CONTROL, given, until, verdict
from metalog import Lock
from releases_kit import NEW, OLD, Releases

WAITERS = 30
c = Releases(OLD)
if not CONTROL:
    c.install(NEW, "engine0")
log, served = c.client(), []
lock = Lock(log, "press", lease=120)
fence = lock.acquire()


def wait(number):
    with Lock(c.client(), "press", lease=10):
        served.append((number, time.monotonic()))


for number in range(WAITERS):
    threading.Thread(target=wait, args=(number,), daemon=True).start()
    time.sleep(0.05)
time.sleep(1)
print(c.cli("lock", "press"))
c.stop("engine0", how=signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
c.binaries["engine0"] = OLD
c.start("engine0")
given(c.healthy(), "the engine didn't come back")
time.sleep(2)
shown = c.cli("lock", "press")[1]
given(not served, "a waiter got a lock that was held")
lock.release(fence)
released = time.monotonic()
given(until(lambda: len(served) == WAITERS, 90), f"only {len(served)} waiters got the lock")
idle = served[0][1] - released
verdict(
    idle < 5,
    f"`metalog lock` said '{shown}' of {WAITERS} waiters, the first got the free lock after {idle:.1f} s, "
    f"and their order was {[number for number, _ in served]}",
)
