"""On three hosts, a person's tag is erased after a backup. The sequencers' folders then go back to copies
from before the erasure, and the backup is restored host by host, beside storage folders that know better.
docs/backups.md: "The command tells you if it may have missed some" erasures, as "with damaged or old
folders". Right: the data stays erased, or fewer hosts claim the whole list than the command asks for.
--control: one command restores the same folders of all three hosts.
"""

import re
import shutil
import signal
import time

import metalog
from kit.case import BIN, CONTROL, given, must_run, scratch, verdict
from kit.hosts import Hosts

root, hosts = scratch(), ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
c = Hosts(root + "/c", hosts, "--shards", 2, "--set", "storage.segment=4MiB")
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
client.append("filler", "")
time.sleep(3)  # The storage nodes save their anchors.
c.stop(number=signal.SIGTERM)
for name in sequencers:
    shutil.rmtree(c.nodes[name]["dir"])
    shutil.copytree(f"{root}/{name}", c.nodes[name]["dir"])

turns = [c.on(*hosts, data=True)] if CONTROL else [c.on(host, data=True) for host in hosts]
said = [c.restore(root + "/backup", *names, join=n > 0) for n, names in enumerate(turns)]
counts = [re.search(r"folders of (\d+) of the sequencers, and (\d+) here", it) for it in said]
warned = all(counts) and sum(int(it[2]) for it in counts) < int(counts[0][1])
data = start().by_seq(seq).data
verdict(warned or not data, f"the record has {data}, and the restore said {[it and it[0] for it in counts]}")
