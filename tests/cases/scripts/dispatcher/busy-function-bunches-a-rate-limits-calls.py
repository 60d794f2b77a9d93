"""docs/managing-workflows.md: a rate limit "can have bursts of a tenth of a second's worth for each engine".
The limit is one call in 5 s, and there is one engine. Another workflow takes the function's only place for
12 s, while two wait under the limit. Afterwards their calls must still be at least 2.5 s apart.
--control: that other workflow is quick.
"""

import itertools
import threading
import time

from kit.case import CONTROL, given, until, verdict
from kit.functions import serve
from kit.local import client_of, small_cluster
from metalog import workflow

calls = []
FUNCTIONS = {
    "shipment/": lambda context, _: context.step(
        "label", lambda key: calls.append(time.monotonic()), limit="dhl"
    ),
    "report/": lambda context, seconds: context.step("print", lambda key: threading.Event().wait(seconds)),
}
with small_cluster(cores=2, engines=1) as cluster:
    client = client_of(cluster)
    workflow.register(client, "", serve(client, FUNCTIONS), concurrency=1)
    workflow.set_limit(client, "shipment/", "dhl", per_second=0.2)
    for n in range(3):
        workflow.start(client, f"shipment/{n}")
    given(
        until(lambda: calls and [it.limit for it in workflow.list(client)] == ["dhl"] * 2), "two don't wait"
    )
    workflow.start(client, "report/1", 0 if CONTROL else 12)
    given(until(lambda: len(calls) == 3, 40), f"there were {len(calls)} calls")
    gaps = [round(later - earlier, 2) for earlier, later in itertools.pairwise(calls)]
    verdict(min(gaps) > 2.5, f"the calls were {gaps} s apart, under a limit of one in 5 s")
