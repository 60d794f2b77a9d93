"""`--cores` and `cores=` choose a cluster's shape."""

import subprocess
import tempfile
import tomllib
import unittest
from pathlib import Path

from local_cluster import METALOG, LocalCluster


def shape_in(file: Path) -> tuple[list[int], list[int], int]:
    """The engines' loops, the storage nodes' loops, and the shards."""
    config = tomllib.loads(file.read_text())

    def loops(role: str) -> list[int]:
        return [node.get("loops", 1) for node in config["node"] if node["role"] == role]

    return loops("engine"), loops("storage"), config["cluster"]["shards"]


class Cores(unittest.TestCase):
    def up(self, *flags: str) -> LocalCluster:
        cluster = LocalCluster(*flags)
        self.addCleanup(cluster.close)
        return cluster

    def test_a_local_cluster_grows_with_its_cores_and_serves(self) -> None:
        for cores, shape in {1: ([1] * 2, [1] * 3, 6), 32: ([1] * 8, [3] * 3, 18)}.items():
            cluster = self.up("--cores", str(cores))
            self.assertEqual(shape_in(cluster.dir / "cluster.toml"), shape)
            cluster.run("append", "tag", "some data")
            self.assertIn("some data", cluster.run("read", "tag"))

    def test_other_flags_have_the_last_word(self) -> None:
        for flags, shape in {
            "--engines 2 --storage 2 --shards 5": ([2] * 2, [3] * 2, 5),
            "--engine-loops 2 --storage-loops 2 --set cluster.shards=7": ([2] * 2, [2] * 3, 7),
        }.items():
            self.assertEqual(shape_in(self.up("--cores", "20", *flags.split()).dir / "cluster.toml"), shape)

    def test_an_existing_cluster_keeps_its_shape_and_says_so_for_other_cores(self) -> None:
        cluster = self.up("--cores", "12")
        for flags in (["--cores", "12"], []):
            self.assertIn("Started 0", cluster.run("up", *flags))
        shape = shape_in(cluster.dir / "cluster.toml")
        for flags, starts, complaint in (
            (["--cores", "32"], True, "keeps its shape"),
            (["--cores", "12", "--shards", "5"], False, "is fixed when a cluster is created"),
            (["--cores", "0"], False, "from 1 to 1024"),
        ):
            command = [METALOG, "up", *flags, "--dir", str(cluster.dir)]
            again = subprocess.run(command, capture_output=True, text=True, check=False)
            self.assertEqual(again.returncode == 0, starts)
            self.assertIn(complaint, again.stderr)
        self.assertEqual(shape_in(cluster.dir / "cluster.toml"), shape)

    def test_a_list_of_hosts_gives_cores(self) -> None:
        hosts = "a.test cores=32\nb.test\nc.test\n"
        for flags, shape in {
            "": ([7, 1, 1], [7, 1, 1], 18),
            "--cores 16": ([7, 3, 3], [7, 3, 3], 26),
            "--shards 9": ([7, 1, 1], [7, 1, 1], 9),
        }.items():
            file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "cluster.toml"
            command = [METALOG, "config", "-", "--out", str(file), *flags.split()]
            subprocess.run(command, input=hosts, capture_output=True, text=True, check=True)
            self.assertEqual(shape_in(file), shape)
