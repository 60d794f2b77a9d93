"""A tenant's job is to be retried in an hour. The tenant puts and finishes other jobs, one at a time, and the
log is trimmed after every five. Right: trims give the finished jobs' bytes back, so the queue works on.
--control: the first job has a queue of its own.
"""

import time

import metalog
from kit.case import CONTROL, given, verdict
from kit.secured import SecuredCluster, refused

with SecuredCluster() as c:
    c.cli("quota", "set", "a", "--stored", "2MiB", "--prefix", "a/", *c.target(), "--timeout", 60)
    root, client = c.client(), c.client(c.token("--read", "a/", "--append", "a/", "--tenant", "a"))
    mail, first = metalog.Queue(client, "a/mail"), metalog.Queue(client, "a/other" if CONTROL else "a/mail")
    first.put("a letter that bounces")
    first.take()[0].retry(after=3600)
    for done in range(60):
        if code := refused(lambda: mail.put("x" * 60_000, timeout=5)):
            given(code == "disk_full", f"a put failed as {code}")
            verdict(
                False, f"the tenant is full after {done} finished jobs, at a depth of {mail.size().depth}"
            )
        mail.take()[0].ack()
        if done % 5 == 0:
            root.trim(root.tail() + 1)
            time.sleep(1.5)
    verdict(True, "all 60 jobs were done")
