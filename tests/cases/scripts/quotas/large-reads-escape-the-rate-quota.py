"""A tenant with `--rate 100` has a job that reads 40 histories of 4 MiB at once, every 11 s. "A call counts
once more for each 16 KiB that it appends or reads", so one run uses the rate of 100 s. Right: even if the
first run is let through whole, the next three get at most twice the rate. With --control the job makes its
reads one after the other.
"""

import time

import metalog
from kit.case import CONTROL, MIB, verdict
from kit.secured import SecuredCluster
from metalog import request

RATE, PERIOD_S, READS = 100, 11, 40

with SecuredCluster() as c:
    acme = c.client(c.token("--tenant", "acme", "--read", "acme/", "--append", "acme/"))
    for _ in range(4):
        acme.append("acme/history", b"x" * (MIB - 1000))
    c.cli("quota", "set", "acme", "--rate", RATE, *c.target())
    time.sleep(1)

    runs, read = [], request.read("acme/history", timeout=3)
    for _ in range(4):
        end, pages = time.monotonic() + PERIOD_S, []
        while len(pages) < READS and time.monotonic() < end - 3:
            pages += acme.gather([read] * (1 if CONTROL else READS))
        pages = [it for it in pages if not isinstance(it, metalog.MetalogError)]
        runs.append(sum(1 + sum(len(it.data) for it in page.records) // 16384 for page in pages))
        time.sleep(max(0, end - time.monotonic()))
    rate = sum(runs[1:]) / (3 * PERIOD_S)
    verdict(
        rate <= 2 * RATE,
        f"the runs' reads count as {runs} calls: after the first, {rate:.0f} a second, with a quota "
        f"of {RATE}",
    )
