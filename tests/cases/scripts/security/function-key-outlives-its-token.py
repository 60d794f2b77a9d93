"""A token that expires in ten minutes fetches its prefix's function keys. An hour later, by the nodes' time,
its holder signs a call with each. Right: the handler answers 401 to all, and still takes the cluster's own
calls. --control: the secret is changed meanwhile.
"""

import hmac
import json
import os
import unittest.mock

from kit.case import CONTROL, given, until, verdict
from kit.clocks import an_hour_ahead
from kit.handlers import Handler
from kit.secured import Http, SecuredCluster
from metalog import request, workflow

handler = Handler()
with SecuredCluster(functions={"ship/": handler.url}) as c:
    brief = c.token("--read", "ship/", "--append", "ship/", "--expires", "10m")
    keys = c.client(brief).call(request.function_keys("ship/"))
    given(keys, "it got no key")
    for step in ("--add", "--promote", "--retire") * CONTROL:
        c.secret_step(step)
    for node in c.nodes:
        node.stop()
    with unittest.mock.patch.dict(os.environ, an_hour_ahead()):
        for node in c.nodes:
            node.start()
    c.await_health()
    client = c.client(c.token("--all"))
    handler.serve(client, {"ship/": lambda *_: "shipped"})
    workflow.start(client, "ship/1")
    given(until(lambda: workflow.show(client, "ship/1").result, 60), "the cluster's own call was refused")
    body = json.dumps({"id": "ship/1", "time": 0, "timeout_ms": 60000, "prefix": "ship/"}).encode()

    def status_with(key):
        signature = "v1=" + hmac.digest(key, body, "sha256").hex()
        return Http(handler.port).call("POST", "/", body, {"Metalog-Signature": signature})[0]

    until(lambda: {*map(status_with, keys)} == {401}, 15)  # The handler keeps keys for some seconds.
    statuses = [*map(status_with, keys)]
    verdict(set(statuses) == {401}, f"calls that were signed with those keys got {statuses}")
