"""docs/state.md: `size()` and `metalog_queue_oldest_age_seconds` show the backlog. A queue whose consumers
are down has a reminder for next week, and then gets jobs with a delay of a second. Right: five seconds later
its oldest job has been due for about four. --control: it has no reminder.
"""

import time

import metalog
from kit.case import CONTROL, verdict
from kit.local import client_of, small_cluster

with small_cluster(engines=1) as c, client_of(c) as client:
    mail = metalog.Queue(client, "mail")
    if not CONTROL:
        mail.put("reminder", delay=7 * 86_400)
    mail.put_many([metalog.NewJob(number, delay=1) for number in range(50)])
    time.sleep(5)
    size = mail.size()
    verdict(size.oldest_age > 3, f"{size}, and `metalog queue` says: {c.run('queue', 'mail')}")
