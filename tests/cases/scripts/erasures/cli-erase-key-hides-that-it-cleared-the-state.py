"""`metalog erase --key` has cleared the key's state, and then loses its engine before it has erased the
records. It may fail, but its message must then end with the doubt, since the state is gone. The control keeps
the engine.
"""

import signal
import struct

import metalog
from kit.callers import cli, output
from kit.case import CONTROL, send_signal, verdict
from kit.local import small_cluster
from kit.proxies import Link


def erase(at, key):
    def close_behind_the_clearing(is_request, message):
        if not CONTROL and not is_request and b'"upto"' in message:
            send_signal(signal.SIGSTOP, command)
            link._sockets[0].sendall(struct.pack("<I", len(message)) + message)
            link.close()
            send_signal(signal.SIGCONT, command)
            return Link.DROP

    link = Link(at)
    link.watch = close_behind_the_clearing
    command = cli(link.address, "erase", "--key", key, "--timeout", 1)
    return output(command), command.returncode


with small_cluster(engines=1) as c:
    at = c.nodes("engine")[0]["address"]
    stock = metalog.State(metalog.Client(at), "stock/", lambda count, more: (count + more, None), initial=0)
    # If it sends the erasure before it notices the loss, that alone puts it in doubt. So there are several
    # tries.
    for depot in map(str, range(30)):
        stock.apply(depot, 7)
        (said, status), left = erase(at, "stock/" + depot), stock.get(depot)
        is_honest = status == 0 or left == 7 or said.endswith("(it may or may not have taken effect)")
        if not is_honest:
            break
verdict(is_honest, f"it exited with {status} and said {said!r}; the state went from 7 to {left}")
