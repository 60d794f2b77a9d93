"""On a cluster of 4,096 shards, the first signal or start on a shard makes each of its replicas search for
the note tags of all shards, on the storage loop. Here 20,000 signals go to different workflows. Right: they
take about as long as plain appends (under 1 s; 8 s are allowed), and none fails. The control sends the same
records with plain IDs.
"""

import time

from kit.callers import Bystander
from kit.case import CONTROL, given, verdict
from kit.secured import SecuredCluster, refused
from metalog import MetalogError
from metalog import request as build


def main():
    with SecuredCluster(sequencers=3, storage=3, shards=4096) as c:
        root, other = c.client(), c.client(c.tenant("other/"))
        warm = root.gather([build.append(f"warm/{n}", b"{}", timeout=60) for n in range(20000)])
        given(not any(isinstance(result, MetalogError) for result in warm), "plain appends failed")
        with Bystander(lambda: not refused(lambda: other.append("other/1", b"x"))) as bystander:
            began = time.monotonic()
            results = root.gather(
                [
                    build.append(f"ship/{n}", b"{}", id="plain/1" if CONTROL else "signal/1")
                    for n in range(20000)
                ]
            )
            took = time.monotonic() - began
        failed = sum(isinstance(result, MetalogError) for result in results)
        return (
            took < 8 and not failed and not bystander.failures,
            f"20,000 appends took {took:.1f} s and {failed} failed; {bystander}",
        )


verdict(*main())
