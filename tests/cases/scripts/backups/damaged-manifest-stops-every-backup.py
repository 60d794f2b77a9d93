"""docs/backups.md: "Each run verifies the folder's files and replaces damaged ones." A bit flips in the
folder's `manifest`. Right: the next backup succeeds, and can be restored. --control: it flips in the largest
other file.
"""

from pathlib import Path

from kit.backups import back_up
from kit.case import CONTROL, verdict
from kit.local import client_of, run_metalog, small_cluster

with small_cluster() as c:
    client_of(c).append("parcel/1", "x" * 10_000)
    folder = Path(back_up(c))
    others = (it for it in folder.rglob("*") if it.is_file() and it.name != "manifest")
    file = max(others, key=lambda it: it.stat().st_size) if CONTROL else folder / "manifest"
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)
    runs = [run_metalog("backup", folder, "--dir", c.dir) for _ in range(2)]
    check = run_metalog("restore", folder, "--check")
    verdict(
        check.returncode == 0, f"two backups exited with {[it.returncode for it in runs]}: {runs[1].stderr}"
    )
