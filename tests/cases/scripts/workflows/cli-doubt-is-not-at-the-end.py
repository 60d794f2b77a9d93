"""docs/cli.md: a failed append had no effect "unless the message ends with (it may or may not have taken
effect)". An append lands, its connection breaks before the answer, and a trim takes the record before the
retry. The message must end with that doubt. The control doesn't trim.
"""

import time

import metalog
from kit.callers import cli, output
from kit.case import CONTROL, given, verdict
from kit.local import Cluster
from kit.proxies import Proxy


def main():
    with Cluster(engines=1) as c:
        at = c.nodes("engine")[0]["address"]
        client = metalog.Client(at)
        first, second = (Proxy(at, lambda message: b"charge" in message) for _ in range(2))
        command = cli(f"{first.address},{second.address}", "append", "invoice/1", "charge", "--id", "once")
        given(first.holding.wait(10), "no append was sent")
        first.sockets[0].shutdown(2)  # The caller's side breaks, and the request still arrives.
        first.go.set()
        landed = client.read("invoice/1", wait=5).records
        given(landed and second.holding.wait(5), "the append didn't land, or wasn't retried")
        if not CONTROL:
            client.trim(landed[0].seq + 1)
        time.sleep(0.2)
        second.go.set()
        said = output(command)
        return command.returncode != 0 and not said.endswith(
            "(it may or may not have taken effect)"
        ), f"record 1 was made, and then: {said}"


wrong, saw = main()
verdict(not wrong, saw)
