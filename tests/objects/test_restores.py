import glob
import shutil
import subprocess
import tempfile
import time
import unittest

import metalog
from local_cluster import LocalCluster
from watching import PATIENCE_S


class Restores(unittest.TestCase):
    def test_fences_rise_through_any_engine_though_a_backup_or_copied_folders_come_back(self):
        cluster = LocalCluster("--engines", "2")
        self.addCleanup(cluster.close)
        backup = self.enterContext(tempfile.TemporaryDirectory()) + "/backup"
        fences = []

        def hold_through_each_engine():
            for engine in cluster.nodes("engine") * 2:
                with metalog.Client(engine["address"], timeout=PATIENCE_S) as client:
                    with metalog.Lock(client, "press", lease=PATIENCE_S) as fence:
                        fences.append(fence)
                        self.assertLess(fence, (time.time() + 0.1) * 2e6, "it is ahead of the clock")
                    client.release("press")
                    client.trim(client.tail() + 1)

        cluster.run("backup", backup)
        hold_through_each_engine()
        for _ in range(2):
            cluster.run("down")
            cluster.run("restore", backup)
            cluster.run("up")
            hold_through_each_engine()
        cluster.run("down")
        subprocess.run(["cp", "-a", "--sparse=always", cluster.dir, backup + ".copy"], check=True)
        cluster.run("up")
        hold_through_each_engine()
        cluster.run("down")
        shutil.rmtree(cluster.dir)
        shutil.move(backup + ".copy", cluster.dir)
        cluster.run("up")
        hold_through_each_engine()
        self.assertEqual(fences, sorted(set(fences)))
        self.assertLess(fences[-1], 2**53)

    def test_the_operator_names_a_fence_that_no_clock_or_folder_shows(self):
        cluster = LocalCluster()
        self.addCleanup(cluster.close)
        backup = self.enterContext(tempfile.TemporaryDirectory()) + "/backup"
        cluster.run("backup", backup)
        cluster.run("down")
        for node in glob.glob(f"{cluster.dir}/**/loop-*", recursive=True):
            shutil.rmtree(node)
        self.assertIn("--fences-above", cluster.run("restore", backup))
        seen = 8_500_000_000_000_000  # Past all that a clock gives.
        cluster.run("restore", backup, "--fences-above", str(seen))
        cluster.run("up")
        with metalog.Client(cluster.nodes("engine")[0]["address"], timeout=PATIENCE_S) as client:
            fence = metalog.Lock(client, "press", lease=PATIENCE_S).acquire(wait=PATIENCE_S)
        self.assertTrue(seen < fence < 2**53, fence)
