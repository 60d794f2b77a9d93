"""The manual: "Until you stop it, it fails its health check." A removed relay must answer /healthz with
503. The control removes a storage node.
"""

from kit.case import BIN, CONTROL, must_run, scratch, until, verdict
from kit.hosts import Local
from kit.local import Engine

root = scratch()
c = Local(root + "/c", "--engines", 1, "--shards", 2, "--relays", 2, "--storage", 4)
name = "storage3" if CONTROL else "relay1"
health = Engine(c.node(name)["http"])
must_run(BIN, "member", "remove", name, "--endpoint", c.node("engine0")["address"])
until(lambda: health.get("/healthz")[0] == 503, 12)
answer = health.get("/healthz")
verdict(answer[0] != 200, f"after its removal, {name} answers /healthz with {answer}")
