"""An erasure of a key is held up, and fails. It is repeated through another engine, and the key then gets a
new state. At last the first attempt goes on. Right: it touches nothing that was written after its call had
failed. The SDK's attempt is on a slow way, and an HTTP caller's is in a paused engine. --control: they go on
before the key gets its new state.
"""

import time

import metalog
from kit.case import CONTROL, finish, given
from kit.local import Engine, small_cluster
from kit.proxies import Link, SlowWay
from kit.secured import refused


def accounts(address):
    return metalog.State(
        metalog.Client([address]), "account/", lambda total, more: (total + more, None), initial=0
    )


def by_sdk():
    way = SlowWay(first["address"])
    link = Link(way.address)
    link.on_request(b"/v1/state/clear", way.hold)
    given(refused(lambda: accounts(link.address).erase("sdk", timeout=3)), "the erasure didn't fail")
    return way.deliver


def by_http():
    c.pause(first)
    caller = Engine(first["http"], timeout=3)
    status, _ = caller.call(
        "POST", "/v1/state/clear", None, {"Idempotency-Key": "erase-1"}, key="account/http"
    )
    given(status == 0, "the paused engine answered")
    return lambda: (c.resume(), time.sleep(3))


with small_cluster() as c:
    first, second = c.nodes("engine")
    state, findings = accounts(second["address"]), []
    for key, fail_to_erase in ("sdk", by_sdk), ("http", by_http):
        state.apply(key, 5)
        go_on = fail_to_erase()
        state.erase(key)
        time.sleep(12)
        if CONTROL:
            go_on()
        state.apply(key, 100)
        go_on()
        total = state.get(key)
        findings.append((key, total == 100, f"100 were paid in after the erasure, and the key has {total}"))
    finish(findings)
