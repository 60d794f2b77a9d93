"""An engine may open 2,048 files. 1,000 functions of one tenant run one after another, each with a token of
its own. Each puts a job, and closes its client. Right: all succeed, and so does a consumer afterwards, since
the tenant never has two connections. --control: they append a record.
"""

import time

import metalog
from kit.case import CONTROL, verdict
from kit.secured import SecuredCluster

with SecuredCluster(open_files=2048) as c:

    def function(number, work):
        token = c.token(
            "--read", "a/", "--append", "a/", "--tenant", "a", "--expires", f"{3600 + 100 * number}s"
        )
        try:
            with c.client(token) as client:
                work(client)
        except metalog.MetalogError as error:
            return str(error)

    def produce(client):
        client.append("a/parcels", "1") if CONTROL else metalog.Queue(client, "a/labels").put(1)

    count = next((number for number in range(1000) if function(number, produce)), 1000)
    time.sleep(15)
    error = function(1000, lambda client: metalog.Queue(client, "a/labels").take())
    verdict(
        count == 1000 and not error, f"{count} functions succeeded, and a later consumer's error was {error}"
    )
