"""An erase's first request is 0.3 s late on its way. A record that is appended and acknowledged in that
time must keep its data. The control has no delay.
"""

import time

import metalog
from kit.callers import cli, output, python, summary, typescript
from kit.case import CONTROL, given, verdict
from kit.local import Cluster
from kit.proxies import Proxy


def main():
    with Cluster(engines=1) as c:
        at = c.nodes("engine")[0]["address"]
        client, seen = metalog.Client(at), {}
        callers = {
            "python": lambda to: python(to, "c.erase('python')"),
            "typescript": lambda to: typescript(to, "await c.erase('typescript');"),
            "cli": lambda to: cli(to, "erase", "cli"),
        }
        for name, call in callers.items():
            old = client.append(name, "old address").seq
            proxy = Proxy(at, lambda message: not CONTROL)
            caller = call(proxy.address)
            caller.wait(20) if CONTROL else given(proxy.holding.wait(10), "nothing was sent")
            time.sleep(0.15)
            later = client.append(name, "new address").seq
            time.sleep(0.15)
            proxy.go.set()
            output(caller)
            record = client.by_seq(later)
            kept = client.by_seq(old).data
            seen[name] = (
                bool(kept) or record.data != b"new address",
                f"record {old} has {kept}, and {later} has {record.data}",
            )
        return summary(seen)


wrong, saw = main()
verdict(not wrong, saw)
