"""docs/configuration.md: "If a header is a secret, let only the nodes' user read the file." A local cluster's
file has such a header and the mode 0600, and another cluster's backup is restored into it. Right: no file
that others may read has the header afterwards. The control restores the cluster's own backup.
"""

import os
from pathlib import Path

from kit.case import CONTROL, scratch, verdict
from kit.hosts import Local

SECRET = "Bearer 7c1f09e2"
SMALL = ("--shards", 2, "--engines", 1, "--set", "storage.segment=1MiB")

os.umask(0o022)
root = scratch()
c = Local(root + "/c", *SMALL)
source = c if CONTROL else Local(root + "/lost", *SMALL)
source.must("append", "parcel/1", "scanned")
source.must("backup", root + "/backup")
c.must("down")
os.chmod(c.file, 0o600)
with open(c.file, "a") as file:
    file.write('\n[[function]]\nprefix = "ship/"\nurl = "http://127.0.0.1:9000/"\n')
    file.write(f'headers = {{ Authorization = "{SECRET}" }}\n')
c.must("restore", root + "/backup")
modes = {
    it.name: it.stat().st_mode & 0o777
    for it in Path(c.dir).iterdir()
    if it.is_file() and SECRET in it.read_text()
}
verdict(
    not any(mode & 0o044 for mode in modes.values()),
    "the header is in " + ", ".join(f"{name} (mode {mode:o})" for name, mode in sorted(modes.items())),
)
