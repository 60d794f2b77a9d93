"""A restored copy takes the backup over, and the original stops. It has no standby. Right: its refusals don't
just say that it hands over to one, for which `promote --cancel` would be the cure. --control: the copy has no
`[backup]`, as in a drill.
"""

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Local
from kit.standby import SMALL, await_backup, backed_up_site

root = scratch()
place = root + "/backup"
original = backed_up_site(root + "/original", place)
await_backup(place, int(original.must("append", "orders", "first")))
copy = Local(root + "/copy", start=False)
copy.must("restore", place, *SMALL, *([] if CONTROL else [f"--set=backup.url={place}", "--take-over"]))
copy.must("up")
given(CONTROL or until(lambda: "NOT SERVING" in original.run("status")[1]), "the original serves on")
said = original.run("append", "orders", "second", "--timeout=2")[1]
verdict("standby" not in said or "backup" in said, said)
