"""Ten storage nodes with f = 2 form two groups of five that share no node. Three replicas of shard 0 are
paused for a few seconds. The brief and docs/protocol/sequencers.md: "a paused shard holds up no other".
Right: a shard of the other group, all of whose replicas run, goes on taking appends.
--control: three replicas of the other group are paused, and shard 0 is asked.
"""

import signal

from kit.case import CONTROL, given, option, scratch, verdict
from kit.nodes import nodes_from_up
from kit.shard_probes import groups_of, probe, tags_by_shard

SHAPE = ["--storage", option("--storage", 10), "--f", option("--f", 2), "--shards", option("--shards", 4)]
c = nodes_from_up(scratch(), *SHAPE, "--engines", 1, "--set", "storage.segment=4MiB")
tags, groups = tags_by_shard(c), groups_of(c)
print(groups)
(_, paused), (shard, running) = groups[:2][::-1] if CONTROL else groups[:2]
given(not set(paused) & set(running), f"the groups share nodes: {groups}")
given(probe(c, tags[shard], 1)[0] > 0, "it took no appends before the pause")

paused = paused[: len(paused) // 2 + 1]
c.send(signal.SIGSTOP, *paused)
appends, reads, failure = probe(c, tags[shard], 8)
print(c.cli("status", "--timeout", 2)[1][:1500])
c.send(signal.SIGCONT, *paused)
given(probe(c, tags[shard], 5)[0] > 0, "it took no appends after the pause")
verdict(
    appends >= 10,
    f"while {paused} were paused for 8 s, shard {shard} on {running} took {appends} appends and answered "
    f"{reads} reads. Last failure: {failure}",
)
