"""A tag has lost a record to a trim, and the window of IDs has passed. Programs append to it over HTTP, with
an ID and without `since`. Right: curl -L and Node's fetch each make one record, and their repeats are
duplicates. It also prints what programs get that follow no redirect. --control: nothing is trimmed.
"""

import subprocess
import time
import urllib.error
import urllib.request

from kit.case import CONTROL, verdict
from kit.local import Cluster, client_of

FETCH = """const [url, id] = process.argv.slice(1);
fetch(url, { method: "POST", body: "x", headers: { "Idempotency-Key": id } })
  .then((it) => console.log(String(it.status)));"""
with Cluster(shards=1, engines=1, set="retention.ids=1s") as c, client_of(c) as log:
    url = c.urls()[0].rstrip("/") + "/v1/records?tag=invoice/9"
    first = log.append("invoice/9", b"").seq
    if not CONTROL:
        log.trim(first + 1)
    time.sleep(4)

    def said(*command):
        return subprocess.run(command, capture_output=True, text=True).stdout.strip()

    def curl(id, *flags):
        return said("curl", "-so/dev/null", "-w%{http_code}", *flags, "-dx", f"-HIdempotency-Key: {id}", url)

    def with_urllib(id):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return opener.open(urllib.request.Request(url, b"x", {"Idempotency-Key": id})).status
        except urllib.error.HTTPError as error:
            return error.code

    got = [curl("a", "-L"), curl("a", "-L"), *(said("node", "-e", FETCH, url, "b") for _ in range(2))]
    print(f"curl without -L: {curl('c')}; urllib: {with_urllib('d')}")
    verdict(got == ["201", "200", "201", "200"], f"curl -L and fetch got {got}")
