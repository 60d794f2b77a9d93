"""Production backs up continuously, and has a standby. Someone restores the backup on other hosts for a
drill, and leaves `[backup]` in their file. Production goes on, and acknowledges ten more records. Later the
operator checks the standby, and hands over to it without force. Right: either one of those commands refuses,
or the new site has the ten records, and none of the drill's. --control: the drill's file has no `[backup]`.
"""

import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.far_store import SMALL, Standby, await_backup, backed_up_site, client_of
from kit.hosts import Local
from metalog import MetalogError

root = scratch()
place = root + "/bucket"
production = backed_up_site(root + "/production", place)
log = client_of(production)
await_backup(place, log.append("orders", "before", id="before").seq)
standby = Standby(root + "/standby", place)

drill = Local(root + "/drill", start=False)
is_restored = drill.run("restore", place, *SMALL, *([] if CONTROL else [f"--set=backup.url={place}"]))[0] == 0
if is_restored and drill.run("up")[0] == 0:
    client_of(drill).append("orders", "a test", id="drill")
time.sleep(8)
acknowledged = ["before", *(f"real {n}" for n in range(10))]
for id in acknowledged[1:]:
    log.append("orders", "", id=id)
time.sleep(3)

if not until(standby.is_ready, 20) or (said := standby.run("promote", place, "--timeout=20"))[0] != 0:
    verdict(True, "the handover was refused")
given(standby.process.wait(40) == 0, "the standby failed")
standby.must("up")
kept = [record.id for record in client_of(standby).records("orders")]
try:
    old = f"still takes appends, as number {log.append('orders', '', timeout=3).seq}"
except MetalogError:
    old = "has stopped"
verdict(kept == acknowledged, f"promote said {said[1]!r}. The new site has {kept}, and production {old}")
