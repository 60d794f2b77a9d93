"""A cluster has one sequencer. A storage node is added, and the sequencer restarts before that node's first
start. Right: once all nodes run, the cluster serves its records with no further command. The control starts
the node before the restart. --sequencers 2.
"""

from pathlib import Path

from kit.case import CONTROL, free_port, given, option, until, verdict
from kit.core_log import cluster
from kit.nodes import Nodes, command

c, client = cluster(more=("--sequencers", option("--sequencers", 1)))
client.append("orders", b"paid", id="first")
file = Path(c.file)
file.write_text(
    f'{file.read_text()}\n[[node]]\nname = "storage3"\nrole = "storage"\ndir = "storage3"\nloops = 1\n'
    f'domain = "new"\naddress = "127.0.0.1:{free_port()}"\nhttp = "127.0.0.1:{free_port()}"\n'
)
grown = Nodes(c.file)


def add():
    endpoint = c.nodes["engine0"]["address"]
    command("member", "add", "storage3", "--config", c.file, "--endpoint", endpoint, timeout=2)
    return any(node["name"] == "storage3" for node in c.status()["nodes"])


given(until(add, 30), "the node wasn't added")
if CONTROL:
    grown.start("storage3")
    given(c.healthy() and until(lambda: grown.files("storage3", "anchor*")), "the node didn't join")
c.stop(*c.named("sequencer"))
c.start(*c.named("sequencer"))
if not CONTROL:
    grown.start("storage3")
serves = c.healthy(40) and c.ids("orders") == ["first"]
verdict(serves, f"the sequencer says {c.engine('sequencer0').get('/healthz')}")
