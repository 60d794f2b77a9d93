"""A user runs `metalog up --set backup.url=~/backups`. No shell expands that `~`, since `backup.url` is no
variable's name. Another gives `--set backup.url=backups`, a path from the working folder like `--dir`'s.
`up` must refuse the place, or the backup must be there. It must not go inside the cluster's own folder,
with `status` content, and so be lost together with the cluster.

With --control the paths are absolute.
"""

import os
import shutil
import time

from kit.case import BIN, CONTROL, finish, given, later, run, scratch, until


def attempt(typed):
    home = scratch()
    options = {"cwd": home, "env": {**os.environ, "HOME": home}}
    shell = lambda line: run("bash", "-c", line.replace("metalog ", BIN + " "), **options)  # noqa: E731
    later(lambda: shell("metalog down"))
    os.mkdir(home + "/backups")
    place = home + "/backups" if CONTROL else typed
    status, said = shell(f"metalog up --shards 2 --set storage.segment=4MiB --set backup.url={place}")
    if status:
        return typed, not CONTROL and "backup" in said, f"refused: {said}"
    given(shell("metalog append order/1 paid")[0] == 0, "no append")
    given(
        until(lambda: "s behind" in (it := shell("metalog status")[1]) and "catching" not in it), "no backup"
    )
    time.sleep(2)
    health = [it for it in shell("metalog status")[1].splitlines() if it.startswith(("Healthy", "Backup"))]
    shell("metalog down")
    inside = sorted({"~", "backups"} & set(os.listdir(home + "/.metalog")))
    shutil.rmtree(home + "/.metalog")
    status, said = shell(f"metalog restore {place} --check")
    return typed, status == 0, f"status said {health}, .metalog had {inside}, and once that is lost: {said}"


finish([attempt("~/backups"), attempt("backups")])
