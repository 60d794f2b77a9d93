"""Retention keeps 8 s of the log, and one tag gets 40,000 small records a second. A replica whose round trips
take 80 ms loses its disk. Right: it is rebuilt within 40 s. The control spreads the load over 16 tags.
"""

import collections
import fcntl
import itertools
import multiprocessing
import os
import select
import shutil
import struct
import time

from kit.case import CONTROL, given, in_time, later, needs, option, sh, until, verdict
from kit.network import Net
from metalog import Entry

DELAY, RATE, BATCH, TAGS = option("--ms", 80) / 1000, option("--rate", 40_000), 500, 16 if CONTROL else 1
SETTINGS = f'[retention]\nage = "{option("--age", 8)}s"\n[storage]\nsegment = "4MiB"'


def slow_device():
    """What is routed by table 7 comes back after the delay."""
    needs(os.path.exists("/dev/net/tun"), "/dev/net/tun")
    tun, set_interface, bare_packets = os.open("/dev/net/tun", os.O_RDWR), 0x400454CA, 0x1001
    fcntl.ioctl(tun, set_interface, struct.pack("16sH22x", b"slow", bare_packets))
    sh("ip link set slow up txqueuelen 20000 && ip route add default dev slow table 7")
    sh("for file in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $file; done")
    return tun


def delay(tun):
    queue = collections.deque()
    while True:
        if select.select([tun], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)[0]:
            queue.append((time.monotonic() + DELAY, os.read(tun, 65536)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(tun, queue.popleft()[1])


def load(c):
    with c.client("engine0") as log:
        began = time.monotonic()
        for n in itertools.count():
            time.sleep(max(0, began + n * BATCH / RATE - time.monotonic()))
            log.append_batch(f"busy/{n % TAGS}", [Entry(b"", f"{n}-{i}") for i in range(BATCH)])


with Net(routed=True, sequencers=1, engines=1, shards=1, settings=SETTINGS) as c:

    def shard():
        return c.status()["shards"][0]

    def stored_mb():
        return {name: round((c.metric(name, "log_stored_bytes") or 0) / 1e6) for name in c.of("storage")}

    for work, argument in (delay, slow_device()), (load, c):
        process = multiprocessing.get_context("fork").Process(target=work, args=(argument,))
        process.start()
        later(process.kill)
    time.sleep(option("--age", 8) + 6)
    before = shard()
    lost = next(name for name in c.of("storage") if name != before["primary"])
    c.stop(lost)
    shutil.rmtree(c.path(lost))
    sh(f"ip rule add iif v{c.number[lost]} lookup 7")
    c.start(lost)
    began = time.monotonic()
    given(until(lambda: "starts again" in c.log(lost), 20), "its peers still had the whole log")
    is_whole = until(lambda: all(r["healthy"] for r in shard()["replica_status"]), 40, 1)
    took = time.monotonic() - began
    in_time(shard()["records"] - before["records"] > 0.8 * RATE * took, "the load was too slow")
    verdict(is_whole, f"{lost} is {'' if is_whole else 'not '}rebuilt after {took:.0f} s; MB: {stored_mb()}")
