"""A sync takes 1.2 s on the storage nodes, as on throttled volumes. The cluster is slow, but serves. Then the
three sequencers, whose disks are quick, restart under load. docs/protocol/sequencers.md: they come back
unattended. Right: within 45 s a strong read is answered and an append is acknowledged, as in 0.5.0.
--control: a sync takes 0.4 s.
"""

import time

from kit.case import CONTROL, given, option, until, verdict
from kit.core_log import cluster
from kit.nodes import go_without_io_uring
from kit.shard_probes import count_in_logs, keep_appending, slow_down_syncs

SYNC = option("--sync", 0.4 if CONTROL else 1.2)
go_without_io_uring()
c, client = cluster("storage.segment=4MiB")
client.append("t", b"x")
slow_down_syncs(c, c.named("storage"), SYNC)
ended = keep_appending(c)
given(until(lambda: any(status == 201 for _, status, _ in ended), 30), "it took no appends on slow disks")


def reads():
    return c.engine().get(tag="t", timeout=1)[0] == 200


given(until(reads, 5), "it answered no reads on slow disks")
# The case needs a cut that the sequencers' disks don't yet show as committed, so it may take a few tries.
for restart in range(1, 4):  # noqa: B007
    c.stop(*c.named("sequencer"))
    c.start(*c.named("sequencer"))
    since, steps_before = time.monotonic(), count_in_logs(c, "too few witnesses")
    serves = until(
        lambda since=since: reads() and any(at > since + 1 and it == 201 for at, it, _ in ended), 45, 0.01
    )
    if not serves:
        break
verdict(
    serves,
    f"{time.monotonic() - since:.0f} s after restart {restart}, with syncs of {SYNC} s, a strong read "
    f"{'works' if reads() else 'fails'}, {sum(at > since + 1 and it == 201 for at, it, _ in ended)} "
    f"appends were "
    f"acknowledged, and leaders stepped down {count_in_logs(c, 'too few witnesses') - steps_before} times",
)
