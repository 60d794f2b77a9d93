"""docs/backups.md: a backup restores "on the same hosts". A cluster grows from three hosts to six. Two large
tags then lie on different hosts, and each takes 60% of `storage.capacity`. The cluster is healthy, and is
backed up. All its data is lost. Right: the backup restores onto the same hosts with the same file, and gives
both tags. In the control the cluster has had its six hosts from the start.
"""

import os
import shutil
import signal

import metalog
from kit.case import BIN, CONTROL, MIB, given, must_run, run, scratch, verdict
from kit.hosts import Hosts, nodes_of

CAPACITY_MIB, TAG_MIB, RECORD_BYTES = 100, 60, MIB // 8
HOSTS = [f"127.0.0.{n}" for n in range(2, 8)]
SETTINGS = ["--set", "storage.segment=2MiB", "--set", f"storage.capacity={CAPACITY_MIB}MiB"]

c = Hosts(scratch() + "/c", HOSTS if CONTROL else HOSTS[:3], "--shards", 4, *SETTINGS)
c.start()
given(c.healthy(), "the cluster didn't become healthy")
if not CONTROL:
    lines = "\n".join(HOSTS[3:]).encode()
    must_run(BIN, "config", "-", "--add", "--data-dir", c.dir + "/data", cwd=c.dir, input=lines)
    c.nodes = {node["name"]: node for node in nodes_of(c.file)}
    c.start(*c.on(*HOSTS[3:]))
    status, said = c.cli("member", "add", "--config", c.file, "--host", *HOSTS[3:])
    given(status == 0 and c.healthy(), f"the hosts weren't added: {said}")

client = metalog.Client([c.nodes["engine0"]["address"]], timeout=30)
tags = {}
for number in range(100):
    before = [shard["records"] for shard in c.status()["shards"]]
    client.append(f"photos/{number}", b"first")
    grown = [shard["id"] for shard in c.status()["shards"] if shard["records"] > before[shard["id"]]]
    if len(grown) == 1:
        tags.setdefault(grown[0], f"photos/{number}")
    if len(tags) == 4:
        break
homes = [set(shard["replicas"]) for shard in c.status()["shards"]]
print("the shards are on", [sorted(nodes) for nodes in homes])
# A new cluster of this shape has the even shards on three hosts, and the odd ones on the other three.
pairs = [(0, 1)] if CONTROL else [(0, 2), (1, 3)]
apart = next((pair for pair in pairs if not homes[pair[0]] & homes[pair[1]]), None)
given(apart and len(tags) == 4, "no two such shards lie on different hosts")
count = TAG_MIB * MIB // RECORD_BYTES
for shard in apart:
    for _ in range(count):
        client.append(tags[shard], os.urandom(RECORD_BYTES))
client.close()
given(c.healthy(), "the cluster isn't healthy with its data")

backup = scratch()
must_run(BIN, "backup", backup, "--config", c.file, "--rate", "1GiB")
print(must_run(BIN, "restore", backup, "--check"))
c.stop(number=signal.SIGINT)
shutil.rmtree(c.dir + "/data")
status, said = run(BIN, "restore", backup, "--config", c.file)
given(status is not None, "the restore didn't end")
if status != 0:
    verdict(False, f"a healthy cluster's backup can't be restored on its own emptied hosts: {said}")
c.start()
given(c.healthy(), "the restored cluster didn't become healthy")
client = metalog.Client([c.nodes["engine0"]["address"]], timeout=30)
found = [sum(1 for _ in client.records(tags[shard])) for shard in apart]
verdict(found == [count + 1] * 2, f"the restored tags have {found} records, of {count + 1} each")
