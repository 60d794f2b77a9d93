"""A storage node that is lost for `sequencer.rebuild_after` has its replicas rebuilt on a spare node, and
to replace a lost host you "add it and then remove the lost one". Here one of three nodes' disks hangs for
good, under steady appends, while its process runs on. The operator adds a fourth node. `member add` must
end, and every shard must get three healthy replicas again. `rebuild_after` is 2 s, and the case waits 40 s.
--control: the node's process hangs, and not its disk.
"""

import signal
import time

from kit.callers import Prober
from kit.case import BIN, CONTROL, run, until, verdict
from kit.network import Net

SETTINGS = '[sequencer]\nrebuild_after = "2s"\n[storage]\nsegment = "4MiB"'

with Net(storage=3, engines=1, shards=4, own_disks="storage0", settings=SETTINGS) as net:
    log = net.client("engine0")
    Prober(lambda: log.append(f"parcel/{time.monotonic()}", "scanned"), 0.01)
    time.sleep(1)
    if CONTROL:
        net.send("storage0", signal.SIGSTOP)
    else:
        net.freeze("storage0")
    time.sleep(3)

    net.names.append("storage3")
    net.prepare("storage3")
    net.write_file()
    net.start("storage3")
    words = ["member", "add", "storage3", "--config", net.file, "--endpoint", net.address("engine0")]
    status, said = run(BIN, *words, timeout=30)

    def summary():
        return net.cli("status").stdout.partition("\n")[0]

    whole = until(lambda: "under-replicated" not in summary(), 10)
    ending = "still waits after 30 s" if status is None else f"ended with {status}"
    verdict(status == 0 and whole, f"member add {ending}: {said.splitlines()[-1]} Status: {summary()}")
