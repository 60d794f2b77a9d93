import json
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from command_case import CommandCase
from local_cluster import METALOG
from secure_cluster import SecureCluster


class Bench(CommandCase):
    def bench(self, *arguments: str, seconds: int | None = None) -> dict[str, Any]:
        """A stall can take up all of a timed run, so one with no step is lengthened."""
        length = [] if seconds is None else ["--seconds", str(seconds)]
        report: dict[str, Any] = json.loads(self.output("bench", *arguments, *length, "--json"))
        self.assertEqual((report["wrong_answers"], report["errors"]), (0, 0), report)
        if seconds is not None and seconds < 30 and report["steps"] == 0:
            return self.bench(*arguments, seconds=2 * seconds)
        self.assertGreater(report["steps_per_s"], 0)
        return report

    def test_reports_the_fields_that_scripts_rely_on(self) -> None:
        saved = str(self.cluster.dir / "results")
        config = str(self.cluster.dir / "cluster.toml")
        names = [node["name"] for node in self.cluster.nodes()]
        for flags in ([], ["--rate", "500", "--config", config]):
            report = self.bench("--functions", "20", "--out", saved, *flags, seconds=2)
            for kind in ("append_ms", "read_ms"):
                latency = report[kind]
                self.assertTrue(0 < latency["p50"] <= latency["p99"] <= latency["p999"] <= latency["max"])
                self.assertGreater(latency["mean"], 0)
            self.assertGreater(report["server_cpu_us_per_step"], 0)
            self.assertEqual(report["nodes_measured"], len(self.cluster.nodes()))
            self.assertEqual(self.bench("merge", saved), report)
            # A node that is stalled gives no metrics.
            if report["busiest_loop"]:
                self.assertIn(report["busiest_loop"]["name"].split("/")[0], names)
                self.assertGreater(report["busiest_loop"]["busy"], 0)
            # A folder in memory has no disk.
            if report["disk"]:
                self.assertGreater(report["disk"]["written_bytes_per_step"], 256)
        self.assertIn("twice", self.refusal("bench", "merge", saved, saved))

    def test_its_history_passes_the_checker_though_an_engine_dies(self) -> None:
        history = str(self.cluster.dir / "history")
        engine = self.cluster.nodes("engine")[0]["pid"]
        flags = ["--functions", "20", "--seconds", "8", "--trim", "1", "--history", history]
        with ThreadPoolExecutor() as pool:
            running = pool.submit(self.bench, *flags)
            while int(self.output("tail")) == 0 and not running.done():
                pass
            os.kill(engine, signal.SIGKILL)
            self.assertGreater(running.result()["retries"], 0)
        self.target = []
        self.assertIn("No breach", self.output("check", *map(str, self.cluster.dir.glob("history.*"))))

    def test_an_open_ended_run_reports_at_a_signal(self) -> None:
        command = [
            METALOG,
            "bench",
            "--rate",
            "200",
            "--until-signal",
            "--warmup",
            "0",
            "--json",
            *self.target,
        ]
        with subprocess.Popen(
            [*command, "--timeout", "300"], stdout=subprocess.PIPE, env=self.environment
        ) as bench:
            try:
                while int(self.output("tail")) == 0 and bench.poll() is None:
                    pass
            finally:
                bench.terminate()
            report = json.loads(bench.communicate()[0])
        self.assertEqual(bench.returncode, 0)
        arrivals, timely = (sum(report["timeline"][column]) for column in ("arrivals", "timely"))
        self.assertEqual(arrivals, report["steps"] + report["shed"])
        self.assertLessEqual(timely, report["steps"])
        if report["step_ms"]["max"] < 200:
            self.assertEqual(timely, report["steps"])

    def test_the_other_jobs(self) -> None:
        self.assertEqual(self.bench("fill", "--records", "2000")["steps"], 2000)
        self.assertEqual(self.bench("replay", "--records", "2000")["steps"], 100)
        self.assertEqual(self.bench("scan")["steps"], 1)
        for job in ("hot", "waiters", "--simple", "--sticky", "--connection-per-function"):
            self.bench(job, "--functions", "20", "--warmup", "0", seconds=1)

    def test_only_timeouts_are_results_of_a_burst(self) -> None:
        cluster = SecureCluster("--engines", "1", "--shards", "1")
        self.addCleanup(cluster.close)
        self.target = [
            "--endpoint",
            cluster.nodes("engine")[0]["address"],
            "--token",
            cluster.token("--read", "*"),
        ]
        for seconds in 1, 4, 16:  # A stall can take up all of a run.
            flags = f"--rate 50 --burst-rate 99 --burst-seconds 1 --warmup 0 --seconds {seconds} --json"
            result = self.attempt("bench", *flags.split())
            if b"forbidden" in result.stdout:
                break
        self.assertEqual(result.returncode, 1)
        self.assertIn(b"operations failed", result.stderr)

    def test_a_wrong_answer_fails_the_command(self) -> None:
        result = self.attempt("bench", "replay", "--name", "never-filled", "--records", "20", "--json")
        self.assertEqual((result.returncode, json.loads(result.stdout)["wrong_answers"]), (1, 1))
