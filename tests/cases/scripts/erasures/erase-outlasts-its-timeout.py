"""An erase with a timeout of 4 s begins in an outage of 3 s, and its second request meets another outage.
It must fail after about 4 s. In the control only the second request is held up.
"""

import threading
import time

from kit.callers import cli, output, python, summary, typescript
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, configured_engine
from kit.proxies import Proxy


def main():
    with Cluster(engines=1) as c:
        at, seen = configured_engine(c), {}
        callers = {
            "python": lambda to: python(to, "c.erase('t', timeout=4)"),
            "typescript": lambda to: typescript(to, "await c.erase('t', { timeoutMs: 4000 });"),
            "cli": lambda to: cli(to, "erase", "t", "--timeout", 4),
        }
        for name, call in callers.items():
            inner = Proxy(at, lambda message: message[0] == 8)  # The erasure itself never arrives.
            outer = Proxy(inner.address, lambda message: not CONTROL)
            caller = call(outer.address)
            given((inner if CONTROL else outer).holding.wait(10), "nothing was sent")
            began = time.time()
            threading.Timer(3, outer.go.set).start()
            output(caller)
            seen[name] = time.time() - began > 5.5, f"failed after {time.time() - began:.1f} s"
        return summary(seen)


wrong, saw = main()
verdict(not wrong, saw)
