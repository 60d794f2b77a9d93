"""One caller lists held tags, of which there are many. Meanwhile the appends of another tag must not wait
for more than 0.2 s. The control has the same tags and doesn't list them.
"""

import time

import metalog
from kit.callers import Prober, send_all
from kit.case import CONTROL, verdict
from kit.local import Cluster, client_of
from metalog import request

TAGS = 400_000


def case():
    with Cluster(shards=1) as c, client_of(c) as log, client_of(c) as other:
        for at in range(0, TAGS, 20_000):
            send_all(
                log, (request.append(f"order/{n}", b"", id="a", hold=True) for n in range(at, at + 20_000))
            )
        time.sleep(2)
        calm = Prober(lambda: other.append("bystander", b""))
        time.sleep(2)
        calm = calm.stop()
        prober, began, listed = Prober(lambda: other.append("bystander", b"")), time.monotonic(), 0
        try:
            for _ in [] if CONTROL else log.held("order/"):
                listed += 1
                if time.monotonic() - began > 20:
                    break
        except metalog.MetalogError as error:
            print("the listing failed:", error)
        took = time.monotonic() - began
        time.sleep(max(0, 2 - took))
        median, longest = prober.stop()
        return longest < max(0.2, 2 * calm[1]) and not prober.failures, (
            f"{listed:,} of {TAGS:,} held tags were listed in {took:.1f} s; another tag's appends took "
            f"{median * 1000:.0f} ms (median) and up to "
            f"{longest * 1000:.0f} ms, against {calm[0] * 1000:.0f} and {calm[1] * 1000:.0f} ms before; "
            f"epoch {c.status()['shards'][0]['epoch']}"
        )


verdict(*case())
