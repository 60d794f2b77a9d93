"""A program gives 500 tenants their quotas, in one `gather` of `api` calls to an idle cluster. Right: all are
set within the default timeout. --control: the same calls are made one after another.
"""

import time
from collections import Counter

import metalog
from kit.case import CONTROL, verdict
from kit.local import client_of, small_cluster
from metalog import request

with small_cluster() as c:
    client = client_of(c)
    calls = [request.api("PUT", "/v1/quotas", {"tenant": f"t{i}", "rate": 100}) for i in range(500)]
    began = time.monotonic()
    results = [client.gather([it])[0] for it in calls] if CONTROL else client.gather(calls)
    took = time.monotonic() - began
    failed = Counter((it.code, it.outcome) for it in results if isinstance(it, metalog.MetalogError))
    listed = len(client.call(request.api("GET", "/v1/quotas"))["quotas"])
    verdict(not failed, f"after {took:.1f} s, {listed} of {len(calls)} are set. Failures: {dict(failed)}")
