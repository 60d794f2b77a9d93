"""A cluster has a single backup in a folder. The operator turns the continuous backup on, with that folder as
its place. (The other way round, `metalog backup` refuses.) A tag is then erased. Right: either `status` names
the mistake, or the sweep takes the tag's bytes out of the folder. --control: the continuous backup gets a new
folder.
"""

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Local
from kit.standby import SMALL, client_of, files_with, newest_backed_up

root, secret = scratch(), b"1 Park Row"
single = root + "/backups"
place = root + "/continuous" if CONTROL else single
site = Local(root + "/site", *SMALL, "--shards=2")
client_of(site).append("ann", secret)
site.must("backup", single)
site.must("down")
with open(site.file, "a") as file:
    file.write(f'\n[backup]\nurl = "{place}"\nsweep = "1s"\n')
site.must("up")
last = client_of(site).append("bob", "2 Park Row").seq
given(
    until(lambda: newest_backed_up(place) == last or site.status()["backup"]["problem"], 30),
    "no backup began",
)
if problem := site.status()["backup"]["problem"]:
    verdict(True, problem)
site.must("erase", "ann", "--wait")
is_swept = until(lambda: not files_with(place, secret), 15, 0.5)
verdict(
    is_swept,
    f"{files_with(place, secret)} have the erased data. {site.status()['backup']}. "
    f"The next single backup: {site.run('backup', single)[1]}",
)
