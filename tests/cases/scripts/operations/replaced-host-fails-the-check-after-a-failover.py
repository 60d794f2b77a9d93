"""A dead host's storage node and sequencer are replaced one after the other, and taken out of every file,
as docs/operations.md says. `status --check` passes. Later the new sequencer gets the lead, as in any rolling
restart. Right: the check still passes, so the runbook's `until metalog status --check` ends. --control: the
sequencer is replaced before the storage node.
"""

import re
import signal
from pathlib import Path

from kit.case import BIN, CONTROL, given, must_run, scratch, until, verdict
from kit.hosts import Hosts, append, nodes_of

HOSTS = ["127.0.0.1 sequencer storage engine", "127.0.0.2 sequencer storage", "127.0.0.3 sequencer storage"]
c = Hosts(scratch() + "/c", HOSTS, "--shards", 4, "--set", "storage.segment=4MiB")
c.start()
given(c.healthy(60), "it didn't start")
given(len(append(c.url(), "r", 20)) == 20, "appends failed")
c.stop("sequencer2", "storage2")
new_host = b"127.0.0.4 sequencer storage\n"
must_run(BIN, "config", "-", "--add", "--data-dir", c.dir + "/data", cwd=c.dir, input=new_host)
c.nodes = {node["name"]: node for node in nodes_of(c.file)}
c.start("sequencer3", "storage3")
for role in ["sequencer", "storage"] if CONTROL else ["storage", "sequencer"]:
    status, said = c.cli("member", "replace", role + "2", role + "3", "--config", c.file)
    given(status == 0, said)
file = Path(c.file)
file.write_text("[[node]]".join(it for it in file.read_text().split("[[node]]") if "127.0.0.3" not in it))
given(c.healthy(60), "it isn't healthy after the replacement")


def leader():
    found = re.search(r"(sequencer\d) +leader", c.cli("status")[1])
    return found and found[1]


for _ in range(20):
    if (name := until(leader, 60)) == "sequencer3":
        break
    given(c.healthy(60), "it isn't healthy under an old sequencer")
    c.stop(name, number=signal.SIGKILL)
    until(lambda: leader() not in (None, name), 60)
    c.start(name)
given(leader() == "sequencer3", "the new sequencer never led")
verdict(c.healthy(30), c.cli("status", "--check")[1].splitlines()[0])
