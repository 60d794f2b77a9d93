"""A tenant has a quota of 16 MiB, on a disk of 128 MiB. It stores a document with `if_last=0` and three
further tags, and the log is trimmed. Then it offers the document again and again, and each call is a
`conflict`, which is "not applied". Right: another tenant can still store 24 MiB, since "a quota keeps a
tenant from filling the disks" (docs/quotas.md).
--control: the log isn't trimmed. --full: the tenant is over its quota before it offers.
"""

import collections
import sys
import time

import metalog
from kit.case import CONTROL, MIB, given, verdict
from kit.secured import SecuredCluster, refused

with SecuredCluster(shards=8, settings={"storage.capacity": "128MiB", "retention.ids": "1s"}) as c:
    c.cli("quota", "set", "a", "--stored", "16MiB", "--prefix", "a/", *c.target(), "--timeout", 60)
    tenant = c.client(c.token("--append", "a/", "--tenant", "a"), retry=False, timeout=20)
    root = c.client()

    def offer():
        try:
            tenant.append("a/document", b"x" * (MIB // 2), also=["a/1", "a/2", "a/3"], if_last=0)
            return "appended"
        except metalog.MetalogError as error:
            return str(error.code)

    given(offer() == "appended", "the document wasn't stored")
    if not CONTROL:
        root.trim(root.append("other", "").seq + 1)
    for number in range(50):
        root.append(f"kept/{number}", "")
    if "--full" in sys.argv:
        given(any(refused(lambda: tenant.append("a/fill", b"x" * MIB)) for _ in range(40)), "it isn't full")
    answers, end = collections.Counter(), time.monotonic() + 30
    while not answers["disk_full"] and time.monotonic() < end:
        answers[offer()] += 1
        time.sleep(0.05)
    other = c.client(c.tenant("b/"), timeout=10)
    code = refused(lambda: [other.append("b/1", b"x" * MIB) for _ in range(24)])
    use = c.cli("quota", "list", *c.target()).splitlines()[-1]
    verdict(
        code is None,
        f"its calls got {dict(answers)}, and wrote {c.storage[0].metric('storage_links_total'):.0f} links. "
        f"Another tenant's appends {'failed as ' + code if code else 'worked'}. The quota: {use}",
    )
