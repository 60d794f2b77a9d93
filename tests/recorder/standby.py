"""A standby that follows the continuous backup, planned handovers to it, and its forced promotion (P35).

It has the cluster's own names and addresses, so the callers go on as they are. A handover loses nothing, so
the record of their calls goes on across it.
"""

import shutil
import subprocess
import threading
import time
from pathlib import Path

from faulty_cluster import BIN, resume_functions, sh, shake


class Standby:
    def __init__(self, c):
        self.c, self.dir, self.config, self.process = c, c.dir + "/standby", c.dir + "/standby.toml", None
        self.old_life = None

    def command(self, verb, *flags):
        names = [f"--name={n.name}" for n in self.c.of("storage", "sequencer")]
        return [BIN, verb, self.c.dir + "/bucket", "--config", self.config, *names, *flags]

    def promote(self, *flags):
        return subprocess.run(self.command("promote", *flags), capture_output=True, text=True, timeout=90)

    def stop(self):
        self.process and (self.process.kill(), self.process.wait())

    def restart(self):
        """With the members that the cluster has now."""
        self.stop()
        # Until the promoted cluster has backed itself up, this would be taken for a late host of that site.
        if self.old_life and self.c.newest_life() <= self.old_life:
            return
        self.old_life = None
        text = Path(self.c.config).read_text()
        for n in self.c.nodes:
            text = text.replace(f'"{n.data}"', f'"{self.dir}/{n.name}"')
        Path(self.config).write_text(text)
        with open(self.dir + ".log", "a") as log:
            self.process = subprocess.Popen(self.command("standby"), stdout=log, stderr=log)

    def catch_up(self, patience):
        self.restart()
        end = time.monotonic() + patience
        while (done := self.promote("--check")).returncode and time.monotonic() < end:
            time.sleep(0.3)
            self.process.poll() is None or self.restart()  # It gives up if there is no point yet.
        return done

    def hand_over(self, rng, note):
        c = self.c
        if not c.healthy(6) or self.catch_up(8).returncode:
            return
        since = time.monotonic()
        note(kind="handover", nodes=[], span=0)
        # After a restart of all the stopped site's sequencers, its clients would be told of a restore.
        victim = rng.choice(c.of("storage", "engine") + [c.leader()] * 3 * (c.shape["sequencer"] > 2))
        (shaker := threading.Timer(2 * rng.random(), lambda: (victim.stop(), victim.start()))).start()
        done = self.promote("--timeout", rng.choice(["1", "15", "15"]))
        shaker.join()
        if done.returncode:
            return note(kind="handover cancelled", said=done.stderr[-300:])
        time.sleep(rng.choice([0, 0.05, 1]))
        self.finish_promotion()
        is_whole = "nothing is lost" in done.stdout and not self.has_marks()
        note(op="met" if is_whole else "problem", promise="P35", text=done.stdout)
        self.take_the_clusters_place()
        note(kind="restored", since=since, said=[0, done.stdout[-300:]])
        [n.start() for n in c.nodes]
        shake(c, rng, note, c.of("storage"))
        resume_functions(c)
        self.restart()

    def force(self):
        """Promotes the standby of a cluster that has been killed."""
        done = self.promote("--force")
        if not done.returncode:
            self.finish_promotion()
            self.take_the_clusters_place()
        return done

    def finish_promotion(self):
        self.stop()
        if self.has_marks():
            self.restart()
            self.process.wait(60)

    def take_the_clusters_place(self):
        [n.stop() for n in self.c.nodes]
        for n in self.c.of("storage", "sequencer"):
            shutil.rmtree(n.data)
            sh("cp", "-a", "--sparse=always", f"{self.dir}/{n.name}", n.data)
            n.layers and sh("sync", "-f", n.data)
        shutil.rmtree(self.dir)
        self.old_life = self.c.newest_life()

    def has_marks(self):
        """A node's folder has one until its promotion is finished."""
        return any(Path(self.dir, n.name, "restoring").exists() for n in self.c.of("storage", "sequencer"))
