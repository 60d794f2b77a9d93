"""Shard 0 is pinned to three storage nodes, and three others have the remaining shards. One of the pinned
nodes dies. The operator then adds a fourth node for the other shards, which are all healthy.
docs/operations.md: `member add` "doesn't wait for one whose process has ended, and says so", and "a storage
node takes over some of the replicas". Right: the command ends. --control: the pinned node stays up.
"""

import time

from kit.case import BIN, CONTROL, given, run, until, verdict
from kit.network import Net

pins = {f"storage{n}": [0] for n in range(3)}
with Net(storage=6, engines=1, shards=8, pinned=pins, settings='[sequencer]\nrebuild_after = "2s"') as net:
    net.fill("engine0", 40)
    if not CONTROL:
        net.stop("storage0")
        given(until(lambda: net.cli("status", "--check").returncode), "status doesn't miss it")
    time.sleep(4)
    net.names.append("storage6")
    net.prepare("storage6")
    net.write_file()
    net.start("storage6")
    endpoint = net.address("engine0")
    status, said = run(
        BIN, "member", "add", "storage6", "--config", net.file, "--endpoint", endpoint, timeout=75
    )
    verdict(
        status == 0, f"`member add` {'still runs' if status is None else f'gave {status}'}: {said[-200:]}"
    )
