"""docs/quotas.md: a quota limits how much a tenant may store, and keeps it from filling the disks.
docs/managing-workflows.md: no quota counts a schedule's records, "so a tenant's token also needs the admin
right". A tenant without that right may store 64 KiB, and is full. For 4 s each, it then repeats `unschedule`
of schedules that don't exist, and `resume_schedule` of one that an admin has set for it and paused. Neither
may make the log grow by more than the whole quota. --control: it repeats plain appends.
"""

import contextlib
import itertools
import time

from kit.case import CONTROL, finish, given, until
from kit.secured import SecuredCluster
from metalog import MetalogError, workflow

QUOTA = 64 << 10

with SecuredCluster() as cluster:
    admin = cluster.client()
    cluster.cli("quota", "set", "acme", "--stored", "64KiB", "--prefix", "acme/", *cluster.target())
    tenant = cluster.client(
        cluster.token("--tenant", "acme", "--read", "acme/", "--append", "acme/"), timeout=1
    )
    workflow.schedule(admin, "acme/report/", "@daily", "x" * 16_000)
    workflow.pause_schedule(admin, "acme/report/")

    def is_full():
        try:
            tenant.append("acme/filler", b"x" * 16_000)
        except MetalogError as error:
            return error.code == "disk_full"

    given(until(is_full, 30, 0.2), "the quota never refused an append")
    calls = {
        "unschedule": lambda n: workflow.unschedule(tenant, f"acme/{n:0190}"),
        "resume": lambda n: workflow.resume_schedule(tenant, "acme/report/"),
    }
    findings = []
    for label, call in ({"append": lambda n: is_full()} if CONTROL else calls).items():
        tail, end = admin.tail(), time.monotonic() + 4
        for n in itertools.takewhile(lambda _, end=end: time.monotonic() < end, range(2000)):
            with contextlib.suppress(MetalogError):
                call(n)
        sizes = [len(it.data) + len(it.tag) + len(it.id) for it in admin.records(None, after=tail)]
        seen = f"a full tenant added {len(sizes)} records of {sum(sizes) >> 10} KiB"
        findings.append((label, sum(sizes) <= QUOTA, seen))
    finish(findings)
