"""docs/configuration.md: "A call that has no answer by then is tried again." A function has a timeout of an
hour, and its host hangs with one call open. The operator registers a sound URL for the prefix, with a timeout
of 1 s. A later workflow's first call to that URL is lost, so it must be called again after about a second.
--control: no call is open when the function is registered again.
"""

import json
import threading
from collections import Counter

from kit.case import CONTROL, given, until, verdict
from kit.local import client_of, small_cluster
from kit.workflows import _serve
from metalog import workflow

calls = Counter()


def never_answer(_, body):
    calls[json.loads(body)["id"]] += 1
    threading.Event().wait()


with small_cluster(cores=2, engines=1) as cluster:
    client = client_of(cluster)
    workflow.register(client, "shipment/", _serve(never_answer), call_timeout=3600)
    if not CONTROL:
        workflow.start(client, "shipment/old")
        given(until(lambda: calls["shipment/old"]), "the first workflow wasn't called")
    workflow.register(client, "shipment/", _serve(never_answer), call_timeout=1)
    workflow.start(client, "shipment/new")
    given(until(lambda: calls["shipment/new"]), "the second workflow wasn't called")
    until(lambda: calls["shipment/new"] > 1, 20)
    verdict(
        calls["shipment/new"] > 1,
        f"with a timeout of 1 s, it had {calls['shipment/new']} call(s) in up to 20 s",
    )
