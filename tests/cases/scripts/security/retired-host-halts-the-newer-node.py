"""A host is removed and another is added, both as docs/operations.md says, but the old host's service isn't
disabled. It boots while the new host restarts. Right: the new host's storage node runs on, and the cluster
becomes healthy. The control leaves the retired host off.
"""

import re
import shutil
import signal
from pathlib import Path

from kit.case import BIN, CONTROL, given, must_run, scratch, spawn, until, verdict
from kit.hosts import Hosts, append, ids, nodes_of
from kit.local import Engine

OLD, NEW = "127.0.0.4", "127.0.0.5"
c = Hosts(scratch() + "/c", [f"127.0.0.{i}" for i in (1, 2, 3, 4)], "--shards", 4)
c.start()
given(c.healthy(), "the cluster doesn't serve")
acked = append(c.url(), "r", 20)


def storage_on(host):
    return next(name for name in c.on(host) if c.nodes[name]["role"] == "storage")


def member(*words):
    status, said = c.cli("member", *words)
    given(status == 0, f"member {words[0]}: {said}")


retired = c.nodes[storage_on(OLD)]
member("remove", "--host", OLD)
for name in c.on(OLD):
    c.stop(name, number=signal.SIGTERM)
    del c.processes[name]
# The hosts share one file system here, so the retired one's folder and file are moved aside.
text = Path(c.file).read_text()
shutil.move(retired["dir"], c.dir + "/retired")
Path(c.dir, "retired.toml").write_text(text.replace(retired["dir"], c.dir + "/retired"))
Path(c.file).write_text("".join(part for part in re.split(r"(?m)^(?=\[)", text) if OLD + ":" not in part))

must_run(BIN, "config", "-", "--add", "--data-dir", c.dir + "/data", cwd=c.dir, input=NEW.encode() + b"\n")
c.nodes = {node["name"]: node for node in nodes_of(c.file)}
newer = storage_on(NEW)
given(c.nodes[newer]["dir"].startswith(c.dir), "the new node's folder is elsewhere")
c.start(*c.on(NEW))
member("add", "--config", c.file, "--host", NEW)
for name in [name for name, node in c.nodes.items() if node["role"] == "sequencer"]:
    c.stop(name, number=signal.SIGTERM)
    c.start(name)
    given(until(lambda name=name: Engine(c.url(name), 2).get("/healthz")[0] == 200), f"{name} isn't back")
given(c.healthy(), "the cluster isn't healthy with the new host")

c.stop(newer, number=signal.SIGTERM)
if not CONTROL:
    words = ("node", "--config", c.dir + "/retired.toml", "--name", retired["name"], "--insecure")
    old = spawn(BIN, *words)
    until(
        lambda: old.poll() is not None or Engine("http://" + retired["http"], 2).get("/healthz")[0] == 200, 8
    )
c.start(newer)
until(c.halted, 8)
right = not c.halted() and c.healthy() and ids(c.url()) == acked
verdict(right, f"the retired node is {retired['name']}, and the newer is {newer}; these halted: {c.halted()}")
