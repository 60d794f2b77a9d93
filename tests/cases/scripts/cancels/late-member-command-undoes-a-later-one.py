"""A `member drain` is held up on its way, and the operator interrupts it. `member add` of that node then
succeeds by another way. When the drain arrives at last, it must change nothing. --drained lets a second drain
finish before the add. In the control, the first never arrives.
"""

import sys
import time

from kit.case import BIN, CONTROL, given, spawn, verdict
from kit.network import Net
from kit.proxies import Proxy

with Net(storage=4, shards=4) as c:
    way = Proxy(c.address("engine0"), lambda message: b"storage3" in message)
    late = spawn(BIN, "member", "drain", "storage3", "--endpoint", way.address, "--timeout", 60)
    given(way.holding.wait(10), "the drain wasn't sent")
    late.kill()
    for words in ["drain"] * ("--drained" in sys.argv) + ["add"]:
        done = c.cli("member", words, "storage3")
        given(done.returncode == 0, f"member {words}: {done.stderr}")
    time.sleep(0.5)
    if not CONTROL:
        way.go.set()
    time.sleep(2)
    node = next(n for n in c.status()["nodes"] if n["name"] == "storage3")
    verdict(not node["draining"], f"storage3 is {'draining' if node['draining'] else 'not draining'}")
