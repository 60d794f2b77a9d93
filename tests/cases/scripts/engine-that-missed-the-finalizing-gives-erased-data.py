"""A cluster from 0.4.0 is upgraded. An engine that joined through a seed has the new release, and can't reach
the sequencers while the upgrade is finalized. Later a storage node is cut off with it, and a tag is erased.
Right: at cluster version 2, "no read that begins afterwards gives their data" (docs/promises.md).
--control: the engine is cut off only after the finalizing.
"""

import signal
import time

import kit.network
from kit.case import BIN, CONTROL, given, old_binary, until, verdict

kit.network.BIN = old_binary("0.4.0")
with kit.network.Net(shards=1, engines=1, routed=True) as net:
    seq = net.append("engine0", "person/7", b"1 Park Row", timeout=30)[1]["seq"]
    kit.network.BIN = BIN
    for name in net.names:
        net.stop(name, signal.SIGTERM)
        net.start(name)
        given(until(lambda: net.cli("status", "--check").returncode == 0, 40), f"{name} didn't come back")
    sequencers = net.of("sequencer")
    net.prepare("extra")
    seeds = [word for name in sequencers for word in ("--seed", net.address(name))]
    net.start(
        "extra",
        *seeds,
        "--listen",
        net.address("extra"),
        "--http",
        f"{net.ip('extra')}:{7001 + 2 * net.number['extra']}",
    )

    def read(engine):
        status, page = net.http(engine).get(tag="person/7", upto=seq, timeout=8)
        return status, status == 200 and any(record.get("data") for record in page["records"])

    given(until(lambda: read("extra") == (200, True)), "the record can't be read: " + net.log("extra"))
    if not CONTROL:
        net.cut(["extra"], net.names)
    done = net.cli("upgrade", "finalize")
    given(done.returncode == 0, f"it wasn't finalized: {done.stderr}")
    time.sleep(2)
    replica = next(name for name in net.of("storage") if name != net.status()["shards"][0]["primary"])
    others = [name for name in net.names if name != replica]
    net.cut([replica, "extra"] if CONTROL else [replica], others)
    if not CONTROL:
        net.heal(["extra"], [replica])
    net.client("engine0").erase("person/7")
    given(read("engine0") == (410, False), "the record wasn't erased")
    status, has_data = read("extra")
    verdict(not has_data, f"the read got {status}, {'with' if has_data else 'without'} the erased data")
