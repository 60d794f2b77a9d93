"""`[backup]` is added, or gets another place, by restarting one host at a time, as the manual says.

Right: after each host, `status --check` passes again, since the manual's steps wait for that.
With --moves the backup gets another folder. With --control the file stays as it is.
"""

import signal
import sys
import time
from pathlib import Path

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Hosts, append

MOVES = "--moves" in sys.argv
root = scratch()
hosts = [f"127.0.0.{number}" for number in range(1, 5)]
lines = [f"{host} sequencer storage engine" for host in hosts[:3]] + [f"{hosts[3]} storage engine"]
cluster = Hosts(root + "/site", lines, "--shards", 4, "--set=storage.segment=1MiB")
file = Path(cluster.file)
plain = file.read_text()
if MOVES:
    file.write_text(f'{plain}\n[backup]\nurl = "{root}/old"\n')
cluster.start()
given(cluster.healthy(), "the cluster didn't start")
given(len(append(cluster.url(), "tag", 20)) == 20, "the appends failed")

if not CONTROL:
    file.write_text(f'{plain}\n[backup]\nurl = "{root}/new"\n')
for host in hosts:
    if host == hosts[-1] and not MOVES:
        time.sleep(62)  # The hosts in between, in a larger cluster or with a careful operator.
    if not until(lambda: cluster.cli("status", "--check")[0] == 0, 45, 1):
        said = cluster.cli("status", "--check")[1].splitlines()[-1]
        verdict(False, f"the restart never gets to {host}: {said}")
    cluster.stop(*cluster.on(host), number=signal.SIGTERM)
    cluster.start(*cluster.on(host))
    time.sleep(3)
given(cluster.healthy(), "the cluster isn't healthy at the end")
verdict(True, "every host was restarted after a check that passed")
