"""An erase with a wait has erased the data, and waits for a storage node that is down. Then its engine
becomes unreachable. If the call fails, it must not say `not_applied` (or, on the command line, fail with no
doubt). The control keeps the engine in reach.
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
        client = metalog.Client(at)
        seqs = {name: client.append(name, "address").seq for name in ("python", "typescript", "cli")}
        c.kill(c.nodes("storage")[0])
        proxy = Proxy(at)
        callers = {
            "python": python(proxy.address, "c.erase('python', wait=True, timeout=2)"),
            "typescript": typescript(
                proxy.address, "await c.erase('typescript', { wait: true, timeoutMs: 2000 });"
            ),
            "cli": cli(proxy.address, "erase", "cli", "--wait", "--timeout", 2),
        }
        time.sleep(4)
        given(all(client.by_seq(seq).data == b"" for seq in seqs.values()), "the records weren't erased")
        c.run("up") if CONTROL else proxy.close()
        seen = {}
        for name, caller in callers.items():
            said = (output(caller, 15).splitlines() or ["done"])[-1]
            sure = "not_applied" in said or (
                name == "cli" and caller.returncode == 1 and "may or may not" not in said
            )
            seen[name] = sure, said
        wrong, saw = summary(seen)
        return wrong, "the data is erased, and " + saw


wrong, saw = main()
verdict(not wrong, saw)
