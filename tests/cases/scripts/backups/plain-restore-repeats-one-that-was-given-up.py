"""An operator restores an early point, sees that it is the wrong one before starting the cluster, and runs a
plain restore. Right: that gives the newest point, or refuses and names it. --control: there is no first
restore.
"""

import re

from kit.case import CONTROL, scratch, verdict
from kit.far_store import await_backup, backed_up_site, client_of

root = scratch()
place = root + "/bucket"
site = backed_up_site(root + "/site", place)
for number in range(3):
    await_backup(place, client_of(site).append("orders", str(number)).seq)
site.must("down")
if not CONTROL:
    site.must("restore", place, "--upto", "1")
status, said = site.run("restore", place)
if status != 0 and (newest := re.search(r"--point (\S+), through record 3", said)):
    site.must("restore", place, "--point", newest[1])
site.must("up")
kept = [record.seq for record in client_of(site).records("orders")]
verdict(kept == [1, 2, 3], f"the log has {kept}. The plain restore said {said[:400]!r}")
