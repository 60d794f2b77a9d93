from operator_case import OperatorCase


class Retention(OperatorCase):
    def restart(self, name: str) -> None:
        self.stop(next(node for node in self.cluster.nodes() if node["name"] == name))
        self.do("up")

    def test_status_shows_what_applies_and_fails_while_the_files_differ(self) -> None:
        self.start_cluster("--set", "retention.age=30d")
        self.healthy_nodes()
        self.assertIn("Retention: age 30d.", self.do("status", "--check"))
        self.do("append", "account", "+10")

        config = self.cluster.dir / "cluster.toml"
        config.write_text(config.read_text().replace('"30d"', '"200ms"'))
        for name in ("sequencer0", "sequencer1", "sequencer2"):
            status = self.await_status("only the files differ", lambda status: len(status["problems"]) == 1)
            self.assertRegex(status["problems"][0], f"retention.age differs .*{name} has 30d")
            self.assertEqual(status["retention"]["age_ms"], 30 * 86_400_000)
            self.assertEqual(status["trimmed_before"], 1)
            self.assertEqual(self.attempt("status", "--check").returncode, 1)
            self.restart(name)

        status = self.await_status("it is trimmed", lambda status: status["trimmed_before"] == 2)
        self.assertEqual(
            status["retention"], {"age_ms": 200, "size_bytes": 0, "forget_age_ms": 0, "ids_ms": 120_000}
        )
        self.healthy_nodes()
