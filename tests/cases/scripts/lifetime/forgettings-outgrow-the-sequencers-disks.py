"""A sequencer needs 17 MiB of disk, by the sizing guide. Here each has 24 MiB, in a cluster with that guide's
200 shards. An operator's job trims and forgets the log's oldest part again and again, while the log keeps a
long history: each run here stands for a minute, say. Every append and trim must work, and no sequencer may
run out of room.
--control: the trims forget nothing.
"""

from kit.case import CONTROL, given, option, scratch, sh, verdict
from kit.lifetime import attempt
from kit.nodes import nodes_from_up
from metalog import Client, Entry

RUNS = option("--runs", 5000)
flags = ("--storage", 3, "--engines", 1, "--shards", option("--shards", 200), "--set", "retention.ids=0s")
c = nodes_from_up(scratch(), *flags, start=False)
for name in c.named("sequencer"):
    own, aside = f"{c.dir}/{name}", scratch()
    sh(f"mv {own}/* {aside} && mount -t tmpfs -o size=24m tmpfs {own} && mv {aside}/* {own}")
c.start()
given(c.healthy(), "the cluster didn't start")
log = Client([c.nodes["engine0"]["address"]], timeout=20)
for _ in range(RUNS // 1000 + 1):
    log.append_batch("history", [Entry("")] * 1000)


def out_of_room():
    return [name for name in c.named("sequencer") if "No space left" in c.log(name)]


def run_job(point):
    log.append("new", "")
    log.trim(point, forget=not CONTROL)


error = first = None
for runs in range(1, RUNS + 1):
    if error := attempt(lambda runs=runs: run_job(runs + 1)):
        break
    if runs % 100 == 0 and not first and out_of_room():
        first = runs
verdict(
    not error and not out_of_room(),
    f"run {runs} of the job got {error or 'no error'}. These sequencers ran out of room: {out_of_room()}, "
    f"first by run {first}. Status: {c.cli('status', '--timeout', 5)[1][:120]}",
)
