"""A person's tag is erased after the nightly backup. Then a mistaken trim is mended by a restore on the same
disks, which still know of the erasure. docs/lifetime.md: erasing "can't be undone". Right: the data can't be
read again, or the restore names the tags to be erased anew. --control: the backup is taken after the erasure.
"""

from kit.backups import back_up, restore
from kit.case import CONTROL, verdict
from kit.local import client_of, run_metalog, small_cluster

with small_cluster() as c:
    client = client_of(c)
    client.append("person/7", "1 Park Row")
    backup = back_up(c)
    c.run("erase", "person/7", "--wait")
    if CONTROL:
        backup = back_up(c)
    client.trim(client.tail() + 1)
    said = restore(c, backup)
    read = run_metalog("read", "person/7", "--dir", c.dir)
    verdict("Park Row" not in read.stdout or "person/7" in said, f"a read gives {read.stdout or read.stderr}")
