from command_case import CommandCase
from local_cluster import LocalCluster


class Recording(CommandCase):
    def test_a_cluster_with_a_retention_is_refused(self) -> None:
        cluster = LocalCluster("--set", "retention.age=1h")
        self.addCleanup(cluster.close)
        self.target = ["--dir", str(cluster.dir)]
        self.assertIn("retention", self.refusal("record", str(cluster.dir / "a.history"), "--seconds", "0"))
