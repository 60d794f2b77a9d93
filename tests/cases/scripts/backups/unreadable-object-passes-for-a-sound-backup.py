"""docs/backups.md: if the backup "finds an object lost or damaged, it copies the cluster anew", and it
forbids only rules that expire objects. Here a lifecycle rule has moved the oldest quarter of the objects to
Glacier, so S3 answers a get of them with 403 InvalidObjectState. The log is never trimmed, so every restore
needs them. The backup's own spot checks run into them again and again. Right: then the newest point can be
restored, or `status --check` mostly fails. --control: S3 says that those objects are gone.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.s3_store import Site, Store, error

PLACE = "s3://log/prod"
store = Store()
site = Site(PLACE, "backup.keep=16s")  # A spot check every 2 s, in place of every 5 minutes.
with site.client() as client:
    for number in range(160):
        client.append(f"order/{number}", "paid")
        time.sleep(0.1)
        if number == 35:
            archived = {"/log/" + key for key in store.keys("prod/life-1/stream")}
site.catch_up()
given(archived, "no object was listed")
refused = []


def with_glacier(request):
    if request.method == "GET" and request.path in archived:
        refused.append(request.path)
        return error(404, "NoSuchKey") if CONTROL else error(403, "InvalidObjectState")
    return request.forward()


store.rule = with_glacier
given(until(lambda: refused, 30), "no spot check met an archived object")
checks = []
for _ in range(40):
    checks.append(site.run("status", "--check")[0] == 0)
    time.sleep(0.5)
met = len(refused)
status, said = site.run("restore", PLACE, "--check")
verdict(
    status == 0 or sum(checks) < len(checks) / 2,
    f"the backup met an archived object {met} times. `status --check` passed {sum(checks)} of {len(checks)}"
    f" times, with {site.backup()}. The restore: {said.splitlines()[-1]}",
)
