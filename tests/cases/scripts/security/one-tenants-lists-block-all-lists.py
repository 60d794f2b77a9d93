"""The log has 200,000 notes. A tenant with `--rate 5` has 200 functions, each with a token of its own, and
each asks four times over HTTP for its ended workflows, with a timeout of 1 s. "More tokens don't get it more
of the cluster." Right: once they have all hung up, another tenant can list its one workflow. With --control
the functions share a token.
"""

import threading
import time

from kit.case import CONTROL, given, verdict
from kit.secured import SecuredCluster, refused
from metalog import Entry, request, workflow

with SecuredCluster(functions={"other/": "http://127.0.0.1:1/"}) as c:
    signals = [Entry('{"event":"scan","value":"%s"}' % ("x" * 200), f"signal/{i}") for i in range(500)]
    c.client(timeout=60).gather(request.append_batch(f"parcel/{i}", signals) for i in range(400))
    other = c.client(c.tenant("other/"))
    workflow.start(other, "other/1", None)
    given(len(list(workflow.list(other))) == 1, "the workflow isn't listed")
    tokens = [c.token("--tenant", "acme", "--read", "acme/") for _ in range(200)]
    c.cli("quota", "set", "acme", "--rate", 5, *c.target())

    def ask(token):
        c.engine.http(token, timeout=2).call("GET", "/v1/workflows", state="ended", timeout=1)

    callers = [threading.Thread(target=ask, args=[tokens[0] if CONTROL else it]) for it in tokens * 4]
    for caller in callers:
        caller.start()
    for caller in callers:
        caller.join()
    began = time.monotonic()
    errors = [refused(lambda: list(workflow.list(other))), refused(lambda: workflow.retry_all(other))]
    verdict(
        not any(errors),
        f"the other tenant's list and retry_all got {errors}, in {time.monotonic() - began:.1f} s",
    )
