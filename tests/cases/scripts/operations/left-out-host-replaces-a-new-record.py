"""docs/backups.md: "A host that was left out never serves together with the restored ones." Just after a
backup, a shard's primary crashes and restarts, and so does the next. A record is appended, and the cluster
stops, all within a second. The backup is restored, but one storage host is left out, and starts later.
Right: that host halts or drops what the restore took back, so a record that the restored cluster has
acknowledged stays. In the control two seconds pass before the cluster stops.
"""

import signal
import time

import metalog
from kit.case import BIN, CONTROL, Stopwatch, given, must_run, scratch, until, verdict
from kit.hosts import Hosts

LINES = [f"127.0.0.{n} sequencer engine" for n in (2, 3, 4)] + [f"127.0.0.{n} storage" for n in (5, 6, 7)]
SEQUENCERS = ["sequencer0", "sequencer1", "sequencer2"]
STORAGE = {"storage0", "storage1", "storage2"}

c = Hosts(scratch() + "/c", LINES, "--shards", 1, "--set", "storage.segment=1MiB")


def connect(engine="engine0"):
    return metalog.Client([c.nodes[engine]["address"]], timeout=20)


def shard():
    return c.status()["shards"][0]


def crash_primary():
    old = shard()
    c.stop(old["primary"])
    given(until(lambda: shard()["epoch"] > old["epoch"], gap=0.005), "there was no failover")
    c.start(old["primary"])
    return old["primary"]


c.start()
given(c.healthy(), "the cluster didn't become healthy")
client, backup = connect(), scratch()
client.append("account/7", b"opened", id="open")
time.sleep(2)
# This trim takes nothing. But an idle storage node then saves its anchor, and not again for a second.
stopwatch = Stopwatch()
client.trim(1)
must_run(BIN, "backup", backup, "--config", c.file)
epoch = shard()["epoch"]
first = crash_primary()
given(until(lambda: not shard()["under_replicated"], gap=0.005), "the node didn't come back")
left_out = min(STORAGE - {first, crash_primary()})
client.append("account/7", b"taken back", id="old")
given(until(lambda: not any(it["lag"] for it in shard()["replica_status"]), gap=0.005), "a replica lags")
given(shard()["epoch"] == epoch + 2, "there were further failovers")
time.sleep(2 if CONTROL else 0.1)
if not CONTROL:
    stopwatch.given_under(0.95)
c.stop(number=signal.SIGINT)
client.close()

c.restore(backup, *SEQUENCERS, *(STORAGE - {left_out}))
c.start(*(name for name in c.nodes if name != left_out))
client = connect()
seq = client.append("account/7", b"paid 100", id="new").seq
wanted = [(1, b"opened"), (seq, b"paid 100")]
print(f"the lost record had epoch {epoch + 2}, and the new one has", shard()["epoch"])
c.start(left_out)
until(lambda: c.halted() or c.healthy(1), 20)
print("with the host that was left out:", c.cli("status")[1].splitlines()[0], c.halted())

# Ordinary failovers, one at a time, until that host is the primary.
for _ in range(8):
    if c.halted() or shard()["primary"] == left_out or not c.healthy():
        break
    other = min(STORAGE - {left_out, shard()["primary"]})
    c.stop(other)
    client.append("other", b"")
    c.start(other)
    crash_primary()
given(c.halted() or shard()["primary"] == left_out, "that host never became the primary")

# Any replica may answer a read, so it asks every engine, also while each other node is down.
answers = []
for down in sorted(STORAGE - {left_out}):
    stops = not c.halted() and c.healthy()
    if stops:
        c.stop(down)
    for engine in ("engine0", "engine1", "engine2"):
        with connect(engine) as reader:
            answers.append([(record.seq, record.data) for record in reader.records("account/7")])
    if stops:
        c.start(down)
wrong = [answer for answer in answers if answer != wanted]
verdict(not wrong, f"{wanted} was acknowledged, and {len(wrong)} of {len(answers)} reads differ: {wrong[:1]}")
