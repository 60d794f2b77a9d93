"""A record has several further tags, of which one is held. Its home tag is erased, a trim passes it, and the
window of IDs ends. Its append is then repeated, and fails with `trimmed`, as it should. Right: the erased
data is in no node's files and not in the backup. --control: there is no repeat.
"""

import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.standby import await_backup, backed_up_site, client_of, files_with
from metalog import MetalogError

root, secret = scratch(), b"1 Park Row"
place = root + "/backup"
site = backed_up_site(root + "/site", place, "--set=backup.sweep=1s", "--set=retention.ids=1s", shards=4)
log, depots = client_of(site), [f"depot/{number}" for number in range(12)]
log.append(depots[0], "opened", hold=True)
seq = log.append("ann", secret, id="address", also=depots).seq
log.erase("ann", wait=True)
log.trim(seq + 1)
time.sleep(22)
given(not files_with(root, secret), "the erasure left data")

answer = "no repeat"
if not CONTROL:
    try:
        answer = log.append("ann", secret, id="address", also=depots)
    except MetalogError as error:
        answer = error.code
    given(answer == "trimmed", f"the repeat got {answer}")
await_backup(place, [log.append(depot, "closed").seq for depot in depots][-1])
until(lambda: not files_with(root, secret), 10, 1)
found = files_with(root, secret)
verdict(not found, f"after {answer}, these files have the erased data: {found}. {site.status()['backup']}")
