"""On one storage node, every sync of the file to which the anchor is written fails. Its other files work.
Then a tag is erased. Right: `erase --wait` ends, or else the node's log, its `/healthz` or `status --check`
shows that something is wrong. The control's syncs work.
"""

import signal

from kit.case import CONTROL, given, scratch, until, verdict
from kit.nodes import command, nodes_from_up
from kit.strace import tampering

c = nodes_from_up(scratch() + "/c", "--engines", 1, "--shards", 1)
sick = "storage2"
for i in range(20):
    c.put("t", f"r{i}", b"PERSONAL DATA")
c.stop(sick, how=signal.SIGTERM)
said_before = len(c.log(sick))
c.start(
    sick, under=() if CONTROL else tampering("fdatasync", "error=EIO", f"{c.dir}/{sick}/loop-0/anchor.new")
)
given(until(lambda: c.engine(sick).get("/healthz")[0]), "the node didn't start")
c.healthy(10)

status, said = command("erase", "t", "--wait", "--endpoint", c.nodes["engine0"]["address"], timeout=40)
if status == 0:
    verdict(not c.nodes_with(b"PERSONAL DATA"), f"it ended; the data is on {c.nodes_with(b'PERSONAL DATA')}")
health, check = c.engine(sick).get("/healthz"), c.cli("status", "--check")
logged = "anchor" in c.log(sick)[said_before:]
verdict(
    logged or health[0] != 200 or check[0] != 0,
    f"erase --wait: {said}; the data is on {c.nodes_with(b'PERSONAL DATA')}; /healthz: {health}; "
    f"status --check "
    f"exits with {check[0]}; the log names the anchor: {logged}",
)
