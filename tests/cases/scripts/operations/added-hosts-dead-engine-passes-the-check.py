"""A fourth host is added just as docs/operations.md says: `config --add`, start it, `member add --host`, and
the file goes to every host. Then its engine dies, and stays down. `status --check` "fails unless every node
is up", so it must fail and name that engine. In the control the sequencers have been restarted since, which
the manual asks for only when an engine is retired. The scene also restarts them if a command says so.
"""

import signal
import time

from kit.case import BIN, CONTROL, given, spawn, until, verdict
from kit.deployed import Site

site, new = Site([f"127.0.0.{i}" for i in (1, 2, 3)], "--shards", 2), "127.0.0.4"
site.must("config", "-", "--add", "--out", site.file, "--data-dir", site.dir + "/data", input=new.encode())
with open(site.dir + "/new.log", "w") as log:  # As the units `metalog@NAME` do.

    def node(name):
        return spawn(BIN, "node", "--config", site.file, "--name", name, stdout=log, stderr=log)

    storage, engine = node("storage3"), node("engine3")
advice = site.must("member", "add", "--config", site.file, "--host", new) + site.cli("status")[1]
for host in site.hosts()[:3] * (CONTROL or "restart the sequencers" in advice):
    site.restart(host)
    given(site.healthy(), f"{host} didn't come back")
given(until(lambda: "engine3" in site.cli("status", "--check")[1]), "the new engine isn't listed")
given(site.healthy(), "the grown cluster isn't healthy")
engine.send_signal(signal.SIGKILL)
time.sleep(10)
status, said = site.cli("status", "--check")
verdict(
    status != 0 and "engine3" in said,
    f"10 s after engine3 died, --check gave {status} and {said.splitlines()[0]!r}; it lists "
    f"engine3: {'engine3' in said}",
)
