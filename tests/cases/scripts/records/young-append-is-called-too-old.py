"""A held tag is released by an append, and the log is trimmed. A call with an unused ID, whose date is a
fraction of a second older, then appends to the tag. Only a delay of 15 s lets a shard say that it can't tell
a call from a repeat, so it must succeed. One call is over HTTP with `since`. The other is Python's, whose
first attempt is lost with its connection. In the control the tag isn't released.
"""

import time

import metalog
from kit.callers import code_of
from kit.case import CONTROL, finish
from kit.local import Cluster, Engine, client_of, since_of
from kit.proxies import Link

with Cluster(engines=1) as c:
    client, url, findings = client_of(c), c.urls()[0], []

    def begin(tag):
        client.trim(client.append(tag, "first", hold=True).seq + 1)

    def end(tag):
        client.trim(client.append(tag, "last", release=not CONTROL).seq + 1)

    begin("http")
    since, began = since_of(url), time.monotonic()
    end("http")
    status, body = Engine(url).append("http", "unused", "new", since=since)
    findings.append(("http", status == 201, f"{status} after {time.monotonic() - began:.1f} s: {body}"))

    begin("python")
    link = Link(c.nodes("engine")[0]["address"])

    def lose():
        end("python")
        link.break_connections()
        return Link.DROP

    link.on_request(b"unused", lose)
    began = time.monotonic()
    try:
        right, saw = True, metalog.Client(link.address).append("python", "new", id="unused")
    except metalog.MetalogError as error:
        right, saw = False, f"{code_of(error)}, {error.outcome}, retry={error.retry}"
    findings.append(("python", right, f"after {time.monotonic() - began:.1f} s: {saw}"))
finish(findings)
