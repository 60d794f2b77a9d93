"""A cluster is restored, and one sequencer of three starts with an empty folder, over a slow network. The
cluster takes appends. All nodes are killed, and one bit flips in the second write of that sequencer's newer
file. Right: the cluster starts and has every record, since it keeps working with flipped bits on a minority
of the sequencers (docs/promises.md). In the control that sequencer keeps its restored folder. With --alone,
only that sequencer is killed, and it must catch up.
"""

import shutil
import sys
from pathlib import Path

from kit.case import BIN, CONTROL, given, must_run, scratch, sh, until, verdict
from kit.disks import flip
from kit.hosts import Hosts, append, ids

BLOCK = 4096


def generation(path):
    """It follows the checksum, the magic, the version and the cluster's ID."""
    return int.from_bytes(path.read_bytes()[24:32], "little")


def admissions():
    return Path(c.dir, "sequencer1.log").read_text().count("admitted as a voter")


root = scratch()
hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
c = Hosts(root + "/c", hosts, "--shards", 4, "--set", "cluster.local_transport=tcp")
c.start()
given(c.healthy() and len(acked := append(c.url(), "saved", 50)) == 50, "appends failed")
must_run(BIN, "backup", root + "/backup", "--config", c.file, "--insecure")
c.stop()
c.restore(root + "/backup")
folder = Path(c.dir, "data/sequencer1")
if not CONTROL:
    shutil.rmtree(folder)

# So the leader's snapshot arrives before the entries that follow it.
sh("ip link set lo mtu 128 && tc qdisc add dev lo root tbf rate 1mbit burst 148 limit 1mb")
sequencers, before = [name for name in c.nodes if name.startswith("sequencer")], admissions()
c.start(*sequencers)
given(until(lambda: admissions() > before, 60), "no election")
sh("tc qdisc del dev lo root && ip link set lo mtu 65536")
c.start(*(name for name in c.nodes if name not in sequencers))
given(c.healthy() and len(acked := acked + append(c.url(), "later", 50)) == 100, "appends failed")

victims = ["sequencer1"] if "--alone" in sys.argv else []
c.stop(*victims)
flip(max(folder.glob("loop-0/metalog-?"), key=generation), BLOCK + 20)
before = admissions()
c.start(*victims)
well = until(lambda: admissions() > before or c.halted(), 25) and not c.halted() and c.healthy()
verdict(
    well and ids(c.url()) == acked,
    f"these halted: {c.halted()}, and status says: {c.cli('status', '--timeout', 2)[1][:300]}",
)
