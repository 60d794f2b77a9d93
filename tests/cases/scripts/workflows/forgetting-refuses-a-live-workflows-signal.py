"""A fresh call is refused as too old only if its tag was forgotten meanwhile. An account has made a
checkpoint, and waits. An HTTP client takes its date, a trim forgets other tags, and the client's signal must
be accepted. --control: the trim forgets nothing.
"""

import http.client
import time

from kit.case import CONTROL, given, in_time, until, verdict
from kit.workflows import World

PYTHON = """
async def account(context, balance):
    return workflow.Checkpoint(balance + await context.wait_for("deposit"))
"""
with World() as w:
    w.serve("py", PYTHON)
    w.start(id := "py/account/1", 0)
    w.signal(id, "deposit", 5)
    given(until(lambda: (it := w.show(id)).state == "waiting" and it.input == 5), "there was no checkpoint")
    web = http.client.HTTPConnection(w.nodes("engine")[0]["http"].removeprefix("http://"))
    w.trim()
    began = time.monotonic()
    web.request("GET", "/v1/tail")
    (tail := web.getresponse()).read()
    w.client.trim(int(tail.headers["Metalog-Since"]), forget=not CONTROL, wait=True)
    path = f"/v1/workflows/signal?id={id}&event=deposit&since={tail.headers['Metalog-Since']}"
    web.request("POST", path, "7", {"Idempotency-Key": "second"})
    answer = web.getresponse()
    in_time(time.monotonic() < began + 10, "the call was old indeed")
    verdict(answer.status == 201, f"the signal got {answer.status} {answer.read().decode()}")
