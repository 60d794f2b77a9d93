"""docs/errors.md: clients retry on other engines, and leave one that is cut off. An endpoint's name has two
addresses. The engine at the first loses its links to the storage nodes, and the other is healthy. Right: a
client moves on to that one, so of eight appends with 3 s each, at least the last four succeed.
--control: the clients are given both addresses in place of the name.
--all: they have the name, and the engine is cut off from the sequencers too.
"""

import socket
import sys
import tempfile

from kit.callers import output, python, summary, typescript
from kit.case import CONTROL, given, sh, verdict
from kit.local import small_cluster
from kit.network import ExtraEngine

PYTHON = """
for _ in range(8):
    try:
        c.append("a", "x", timeout=3)
        print("ok")
    except metalog.MetalogError as error:
        print(error.code)
"""
TYPESCRIPT = """
for (let n = 0; n < 8; n++)
  console.log(await c.append("a", "x", { timeoutMs: 3000 }).then(() => "ok", (error) => error.code));
"""


class HealthyEngine(ExtraEngine):
    USER = ExtraEngine.USER + 1  # The cut goes by the user.


with tempfile.NamedTemporaryFile("w") as hosts:
    hosts.write("127.0.0.1 localhost\n127.0.0.2 engines.test\n127.0.0.3 engines.test\n")
    hosts.flush()
    sh(f"mount --bind {hosts.name} /etc/hosts")  # In this namespace only.
    order = [f"{it[4][0]}:7400" for it in socket.getaddrinfo("engines.test", 7400, type=socket.SOCK_STREAM)]
    given(len(order) == 2, f"the name gives {order}")
    with (
        small_cluster(engines=1, set=["cluster.local_transport=tcp"]) as c,
        ExtraEngine(c, order[0]) as first,
        HealthyEngine(c, order[1]),
    ):
        first.cut_off(c.nodes("storage") + c.nodes("sequencer") * ("--all" in sys.argv))
        at = ",".join(order) if CONTROL else "engines.test:7400"
        callers = {"python": python(at, PYTHON), "typescript": typescript(at, TYPESCRIPT)}
        said = {name: output(caller) for name, caller in callers.items()}
wrong, saw = summary({name: (text.split()[4:] != ["ok"] * 4, text) for name, text in said.items()})
verdict(not wrong, saw)
