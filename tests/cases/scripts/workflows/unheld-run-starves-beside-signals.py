"""A workflow of 50 steps is run with `hold=False`, while three senders signal it one signal after another.
Right: it ends, as it did in the previous release.
--control: it is held.
"""

import os
import sys
import threading
import time

from kit.case import CONTROL, PYTHON_SDK, run, verdict
from kit.workflows import World

RUN = """
import sys, time, metalog
from metalog import workflow
def meter(context, _):
    context.wait_for("reading")
    for n in range(50):
        context.step(f"bill {n}", lambda key: time.sleep(0.02))
workflow.run(metalog.Client(sys.argv[1]), "meter/1", meter, None, hold=sys.argv[2] == "True")
"""
sdk = PYTHON_SDK
with World() as w:
    done = threading.Event()

    def send():
        while not done.is_set():
            if w.show("meter/1"):
                break
            time.sleep(0.05)
        while not done.is_set() and w.signal("meter/1", "reading", 1):
            pass

    senders = [threading.Thread(target=send) for _ in range(3)]
    for sender in senders:
        sender.start()
    began = time.monotonic()
    env = os.environ | {"PYTHONPATH": sdk}
    status, out = run(sys.executable, "-B", "-c", RUN, w.addresses[0], CONTROL, timeout=20, env=env)
    took = time.monotonic() - began
    done.set()
    for sender in senders:
        sender.join()
    ids = w.ids("meter/1")
    steps = sum(it.startswith("step/") for it in ids)
    verdict(
        status == 0,
        f"{steps} of 50 steps in {took:.1f} s, among {len(ids)} records {out[-200:]}",
    )
