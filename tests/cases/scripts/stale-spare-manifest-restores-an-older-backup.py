"""A restore gives the folder's newest backup, or fails. Here this release backs up, the host goes back to
0.4.0, and that backs up more into the same folder. Then one bit of the manifest flips.
--control: this release runs the cluster, and makes both backups.
"""

from pathlib import Path

from kit.callers import ids_of
from kit.case import CONTROL, given, must_run, run, verdict
from releases_kit import NEW, OLD, Releases

c = Releases(NEW if CONTROL else OLD)
log, folder = c.client(), c.dir + "/backup"
for name, binary in ("first", NEW), ("second", NEW if CONTROL else OLD):
    log.append("case", "", id=name)
    must_run(binary, "backup", folder, "--config", c.file)
manifest = Path(folder, "manifest")
content = bytearray(manifest.read_bytes())
content[len(content) // 2] ^= 1
manifest.write_bytes(content)
c.stop()
status, said = run(NEW, "restore", folder, "--dir", c.dir)
if status != 0:
    verdict(not CONTROL, f"the restore fails: {said}")
c.binaries = dict.fromkeys(c.nodes, NEW)
c.start()
given(c.healthy(), "the restored cluster didn't start")
kept = ids_of(c.client(), "case")
verdict(kept == ["first", "second"], f"the restored tag has {kept}, and the restore said: {said[:130]}")
