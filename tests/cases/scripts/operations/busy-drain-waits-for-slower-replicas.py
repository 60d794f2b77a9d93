"""Two of three storage nodes have quick disks, and the third one's syncs take 20 ms longer. Under a steady
load, a quick node is replaced by one that is like the third. Right: the command ends, since the newcomer has
caught up within seconds and stays healthy. The control has no load.
"""

import time

from kit.case import BIN, CONTROL, given, option, spawn, until, verdict
from kit.domains import Racks
from kit.nodes import go_without_io_uring

go_without_io_uring()
with Racks({}, shards=1, engines=1) as c:

    def slow_down(name):
        delay = ["-e", "trace=pwritev2", "-e", f"inject=pwritev2:delay_enter={option('--ms', 20)}ms"]
        spawn("strace", "-f", "-qq", *delay, "-o", "/dev/null", "-p", c.procs[name].pid)

    c.fill("engine0", 20)
    c.install("storage3")
    slow_down("storage2")
    slow_down("storage3")
    if not CONTROL:
        load = spawn(BIN, "bench", "--endpoint", c.address("engine0"), "--rate", 3000, "--seconds", 100)
        given(until(lambda: c.status()["tail"] > 3000, 20), "the load didn't begin")
    began = time.monotonic()
    command = c.begin_member("replace", "storage0", "storage3")
    until(lambda: command.poll() is not None, 45)
    print(c.cli("status").stdout)
    given(CONTROL or load.poll() is None, "the load ended")
    verdict(
        command.poll() == 0,
        f"after {time.monotonic() - began:.0f} s the replicas are {c.status()['shards'][0]['replicas']}",
    )
