"""Shard 0 is pinned to three storage nodes. A new node with the same `pinned_shards` is added, and then named
in `member replace`. docs/operations.md: "A storage node's pins pass to the new one, so give it the same
`pinned_shards` in the file". Right: it takes the old node's place. --control: it wasn't added before.
"""

from kit.case import BIN, CONTROL, given, run, verdict
from kit.network import Net

pins = {f"storage{n}": [0] for n in range(3)}
with Net(storage=6, engines=1, shards=4, pinned=pins) as net:

    def member(*words):
        return run(BIN, "member", *words, "--config", net.file, "--endpoint", net.address("engine0"))

    net.fill("engine0", 40)
    pins["storage6"] = [0]
    net.names.append("storage6")
    net.prepare("storage6")
    net.write_file()
    net.start("storage6")
    if not CONTROL:
        status, said = member("add", "storage6")
        given(status == 0, said)
    status, said = member("replace", "storage0", "storage6")
    verdict(status == 0, f"`member replace` gave {status}: {said[-250:]}")
