"""The file systems of two storage nodes of three fail every write with EIO for longer than retention.age.
Right: "an outage deletes nothing". --role sequencer does so to the two following sequencers. The control
kills those nodes instead.
"""

import fcntl
import os
import struct
import time

from kit.case import CONTROL, Stopwatch, given, option, sh, verdict
from kit.network import Net

AGE = 15
EXT4_SHUTDOWN, KEEP_THE_JOURNAL = 0x8004587D, struct.pack("I", 1)
role = option("--role", "storage")

with Net(own_disks=role, settings=f'[retention]\nage = "{AGE}s"') as c:
    failed = [name for name in c.of(role) if name != c.leader()][:2]
    age = Stopwatch()
    c.fill("engine0", 5, "parcel")
    for name in failed:
        folder = os.open(c.path(name), os.O_RDONLY)
        given(os.path.ismount(c.path(name)), f"{name} has no disk of its own")
        c.stop(name) if CONTROL else fcntl.ioctl(folder, EXT4_SHUTDOWN, KEEP_THE_JOURNAL)
        os.close(folder)
    age.pause()
    end, answers = time.monotonic() + AGE + 5, []
    while time.monotonic() < end:
        answers.append(c.append("engine0", timeout=1)[0])
    given(not {200, 201} & set(answers), f"it was no outage: {answers}")
    age.resume()
    for name in failed:
        c.stop(name)
        sh(f"umount {c.path(name)} && mount -o loop {c.path(name)}.img {c.path(name)}")
        c.start(name)
    given(c.serves_within(["engine0"], 8), "it didn't serve again")
    status, page = c.http("engine0").get(tag="parcel")
    age.given_under(AGE / 2)
    verdict(status == 200 and len(page["records"]) == 5, f"the read got {status} {str(page)[:100]}")
