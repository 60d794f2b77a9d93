"""docs/configuration.md: `metalog config` gives "3 sequencers (5 with five or more hosts), spread over the
failure domains", and it warns of a cluster that can't outlive the loss of one. Five hosts stand in three
racks, three of them in the first. Right: appends go on when that rack is lost, or the command has warned or
refused. The control has two, two and one.
"""

import os

from kit.case import CONTROL, given, scratch, verdict
from kit.hosts import Hosts, append
from kit.local import run_metalog

RACKS = [1, 1, 2, 2, 3] if CONTROL else [1, 1, 1, 2, 3]

root = scratch()
lines = [f"127.0.0.{number} domain=rack{rack}" for number, rack in enumerate(RACKS, 2)]
os.mkdir(root + "/trial")
trial = run_metalog("config", "-", cwd=root + "/trial", input="\n".join(lines))
if trial.returncode != 0 or trial.stderr:
    verdict("domain" in trial.stderr, f"the command said: {trial.stderr}")
c = Hosts(root + "/c", lines, "--shards", 6, "--set", "storage.segment=1MiB")
c.start()
given(c.healthy(), "the cluster didn't become healthy")
given(len(append(c.url("engine4"), "before", 30)) == 30, "appends failed")
lost = [name for name, node in c.nodes.items() if node["domain"] == "rack1"]
c.stop(*lost)
acked = append(c.url("engine4"), "after", 30, seconds=25)
sequencers = [name for name, node in c.nodes.items() if node["role"] == "sequencer"]
verdict(
    len(acked) == 30,
    f"rack1 has {len(set(sequencers) & set(lost))} of the {len(sequencers)} sequencers, with no warning, and "
    f"status --check passed. Without that rack, {len(acked)} of 30 appends succeeded",
)
