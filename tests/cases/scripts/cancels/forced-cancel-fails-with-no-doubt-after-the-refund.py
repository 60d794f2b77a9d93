"""A failed command had no effect, unless its message says that it may have. `cancel --force` of a parcel
has told the parcel's order. Just then its engine is stopped with SIGTERM, and lingers for another client's
slow append. The order refunds, and the parcel lives on. If the command fails, it must say that it may have
taken effect. --control: the engine isn't stopped.
"""

import contextlib
import os
import socket
import subprocess
import threading
import time

import metalog
from kit.case import BIN, CONTROL, finish, given, until
from kit.proxies import Link
from kit.workflows import World

PYTHON = """
async def parcel(context, _):
    await context.wait_for("scan")
    await context.step("deliver", lambda key: bank("deliver", key, "order"))
async def order(context, _):
    try:
        await context.child("py/parcel/1")
    except workflow.ChildCancelled:
        await context.step("refund", lambda key: bank("refund", key, "order"))
"""
with World() as w:
    w.serve("py", PYTHON)
    w.start("py/order/1")
    w.await_waiting("py/parcel/1", "scan")
    with socket.create_server(("127.0.0.1", 0)) as spare:
        address = f"127.0.0.1:{spare.getsockname()[1]}"
    seeds = [word for node in w.nodes("sequencer") for word in ("--seed", node["address"])]
    engine = subprocess.Popen(
        [os.path.abspath(BIN), "node", *seeds, "--listen", address],
        cwd=w.dir,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    w.processes.append(engine)
    other, link, storage = metalog.Client(address), Link(address), w.nodes("storage")
    other.append("other", b"")

    def append_slowly():
        with contextlib.suppress(metalog.MetalogError):
            other.append("other", b"", timeout=3)

    def stop_the_engine():
        w.pause(*storage)
        threading.Thread(target=append_slowly, daemon=True).start()
        time.sleep(0.1)
        if not CONTROL:
            engine.terminate()
            threading.Thread(target=lambda: (engine.wait(), link.close()), daemon=True).start()
        time.sleep(0.1)
        threading.Timer(1, w.resume).start()

    link.on_request(b"ChildCancelled", lambda: None)
    told = link.on_reply(b"", stop_the_engine)
    done = subprocess.run(
        [BIN, "workflows", "cancel", "py/parcel/1", "--force", "--endpoint", link.address],
        capture_output=True,
        text=True,
    )
    said = (done.stdout + done.stderr).strip()
    given(told.is_set(), f"the order wasn't told: {said}")
    time.sleep(1)
    w.signal("py/parcel/1", "scan")
    given(until(lambda: w.has_ended("py/order/1") and w.has_ended("py/parcel/1"), 30), "they didn't end")
    booked = w.bank.effects("order")
    finish(
        [
            (
                "cli",
                done.returncode == 0 or "may or may not" in said or "refund" not in booked,
                f"it exits with {done.returncode} and says {said!r}, and the bank booked {booked}",
            )
        ]
    )
