"""A customer is erased, and comes back with a new address. The operator restores a point before that, and
erases the customer again before any record is appended. The point was too early, so a later one is restored.
Right: that refuses (docs/backups.md), or the address is erased. --control: a record precedes the erasure.
"""

import glob
import re
import shutil

from kit.case import CONTROL, given, scratch, until, verdict
from kit.standby import await_backup, backed_up_site, client_of, newest_backed_up

ADDRESS = b"2 Secret Street"
root = scratch()
place = root + "/backup"
site = backed_up_site(root + "/site", place)


def backed_up(seq):
    await_backup(place, seq)
    return re.search(r"This is point ([\d.]+),", site.must("restore", place, "--check"))[1]


def addresses():
    with client_of(site, timeout=60) as log:
        return [bytes(it.data) for it in log.records("depot") if it.tag == "customer/42"]


with client_of(site, timeout=60) as log:
    early = backed_up(log.append("customer/42", "1 Old Street").seq)
    log.erase("customer/42", wait=True)
    later = backed_up(log.append("customer/42", ADDRESS, also=["depot"]).seq)
site.must("down")

site.must("restore", place, "--point", early)
site.must("up")
for folder in glob.glob(site.dir + "/**/replaced-*", recursive=True):
    shutil.rmtree(folder)
with client_of(site, timeout=60) as log:
    if CONTROL:
        log.append("tests", "")
    log.erase("customer/42", wait=True)
    last = [log.append("tests", "").seq for _ in range(5)][-1]
given(until(lambda: newest_backed_up(place) == last, 60, 0.3), "the restored cluster isn't backed up")
site.must("down")

status, said = site.run("restore", place, "--point", later)
if status != 0:
    verdict("could bring erased data back" in said, "it refuses: " + said)
site.must("up")
found = addresses()
verdict(ADDRESS not in found, f"the depot has {found}. The restore said: {said}")
