"""An upgrade pauses no function, and until it is finalized this release writes only what 0.4.0 would. Here
the operator takes the way back: restores a backup of 0.4.0, installs 0.4.0, starts it, and resumes the
functions. Later the cluster is upgraded again. --control: 0.4.0 is installed before the restore.
"""

from kit.case import CONTROL, free_port, given, must_run, verdict
from releases_kit import NEW, OLD, Releases

c = Releases(OLD, f"--function=ship/=http://127.0.0.1:{free_port()}/")
engine = ["--endpoint", c.nodes["engine0"]["address"]]
c.client().append("case", "")
must_run(OLD, "backup", c.dir + "/backup", "--config", c.file)
c.install(NEW)
must_run(NEW, "upgrade", "finalize", *engine)
c.stop()
must_run(OLD if CONTROL else NEW, "restore", c.dir + "/backup", "--dir", c.dir)
c.binaries = dict.fromkeys(c.nodes, OLD)
c.start()
given(c.healthy(), "the restored cluster didn't start")
must_run(OLD, "functions", "resume", *engine)
given("configured" in must_run(OLD, "functions", "list", *engine), "the function wasn't resumed")
c.install(NEW)
listed = must_run(NEW, "functions", "list", *engine)
verdict("paused" not in listed, f"after the upgrade the functions are: {listed}")
