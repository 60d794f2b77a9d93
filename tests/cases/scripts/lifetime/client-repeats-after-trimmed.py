"""A record with the ID exists when a repeat of the append begins. The repeat is 0.3 s late on its way, and
a trim takes the record meanwhile. The call must make no second record (it should fail with `trimmed`). The
control has the delay and no trim.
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
            "python": lambda to: python(to, "print(c.append('python', 'charge', id='once'))"),
            "typescript": lambda to: typescript(
                to, "console.log(await c.append('typescript', 'charge', { id: 'once' }));"
            ),
            "cli": lambda to: cli(to, "append", "cli", "charge", "--id", "once", "--json"),
        }
        for name, call in callers.items():
            first = client.append(name, "charge", id="once").seq
            proxy = Proxy(at, lambda message: b"charge" in message)
            caller = call(proxy.address)
            given(proxy.holding.wait(10), "no append was sent")
            if not CONTROL:
                client.trim(first + 1)
            time.sleep(0.3)
            proxy.go.set()
            said = output(caller)
            seen[name] = client.tail() != first, f"record {first}, then {said}"
        return summary(seen)


wrong, saw = main()
verdict(not wrong, saw)
