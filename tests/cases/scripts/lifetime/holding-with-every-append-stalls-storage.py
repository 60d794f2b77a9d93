"""The manual: "Holds aren't counted", so a writer may send `hold` with every append. Once a trim has
reached the tag, that must not make its appends, and those of other tags, slower and slower. The control
sends `hold` only with the first record.
"""

import time

from kit.callers import Prober
from kit.case import CONTROL, verdict
from kit.local import Cluster, client_of
from metalog import request


def case():
    with Cluster(shards=1) as c, client_of(c) as log, client_of(c) as other:
        log.trim(log.append("ledger", b"", hold=True).seq + 1)
        rounds, failed, began = [], 0, time.monotonic()
        while len(rounds) < 50 and time.monotonic() - began < 60:
            prober, at = Prober(lambda: other.append("bystander", b"")), time.monotonic()
            results = log.gather(request.append("ledger", b"x", hold=not CONTROL) for _ in range(2000))
            rounds.append((time.monotonic() - at, prober.stop()[1]))
            failed += sum(isinstance(r, Exception) for r in results) + prober.failures
        first, last = min(r[0] for r in rounds[:3]), min(r[0] for r in rounds[-3:])
        return not failed and last < max(8 * first, 0.5), (
            f"2,000 appends took {first:.2f} s at first and {last:.2f} s after {2000 * len(rounds):,}; "
            f"another tag's append waited up to "
            f"{max(r[1] for r in rounds):.2f} s; {failed} calls failed; the shard is in epoch "
            f"{c.status()['shards'][0]['epoch']}"
        )


verdict(*case())
