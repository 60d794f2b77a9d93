"""A bit flips in a backup's `manifest`. docs/backups.md: "Each run verifies the folder's files and replaces
damaged ones". So the next run must leave a sound backup. In the control the bit flips in a piece.
"""

from pathlib import Path

from kit.case import BIN, CONTROL, given, run, scratch, verdict
from kit.hosts import Local, append

root = scratch()
c, folder = Local(root + "/c", "--shards", 2, "--set", "storage.segment=4MiB"), Path(root, "backup")
given(len(append(c.url(), "a", 20)) == 20, "appends failed")
c.must("backup", folder)
file = next(folder.glob("*.metalog-piece" if CONTROL else "manifest"))
data = bytearray(file.read_bytes())
data[len(data) // 2] ^= 1
file.write_bytes(data)
again, check = c.run("backup", folder), run(BIN, "restore", folder, "--check")
verdict(again[0] == 0 and check[0] == 0, f"the next backup: {again}, and the check: {check}")
