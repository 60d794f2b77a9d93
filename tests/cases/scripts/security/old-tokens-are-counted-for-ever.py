"""docs/security.md, step 2 of changing the secret: "`metalog_client_connections_with_old_tokens` counts those
that are left". An HTTP caller has made one request with its old token, has closed its connection, and now
uses a new token. Right: the count comes down to 0, so the operator can go on. The control's caller uses the
SDK.
"""

import re
import time

import metalog
from kit.case import BIN, CONTROL, given, must_run, option, scratch, until, verdict
from kit.hosts import Local
from kit.local import Engine


def metric(name):
    lines = Engine(c.url()).get("/metrics")[1].decode()
    return sum(float(value) for value in re.findall(rf"(?m)^metalog_{name}\S* (\S+)", lines))


def read_tail(token):
    if CONTROL:
        with metalog.Client(endpoint, token=token) as client:
            return client.tail()
    engine = Engine(c.url())
    given(
        engine.call("GET", "/v1/tail", None, {"Authorization": "Bearer " + token})[0] == 200, "a read failed"
    )
    engine.conn.close()


c = Local(scratch() + "/c", "--shards", 2, "--engines", 1, "--set", "storage.segment=1MiB")
endpoint, secret = c.node("engine0")["address"], c.dir + "/cluster.secret"
c.must("down")
must_run(BIN, "secret", secret)
c.edit(r"\[cluster\]\n", '[cluster]\nsecret_file = "cluster.secret"\n')
c.must("up")
read_tail(must_run(BIN, "token", "--config", c.file, "--all"))
fingerprint = metric("secrets_fingerprint")
must_run(BIN, "secret", secret, "--add")
given(until(lambda: metric("secrets_fingerprint") != fingerprint), "the engine didn't take up the secret")
new, began = must_run(BIN, "token", "--config", c.file, "--all"), time.monotonic()


def none_is_left():
    read_tail(new)
    return metric("client_connections_with_old_tokens") == 0


right = until(none_is_left, option("--seconds", 90), 1)
verdict(
    right,
    f"after {time.monotonic() - began:.0f} s, the count is "
    f"{metric('client_connections_with_old_tokens'):.0f}",
)
