"""A cluster from 0.4.0 is upgraded. An engine that joined through a seed has the new release, and is cut off
before the cluster leaves version 1. Later a storage node is cut off with it, and a tag is erased.
Right: "no read that begins afterwards gives their data" (docs/promises.md).
--control: the engine is cut off only afterwards.
"""

import contextlib
import signal
import time

import kit.network
from kit.case import BIN, CONTROL, given, old_binary, until, verdict


def attempt(call):
    with contextlib.suppress(OSError):
        return call()


kit.network.BIN = old_binary("0.4.0")
with kit.network.Net(shards=1, engines=1, routed=True) as net:
    seq = net.append("engine0", "person/7", b"1 Park Row", timeout=30)[1]["seq"]
    for name in net.names:
        net.stop(name, signal.SIGTERM)
    kit.network.BIN = BIN
    for name in net.names:
        if name != "engine0":  # The version can't rise without it.
            net.start(name)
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

    def has_first_version():
        return "version 1" in str(net.http("extra").get(tag="person/7", timeout=1)[1])

    given(until(lambda: attempt(has_first_version) is True, 40), "it has no metalog: " + net.log("extra"))
    if not CONTROL:
        net.cut(["extra"], net.names)
    net.start("engine0")
    given(until(lambda: attempt(lambda: read("engine0")) == (200, True), 40), "the record can't be read")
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
