"""A sync takes 2 s on the storage nodes, as on throttled volumes. Nothing is down. An append needs two syncs
in a row, and 0.5.0 acknowledges every one. Right: in 40 s, nine of ten appends are acknowledged
within their 15 s. --control: a sync takes 0.7 s.
"""

import time

from kit.case import CONTROL, option, verdict
from kit.core_log import cluster
from kit.nodes import go_without_io_uring
from kit.shard_probes import count_in_logs, keep_appending, slow_down_syncs

SYNC = option("--sync", 0.7 if CONTROL else 2.0)
go_without_io_uring()
c, client = cluster("storage.segment=4MiB")
client.append("t", b"x")
terms_before = count_in_logs(c, "leads term")
slow_down_syncs(c, c.named("storage"), SYNC)
ended = keep_appending(c)
time.sleep(40)
took = sorted(seconds for _, status, seconds in ended if status == 201)
verdict(
    took and len(took) >= 0.9 * len(ended),
    f"with syncs of {SYNC} s, {len(took)} of {len(ended)} appends were acknowledged"
    + (f", half of them within {took[len(took) // 2]:.1f} s" if took else "")
    + f", and the lead moved {count_in_logs(c, 'leads term') - terms_before} times",
)
