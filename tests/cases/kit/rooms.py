"""A cluster whose storage nodes each have a file system of their own."""

import os
import shutil

from metalog import Client

from kit.case import MIB, given, scratch, sh, until
from kit.nodes import nodes_from_up


class SmallDisks:
    def __init__(self, storage, shards, mib=256, loops=1):
        settings = ["--set", "storage.segment=2MiB", "--set", "sequencer.rebuild_after=2s"]
        shape = ["--storage", storage, "--shards", shards, "--engines", 1]
        sh(f"mount -t tmpfs none {(folder := scratch())}")
        self.nodes = c = nodes_from_up(folder, *shape, *settings, start=False, loops=loops)
        for at in (f"{c.dir}/{name}" for name in c.named("storage")):
            sh(f"mv {at} {at}.old && mkdir {at} && mount -t tmpfs -o size={mib}m none {at}")
            sh(f"cp -a {at}.old/. {at}")
        c.start()
        given(c.healthy(), "the cluster didn't start")
        self.log, self.tags = Client([c.nodes["engine0"]["address"]], timeout=30), {}
        for number in range(200):
            before = [shard["records"] for shard in c.status()["shards"]]
            self.log.append(f"tag/{number}", "")
            grown = [it["id"] for it in c.status()["shards"] if it["records"] > before[it["id"]]]
            if len(grown) == 1:
                self.tags[grown[0]] = f"tag/{number}"
            if len(self.tags) == shards:
                break

    def percent_used(self):
        disks = {name: shutil.disk_usage(f"{self.nodes.dir}/{name}") for name in self.nodes.named("storage")}
        return {name: 100 * disk.used // disk.total for name, disk in disks.items()}

    def replicas(self, shard):
        return self.nodes.status()["shards"][shard]["replicas"]

    def fill(self, shards, mib_each, hold=False):
        data = os.urandom(MIB // 16)
        for number in range(mib_each * 16):
            for shard in shards:
                self.log.append(self.tags[shard], data, hold=hold and number == 0)

    def fill_and_trim(self, shard, mib):
        """In small parts, since a pass leaves a large stretch of held records in the log."""
        for done in range(0, mib, 25):
            self.fill([shard], min(25, mib - done), hold=True)
            self.trim()

    def trim(self):
        """Trims everything, and waits until the held records have left the log."""
        self.log.trim(self.log.tail() + 1)
        freed = until(lambda: all(it["stored_bytes"] < 5 * MIB for it in self.nodes.status()["nodes"]), 90)
        given(freed and until(lambda: max(self.percent_used().values()) < 55, 60), "no space came back")
