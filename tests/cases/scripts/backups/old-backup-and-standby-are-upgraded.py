"""A cluster of 0.6.0 has a backup and a standby, and has been restored in place once. Then the two sites are
upgraded, and the standby is promoted. Right: this release restores that backup whole, the upgrade needs no
new copy, and the handover loses nothing and stops the old site. --only standby, --only cluster: the other
site stays at 0.6.0. --only decision: 0.6.0 decides, and this release finishes. It needs 0.6.0 as
METALOG_OLD_BINARY.
"""

import os
import subprocess

from kit.case import BIN, given, old_binary, option, scratch, spawn, until, verdict
from kit.hosts import Local
from kit.standby import SMALL, await_backup, client_of, restart_in_turn

OLD, ONLY = old_binary("0.6.0"), option("--only", "")
root = scratch()
place = root + "/backup"
BACKED_UP = [*SMALL, f"--set=backup.url={place}"]


def work(name):
    with client_of(site) as log:
        log.append(f"{name}/held", "kept", hold=True)
        log.append(f"{name}/erased", "secret")
        last = [log.append("orders", os.urandom(100), id=f"{name}-{n}").seq for n in range(20)][-1]
    site.must("erase", f"{name}/erased", "--wait")
    await_backup(place, last)


def records_of(cluster):
    with client_of(cluster) as log:
        return [(it.seq, it.id, it.data) for it in log.records() if not it.tag.startswith("$")]


def stand_by(binary):
    standby.bin = binary
    process = spawn(binary, "standby", place, "--dir", standby.dir, *BACKED_UP, stdout=subprocess.DEVNULL)
    given(until(lambda: standby.run("promote", place, "--check")[0] == 0, 40), "the standby didn't catch up")
    return process


site = Local(root + "/site", "--shards=2", *BACKED_UP, binary=OLD)
work("first")
for words in (["down"], ["restore", place], ["up"]):
    site.must(*words)
subprocess.run(f"rm -r {site.dir}/*/replaced-*", shell=True, check=True)
work("second")
standby = Local(root + "/standby", start=False)
following = stand_by(OLD)

drill = Local(root + "/drill", start=False)
drill.must("restore", place, *SMALL)
drill.must("up")
if records_of(drill) != records_of(site):
    verdict(False, "the restored log differs")
drill.must("down")

if ONLY != "standby":
    site.bin = BIN
    restart_in_turn(site)
    site.must("down")
    site.must("up")
if ONLY in ("", "standby"):
    following.kill()
    following.wait()
    following = stand_by(BIN)
work("third")
expected, lives = records_of(site), len(os.listdir(place + "/lives"))

if ONLY == "decision":
    following.kill()
    following.wait()
    standby.must("promote", place, "--force")
    standby.bin = BIN
    standby.must("standby", place)
else:
    given("nothing is lost" in standby.must("promote", place), "the handover wasn't lossless")
    given(following.wait(40) == 0, "the standby failed")
standby.bin = BIN
standby.must("up")
await_backup(place, int(standby.must("append", "orders", "x")))
has_stopped = until(lambda: site.run("append", "orders", "late", "--timeout=1")[0] != 0)
is_whole = records_of(standby)[:-1] == expected
verdict(is_whole and has_stopped and lives == 2, f"whole: {is_whole}, stopped: {has_stopped}, lives: {lives}")
