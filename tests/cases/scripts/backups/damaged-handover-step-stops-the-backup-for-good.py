"""docs/backups.md: "If it finds an object lost or damaged, it copies the cluster anew." A handover was once
asked for and cancelled, which left two small objects. One gets a flipped bit, and the cluster restarts.
Right: the backup goes on, so that a record appended afterwards can be restored. --control: no bit is flipped.
"""

from pathlib import Path

from kit.case import CONTROL, given, scratch, until, verdict
from kit.standby import Standby, await_backup, backed_up_site, client_of, newest_backed_up

root = scratch()
place = root + "/backup"
site = backed_up_site(root + "/site", place)
await_backup(place, client_of(site).append("orders", "first").seq)
standby = Standby(root + "/standby", place)
site.must("down")
status, said = standby.run("promote", place, "--timeout=1")
given(status != 0 and "cancelled" in said, said)
if not CONTROL:
    step = min(Path(place, "handovers").iterdir())
    content = bytearray(step.read_bytes())
    content[len(content) // 2] ^= 1
    step.write_bytes(content)
site.must("up")

last = client_of(site).append("orders", "second").seq
goes_on = until(lambda: newest_backed_up(place) == last, 40, 1)
verdict(
    goes_on,
    f"the backup has {newest_backed_up(place)} of {last} records: {site.status()['backup']}. "
    + ("" if goes_on else standby.run("promote", place, "--force")[1]),
)
