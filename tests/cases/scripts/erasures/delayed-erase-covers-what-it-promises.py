"""An erase's first request is held up on its way, and the tag gets another record. The erase must cover
what was acknowledged before it began. It must spare the new record if it was given an earlier `upto`, or if
it had failed before that was appended.
"""

import time

import metalog
from kit.callers import cli, output, python, summary, typescript
from kit.case import given, verdict
from kit.local import Cluster
from kit.proxies import Proxy

CALLERS = {
    "python": lambda to, tag, upto, seconds: python(to, f"c.erase({tag!r}, upto={upto}, timeout={seconds})"),
    "typescript": lambda to, tag, upto, seconds: typescript(
        to, f"await c.erase({tag!r}, {{ upto: {upto or 'undefined'}, timeoutMs: {seconds * 1000} }});"
    ),
    "cli": lambda to, tag, upto, seconds: cli(
        to, "erase", tag, f"--timeout={seconds}", *([f"--upto={upto}"] if upto else [])
    ),
}

with Cluster(engines=1) as c:
    at = c.nodes("engine")[0]["address"]
    client, seen = metalog.Client(at), {}
    for name, call in CALLERS.items():
        for way in "plain", "upto", "failed":
            tag = f"{name}-{way}"
            old = client.append(tag, "old address").seq
            proxy = Proxy(at, lambda message: True)
            caller = call(proxy.address, tag, old if way == "upto" else None, 1 if way == "failed" else 60)
            given(proxy.holding.wait(30), "nothing was sent")
            if way == "failed":
                caller.wait(60)
            later = client.append(tag, "new address").seq
            proxy.go.set()
            output(caller)
            time.sleep(0.3 if way == "failed" else 0)  # What was held up arrives.
            old_data, new_data = (client.by_seq(seq).data for seq in (old, later))
            is_wrong = (way != "failed" and bool(old_data)) or (way != "plain" and not new_data)
            seen[tag] = is_wrong, f"record {old} has {old_data}, and {later} has {new_data}"
wrong, saw = summary(seen)
verdict(not wrong, saw)
