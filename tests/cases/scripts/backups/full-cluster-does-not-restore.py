"""A cluster's disks are full, and it is backed up. It is then lost, and restored onto empty disks of the same
size. The restore must succeed, and the cluster must serve its records, and take appends after a trim. That
is tried with small file systems and with storage.capacity. The control fills a third of the room.
"""

import os

import metalog
from kit.case import BIN, CONTROL, MIB, finish, given, later, must_run, run, scratch, until
from kit.hosts import Hosts, append
from kit.local import Engine

ROOM_MIB = 48


def attempt(label, record_bytes, by_setting):
    root = scratch()
    settings = ["--set", f"storage.capacity={ROOM_MIB}MiB"] if by_setting else []
    c = Hosts(root + "/c", [f"127.0.0.{i}" for i in (1, 2, 3)], "--shards", 4, *settings)
    for disk in [] if by_setting else [n["dir"] for n in c.nodes.values() if n["role"] == "storage"]:
        os.makedirs(disk)
        must_run("mount", "-t", "tmpfs", "-o", f"size={ROOM_MIB}m", "none", disk)
        later(lambda disk=disk: run("umount", "-l", disk))
    c.start()
    given(c.healthy(), "the cluster doesn't serve")

    def stored_mib():
        return max(n.get("stored_bytes") or 0 for n in c.status()["nodes"]) / MIB

    with metalog.Client(c.nodes["engine0"]["address"], timeout=2) as client:
        step = refused = 0
        while refused < 2 and not (CONTROL and stored_mib() > ROOM_MIB / 3):
            step += 1
            tags = [f"{step}/{i}" for i in range(4 * MIB // (record_bytes + 100))]
            results = client.gather([metalog.request.append(tag, bytes(record_bytes)) for tag in tags])
            refused += all(isinstance(result, Exception) for result in results)
    tail = c.status()["tail"]
    must_run(BIN, "backup", root + "/backup", "--insecure", "--config", c.file)
    c.stop()
    must_run("sh", "-c", f"rm -rf {c.dir}/data/*/loop-*")
    status, out = run(BIN, "restore", root + "/backup", "--config", c.file)
    if status != 0:
        return label, False, "the restore failed: " + out.split("\n")[-1]
    c.start()
    served = until(lambda: Engine(c.url()).get(tag="1/0")[0] == 200, 60)
    trimmed = c.cli("trim", "--before", tail // 2)[0] == 0
    acked = len(append(c.url(), "after", 20, seconds=60))
    c.stop()
    return label, served and trimmed and acked == 20, f"served: {served}; {acked} of 20 appends after a trim"


finish([attempt("a small file system", 10, False), attempt("storage.capacity", 1_000_000, True)])
