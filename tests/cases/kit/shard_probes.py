"""Tags of each shard, timed appends, and slow disks."""

import itertools
import shutil
import subprocess
import threading
import time

from kit.case import given, needs, spawn


def tags_by_shard(c):
    """One tag of every shard, found by which shard's count of records an append raises."""

    def counts():
        return [shard["records"] for shard in c.status()["shards"]]

    tags, before = {}, counts()
    for i in range(400):
        c.put(f"tag/{i}", "first", b"x")
        after = counts()
        raised = [s for s, (a, b) in enumerate(zip(before, after, strict=True)) if b > a]
        if len(raised) == 1:
            tags.setdefault(raised[0], f"tag/{i}")
        if len(tags) == len(after):
            return tags
        before = after
    given(False, "found no tag for some shard")


def groups_of(c):
    """The groups of replicas, each with its first shard, in the order of those shards."""
    groups = {}
    for number, shard in enumerate(c.status()["shards"]):
        groups.setdefault(
            tuple(sorted(name.split("/")[0].split(".")[0] for name in shard["replicas"])), number
        )
    return [(shard, list(names)) for names, shard in groups.items()]


def probe(c, tag, seconds):
    """Appends and reads for so long. Returns how many appends and reads succeeded, and the last failure."""
    appends = reads = 0
    failure, end = None, time.monotonic() + seconds
    while time.monotonic() < end:
        status, answer = c.engine().append(tag, f"p{time.monotonic_ns()}", b"x", timeout=1)
        appends += status == 201
        failure = failure if status == 201 else (status, answer)
        reads += c.engine().get(tag=tag, limit=1, timeout=1)[0] == 200
        time.sleep(0.05)
    return appends, reads, failure


def slow_down_syncs(c, names, seconds):
    """From now on, each synced write of these nodes takes so long. They must run without io_uring."""
    needs(shutil.which("strace"), "strace")
    calls = "pwritev2,fdatasync"
    for name in names:
        words = f"strace -f -qq -o /dev/null -e signal=none -e trace={calls}".split()
        fault = f"inject={calls}:delay_exit={int(seconds * 1e6)}"
        spawn(*words, "-e", fault, "-p", c.processes[name].pid, stderr=subprocess.DEVNULL)
    time.sleep(0.3)


def keep_appending(c, callers=12):
    """Returns a list that gets each append's end, status and duration."""
    ended = []

    def append(caller):
        time.sleep(caller * 0.13)
        for n in itertools.count():
            began = time.monotonic()
            status, _ = c.engine(timeout=20).append(f"load/{caller}", f"r{n}", b"x", timeout=15)
            ended.append((time.monotonic(), status, time.monotonic() - began))
            time.sleep(0.02)

    for caller in range(callers):
        threading.Thread(target=append, args=(caller,), daemon=True).start()
    return ended


def count_in_logs(c, words):
    return sum(c.log(name).count(words) for name in c.named("sequencer"))
