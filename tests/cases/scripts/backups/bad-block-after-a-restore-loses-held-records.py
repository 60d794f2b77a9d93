"""A tag is released, and held again before a trim passes the release. A backup begins while the replicas'
disks hang in acting on that trim, and another tag is erased before it ends. One restored replica has a bad
block in its log, and later becomes the primary. Right: the tag has all its records. The control damages
nothing.
"""

import signal
import subprocess
import time
from pathlib import Path

from kit.case import BIN, CONTROL, MIB, given, in_time, must_run, scratch, spawn, until, verdict
from kit.network import Net
from metalog import MetalogError

GRACE = 15
SETTINGS = '[storage]\nsegment = "1MiB"'
DAMAGED = "storage0"

with Net(sequencers=1, engines=1, shards=1, settings=SETTINGS, own_disks="storage") as c:
    log, backup = c.client("engine0", timeout=30), scratch()

    def shard():
        return c.status()["shards"][0]

    def is_whole():
        return c.cli("status", "--check").returncode == 0 and all(
            replica["healthy"] for replica in shard()["replica_status"]
        )

    def fill(count):
        return [log.append("filler", bytes(250_000)).seq for _ in range(count)][-1]

    def copied_bytes():
        return sum(piece.stat().st_size for piece in Path(backup).glob("?-*"))

    def ids():
        try:
            return [record.id for record in log.records("account")]
        except MetalogError as error:
            return error

    log.append("person", b"")
    log.append("account", b"100", id="deposit", hold=True)
    log.trim(fill(16) + 1)
    stored = {name: c.metric(name, "log_stored_bytes") for name in c.of("storage")}
    has_freed = until(lambda: all(c.metric(n, "log_stored_bytes") < stored[n] - 1e6 for n in stored), 40)
    given(has_freed, "the first trim freed nothing")

    log.append("account", b"", id="close", release=True)
    fill(240)
    log.trim(log.append("account", b"", id="reopen", hold=True).seq + 1)
    given((held := ids()) == ["deposit", "close", "reopen"], f"the tag has {held}")

    for name in stored:
        c.freeze(name)
    time.sleep(GRACE + 2)
    copying = spawn(BIN, "backup", backup, "--config", c.file, "--rate", "8MiB", stderr=subprocess.DEVNULL)
    given(until(lambda: copied_bytes() > 50 * MIB, 60, 0.02), "the backup copied too little")
    # The pause stands for a larger log.
    copying.send_signal(signal.SIGSTOP)
    in_time(copying.poll() is None, "the backup had ended")
    for name in stored:
        c.thaw(name)
    log.erase("person")
    copying.send_signal(signal.SIGCONT)
    given(copying.wait() == 0, "the backup failed")

    for name in c.names:
        c.stop(name)
    must_run(BIN, "restore", backup, "--config", c.file)
    segments = sorted(Path(c.path(DAMAGED)).glob("loop-0/segment-*"))
    in_time(len(segments) > 40, "the backup lacks the log between the release and the hold")
    if not CONTROL:
        with open(segments[len(segments) // 3], "r+b") as segment:
            segment.seek(100_000)
            segment.write(b"\xff")
    for name in c.names:
        c.start(name)
    for _ in range(6):
        given(until(is_whole, 30), "the replicas didn't catch up")
        if (primary := shard()["primary"]) == DAMAGED:
            break
        c.stop(primary, signal.SIGTERM)
        c.start(primary)
    given(shard()["primary"] == DAMAGED, "the mended replica didn't become the primary")
    log = c.client("engine0", timeout=30)
    verdict((now := ids()) == held, f"the held tag had {held}, and now gives: {now}")
