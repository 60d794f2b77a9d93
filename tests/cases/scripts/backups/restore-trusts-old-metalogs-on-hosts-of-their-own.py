"""The sequencers have hosts of their own, as docs/sizing.md advises for a large cluster. A person's tag is
erased after a backup. The sequencers' folders then go back to copies from before the erasure, and the backup
is restored host by host. Right: the data stays erased.
--control: one command restores the same folders of all hosts.
"""

import shutil
import signal

import metalog
from kit.case import BIN, CONTROL, given, must_run, scratch, verdict
from kit.hosts import Hosts

root, hosts = scratch(), [f"127.0.0.{n}" for n in range(1, 7)]
lines = [host + (" sequencer" if n < 3 else " storage engine") for n, host in enumerate(hosts)]
c = Hosts(root + "/c", lines, "--shards", 2, "--set", "storage.segment=4MiB")
sequencers = [name for name, node in c.nodes.items() if node["role"] == "sequencer"]


def start():
    c.start()
    given(c.healthy(60), "the cluster didn't start")
    return metalog.Client(c.nodes["engine0"]["address"], timeout=30)


seq = start().append("person/7", "1 Park Row").seq
must_run(BIN, "backup", root + "/backup", "--config", c.file)
c.stop(number=signal.SIGTERM)
for name in sequencers:
    shutil.copytree(c.nodes[name]["dir"], f"{root}/{name}")

client = start()
client.erase("person/7", wait=True)
c.stop(number=signal.SIGTERM)
for name in sequencers:
    shutil.rmtree(c.nodes[name]["dir"])
    shutil.copytree(f"{root}/{name}", c.nodes[name]["dir"])

turns = [c.on(*hosts, data=True)] if CONTROL else [c.on(host, data=True) for host in hosts]
for n, names in enumerate(turns):
    c.restore(root + "/backup", *names, join=n > 0)
data = start().by_seq(seq).data
verdict(not data, f"the record has {data}")
