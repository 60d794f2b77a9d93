"""An append that never landed fails with `trimmed` only after a delay of 15 s. One follower is stopped while
a shard's last hold ends, so the others free the log of the next trim at once. An append to a tag that was
never held begins just before that trim, and is delayed on its way. The follower starts with a bad block in
the freed part, and becomes the primary if it can. Right: the append lands. --control: no bad block.
"""

import threading
import time

import metalog
from kit.case import CONTROL, given, in_time, until, verdict
from kit.disks import Disks, flip, read
from kit.proxies import Proxy

with Disks() as c:
    c.put("h", "held", b"HELD" + b"x" * 300, hold="true")
    first = c.fill(1)
    released = c.put("h", "end", b"end", release="true", upto=first)
    c.fill(0.5)
    c.put("account", "opened", b"TRIMMED" + b"x" * 300)
    middle = c.fill(2)
    c.fill(2)
    node = next(name for name in c.stores if name != c.primary())
    c.run("trim", "--before", first)  # It makes a checkpoint, so a start doesn't read the block.
    given(until(lambda: all(c.files(name, "held-*") for name in c.stores), 45), "no held files")
    time.sleep(2)
    c.stop(node)
    c.run("trim", "--before", released + 1)
    time.sleep(19)

    proxy, answers = Proxy(c.known["engine0"]["address"], lambda message: b"payment" in message), []

    def pay():
        try:
            client = metalog.Client([proxy.address], timeout=60, silence_limit=60)
            answers.append((True, client.append("account", b"10 euros", id="payment")))
        except metalog.MetalogError as error:
            answers.append((error.code != "trimmed", f"{error!r}, outcome {error.outcome}"))

    began, late = time.time(), threading.Thread(target=pay, daemon=True)
    late.start()
    given(proxy.holding.wait(5), "the append wasn't sent")
    c.run("trim", "--before", middle)
    time.sleep(2.5)
    if not CONTROL:
        path = next(path for path in c.files(node, "segment-*") if b"TRIMMED" in read(path))
        flip(path, read(path).find(b"TRIMMED") + 20)
    c.start(node)
    given(CONTROL or until(lambda: "has a bad block" in c.log(node), 5, 0.05), "the block wasn't found")
    time.sleep(1)
    while (primary := c.primary()) != node and time.time() < began + 10:
        if primary:
            c.stop(primary)
            time.sleep(1)
            c.start(primary)
        time.sleep(0.7)
    proxy.go.set()
    late.join()
    took = time.time() - began
    in_time(took < 15, "the append was too slow")
    verdict(
        answers[0][0],
        f"after {took:.1f} s the append got {answers[0][1]}; the primary was "
        f"{'the restarted replica' if primary == node else 'another'}",
    )
