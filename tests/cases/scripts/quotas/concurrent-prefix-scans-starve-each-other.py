"""No fault. A log has 1,000 records of 50 KB. 2,000 callers each ask for the first record with a prefix
(limit=1) at once. Right: at least half are answered within their timeout of 10 s, or refused as overloaded.
--control makes the same calls one after another.
"""

import collections
import time

from kit.case import CONTROL, verdict
from kit.network import Net
from metalog import request

with Net(engines=1) as c:
    client = c.client("engine0")
    c.fill("engine0", 1, "other")
    client.gather(request.append(f"t/{i}", b"x" * 50000) for i in range(1000))
    count = 2000

    def scan():
        return request.read(None, prefix="t/", limit=1)

    began = time.monotonic()
    answers = (
        [client.gather([scan()])[0] for _ in range(count)]
        if CONTROL
        else client.gather(scan() for _ in range(count))
    )
    took = time.monotonic() - began
    kinds = collections.Counter(a.code if isinstance(a, Exception) else "answered" for a in answers)
    began = time.monotonic()
    status = c.http("engine0").get(tag="other", timeout=10)[0]
    after = f"a read by tag just afterwards gave {status} in {time.monotonic() - began:.1f} s"
    verdict(
        kinds["answered"] + kinds["overloaded"] >= count / 2,
        f"{count} prefix scans in {took:.1f} s: {dict(kinds)}; {after}",
    )
