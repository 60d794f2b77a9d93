"""An endpoint's name has two addresses, and the engine at the first is paused, so that its kernel still
accepts connections. A client must leave the silent engine, and keep the address that answers. The control
kills that engine instead.
"""

import signal
import socket
import tempfile
import time

from kit.callers import cli, output, python, summary, typescript
from kit.case import CONTROL, given, sh, verdict
from kit.local import Cluster
from kit.network import ExtraEngine


def main():
    with tempfile.NamedTemporaryFile("w") as hosts:
        hosts.write("127.0.0.1 localhost\n127.0.0.2 engines.test\n127.0.0.3 engines.test\n")
        hosts.flush()
        sh(f"mount --bind {hosts.name} /etc/hosts")  # In this namespace only.
        order = [found[4][0] for found in socket.getaddrinfo("engines.test", 7400, type=socket.SOCK_STREAM)]
        given(len(order) == 2, f"the name gives {order}")
        with (
            Cluster(engines=1) as c,
            ExtraEngine(c, f"{order[0]}:7400") as first,
            ExtraEngine(c, f"{order[1]}:7400"),
        ):
            first.process.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
            time.sleep(0.3)
            at = "engines.test:7400"
            callers = {
                "python": python(at, "print(c.append('a', 'x').seq)"),
                "typescript": typescript(at, "console.log(String((await c.append('a', 'x')).seq));"),
                "cli": cli(at, "append", "a", "x"),
            }
            said = {name: output(caller) for name, caller in callers.items()}
            return summary({name: (not text.isdigit(), text) for name, text in said.items()})


wrong, saw = main()
verdict(not wrong, saw)
