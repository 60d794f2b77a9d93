"""`member replace` is interrupted with Ctrl-C in its last step. Run again, it must succeed, and leave the
old node stopped and out of the file. The control doesn't interrupt it.
"""

import signal
import subprocess
import time

from kit.case import BIN, CONTROL, given, in_time, scratch, spawn, verdict
from kit.hosts import Local, nodes_of

root = scratch()
c = Local(root + "/c", "--engines", 1, "--shards", 2, "--relays", 1)
words = ["member", "replace", "relay0", "relay1"]
if not CONTROL:
    first = spawn(BIN, *words, "--dir", c.dir, stdout=subprocess.PIPE, text=True)
    while "is a member" not in (line := first.stdout.readline()):
        given(line, "the first run ended early")
    first.stdout.readline()  # "Waiting for the change of members to take effect..."
    time.sleep(0.05)
    first.send_signal(signal.SIGINT)
    in_time(first.wait() != 0, "the first run finished before the interrupt")
    in_time("relay0" in [n["name"] for n in nodes_of(c.file)], "the first run had done all its work")
    time.sleep(1)
status, out = c.run(*words)
left = "relay0" in [n["name"] for n in nodes_of(c.file)]
verdict(
    status == 0 and not left,
    f"replace exited with {status}: {out.splitlines()[-1]}; relay0 is {'still in' if left else 'out of'} "
    f"cluster.toml",
)
