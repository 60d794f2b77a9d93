"""Failing workflows don't delay healthy ones. The function takes 8 calls at once, with a timeout of 2 s. 48
shipments hang in a step, since their carrier is down, and each has failed at least once. They go on getting
a scan each second. A healthy workflow must finish within one timeout. --control: the failing shipments get
no scans.
"""

import threading
import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World

TS = """
async function stuck(context) {
  await context.step("book", () => new Promise(() => {}));
}
async function healthy(context) {
  return "shipped";
}
"""
with World(set=["dispatcher.timeout=2s", "dispatcher.concurrency=8"]) as w:
    w.serve("ts", TS)
    stuck, done = [f"ts/stuck/{n}" for n in range(48)], threading.Event()
    for id in stuck:
        w.start(id)
    given(until(lambda: all(w.show(id).state == "retrying" for id in stuck), 60), "they didn't all fail")

    def scan():
        while not CONTROL and not done.wait(1):
            for id in stuck:
                w.signal(id, "scan")

    (scanner := threading.Thread(target=scan, daemon=True)).start()
    time.sleep(3)
    seconds = []
    for n in range(3):
        began = time.monotonic()
        w.start(f"ts/healthy/{n}")
        until(lambda n=n: w.has_ended(f"ts/healthy/{n}"), 20)
        seconds.append(round(time.monotonic() - began, 1))
    done.set()
    scanner.join()
    finish([("dispatcher", max(seconds) < 2, f"three healthy workflows took {seconds} s")])
