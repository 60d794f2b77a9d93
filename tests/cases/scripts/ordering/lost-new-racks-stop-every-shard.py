"""Three storage nodes share a rack, and two nodes in two new racks are added. Both newcomers are lost before
they have copied anything. The three replicas that have all the data are untouched. Right: those serve, at the
latest once `sequencer.rebuild_after` has passed, and the newcomers can be removed. The control puts both in
one new rack.
"""

import os
import time
from pathlib import Path

from kit.case import BIN, CONTROL, finish, given, sh, spawn, until
from kit.network import Net

NEW = ("storage3", "storage4")
RACKS = dict(storage0="a", storage1="a", storage2="a", storage3="b", storage4="b" if CONTROL else "c")


class Racks(Net):
    def write_file(self):
        super().write_file()
        text = Path(self.file).read_text()
        for name, rack in RACKS.items():
            text = text.replace(f'domain = "{name}"', f'domain = "{rack}"')
        Path(self.file).write_text(text)

    def begin_member(self, *words):
        return spawn(BIN, "member", *words, "--endpoint", self.address("engine0"))


with Racks(routed=True, shards=2, engines=1, settings='[sequencer]\nrebuild_after = "5s"') as c:
    with c.client("engine0", timeout=60) as client:
        for i in range(200):
            client.append(f"load/{i}", os.urandom(128 << 10))
    for name in NEW:
        c.names.append(name)
        c.prepare(name)
        c.write_file()
        # A slow link stands in for a long log.
        sh(f"tc qdisc add dev v{c.number[name]} root tbf rate 8mbit burst 64k latency 20ms")
        c.start(name)
    additions = [c.begin_member("add", name, "--config", c.file) for name in NEW]
    wanted = 4 if CONTROL else 5
    given(until(lambda: any(len(s["replicas"]) >= wanted for s in c.status()["shards"])), "no move began")
    for name in NEW:
        c.stop(name)
    for command in additions:
        command.kill()
    time.sleep(1)
    by_itself = c.serves_within(["engine0"], 25)
    print(c.cli("status").stdout)
    removals = [c.begin_member("remove", name) for name in NEW]
    until(lambda: None not in [command.poll() for command in removals], 25)
    statuses, afterwards = [command.poll() for command in removals], c.serves_within(["engine0"], 5)
    finish(
        [
            ("by itself", by_itself, f"seconds until appends worked: {by_itself}"),
            (
                "removing both",
                afterwards,
                f"exit statuses {statuses}; seconds until appends worked: {afterwards}",
            ),
        ]
    )
