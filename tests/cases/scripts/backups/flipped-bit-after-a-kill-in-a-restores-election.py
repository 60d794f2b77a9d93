"""A cluster is restored. One sequencer of three syncs the first election's entries, and is killed while its
next write waits for a slow disk. The others go on and take appends. One bit flips in that sequencer's newer
file. Right: it starts and catches up, and the cluster starts after a kill of all nodes, since it keeps
working with flipped bits on a minority of the sequencers (docs/promises.md). The control flips no bit.
"""

import shutil
from pathlib import Path

from kit.case import BIN, CONTROL, given, must_run, needs, scratch, spawn, until, verdict
from kit.disks import flip
from kit.hosts import Hosts, append, ids
from kit.nodes import go_without_io_uring

go_without_io_uring()
needs(shutil.which("strace"), "strace")
root = scratch()
c = Hosts(root + "/c", ["127.0.0.1", "127.0.0.2", "127.0.0.3"], "--shards", 4)
c.start()
given(c.healthy() and len(acked := append(c.url(), "saved", 50)) == 50, "appends failed")
must_run(BIN, "backup", root + "/backup", "--config", c.file, "--insecure")
c.stop()
c.restore(root + "/backup")

# The restore wrote metalog-0. The election goes to metalog-1, and the checkpoint after it to metalog-0.
folder, trace = Path(c.dir, "data/sequencer2/loop-0"), Path(root, "trace")
c.start("sequencer2")
pid = c.processes["sequencer2"].pid
given(
    until(lambda: (folder / "metalog-1").exists() and (folder / "metalog-1").stat().st_size, 60),
    "the sequencer didn't start",
)
delay = ["-e", "trace=pwritev2", "-e", "inject=pwritev2:delay_enter=1000s", "-P", folder / "metalog-0"]
tracer = spawn("strace", "-f", "-qq", *delay, "-o", trace, "-p", pid)
tasks = list(Path(f"/proc/{pid}/task").glob("*/status"))
given(until(lambda: all("TracerPid:\t0" not in task.read_text() for task in tasks), 60), "no strace")
c.start(*(name for name in c.nodes if name != "sequencer2"))
given(len(acked := acked + append(c.url(), "later", 50, seconds=60)) == 100, "appends failed")
c.send(9, "sequencer2")
tracer.kill()
c.processes["sequencer2"].wait()

if not CONTROL:
    flip(folder / "metalog-1", 100)
log = Path(c.dir, "sequencer2.log")
seen = len(log.read_text())
c.start("sequencer2")
until(lambda: c.halted() or "admitted as a voter" in log.read_text()[seen:], 25)
halted = c.halted()
c.stop()
c.start()
verdict(
    c.healthy() and ids(c.url()) == acked and not halted,
    f"these halted: {halted}, and after a restart status says: {c.cli('status', '--timeout', 2)[1][:300]}",
)
