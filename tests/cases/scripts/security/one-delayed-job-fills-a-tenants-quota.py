"""A tenant puts one reminder for next week into a queue. Then it puts and finishes other jobs, one at
a time, and the log is trimmed after every ten.
Right: trims take the jobs that are done and give their bytes back (docs/quotas.md), so the queue works on.
--control: the reminder has a queue of its own.
"""

import time

import metalog
from kit.case import CONTROL, verdict
from kit.secured import SecuredCluster

with SecuredCluster() as c:
    c.cli("quota", "set", "a", "--stored", "8MiB", "--prefix", "a/", *c.target(), "--timeout", 60)
    root, client = c.client(), c.client(c.token("--read", "a/", "--append", "a/", "--tenant", "a"))
    mail = metalog.Queue(client, "a/mail")
    metalog.Queue(client, "a/reminders" if CONTROL else "a/mail").put("a reminder", delay=7 * 86400)
    for done in range(300):
        try:
            mail.put("x" * 60_000)
            mail.take()[0].ack()
        except metalog.MetalogError as error:
            (held,) = root.held("a/mail/$items")
            verdict(
                False,
                f"after {done} jobs, the depth is {mail.size().depth} and {held.records} are held: {error}",
            )
        if done % 10 == 0:
            root.trim(root.tail() + 1)
            time.sleep(1)
    verdict(True, "all 300 jobs were done")
