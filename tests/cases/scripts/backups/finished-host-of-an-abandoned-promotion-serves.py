"""A forced promotion is given up after the standby's host has finished it. The old site is restored in place,
takes the backup over, and goes on. Later that host's nodes are started. Right: only one site acknowledges
appends. --control: the standby was down, so its host hadn't finished.
"""

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import append
from kit.standby import Standby, await_backup, backed_up_site

root = scratch()
place = root + "/backup"
main = backed_up_site(root + "/main", place)
given(len(append(main.url(), "early", 10)) == 10, "the first appends failed")
await_backup(place, 10)
spare = Standby(root + "/spare", place)
if CONTROL:
    spare.kill()
main.must("down")
spare.must("promote", place, "--force")
given(CONTROL or until(lambda: spare.process.poll() == 0, 30), "the host didn't finish: " + spare.said())
main.must("restore", place, "--take-over")
main.must("up")
given(len(append(main.url(), "late", 20)) == 20, "the restored site doesn't serve")
await_backup(place, 30)

if CONTROL:
    spare.start()
if until(lambda: spare.process.poll() == 0, 8):  # The nodes start once `standby` has succeeded.
    spare.run("up")
answers = [site.run("append", "both", "x", "--timeout", 5) for site in (main, spare)]
given(answers[0][0] == 0, answers[0][1])
verdict(answers[1][0] != 0, f"the two sites answer an append with {[said for _, said in answers]}")
