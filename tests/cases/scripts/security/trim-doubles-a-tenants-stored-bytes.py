"""A tenant with `--stored 2MiB` appends one batch of 1.5 MiB to a held tag. An
operator trims the log before its tail. Right: the trim doesn't raise the tenant's count past its quota, so
it can still append. With --control the trim also passes the last record.
"""

import time

from kit.case import CONTROL, MIB, given, verdict
from kit.secured import SecuredCluster, refused
from metalog import Entry

with SecuredCluster() as c:
    root = c.client()
    acme = c.client(c.token("--tenant", "acme", "--read", "acme/", "--append", "acme/"))
    c.cli("quota", "set", "acme", "--stored", "2MiB", "--prefix", "acme/", *c.target())
    time.sleep(1)

    def counted_mib():
        usage = c.engine.http(c.root).call("GET", "/v1/quotas")[1]["quotas"][0]["usage"]
        return round(usage["stored_bytes"] / MIB, 1)

    acme.append_batch("acme/import", [Entry(b"x" * 65536, str(i)) for i in range(24)], hold=True)
    time.sleep(2)
    before = counted_mib()
    given(before < 2, f"it is counted as {before} MiB")
    root.trim(root.tail() + CONTROL)
    time.sleep(5)
    error = refused(lambda: acme.append("acme/import", b"done"))
    verdict(
        not error, f"the trim took its count from {before} to {counted_mib()} MiB, and an append got {error}"
    )
