import json
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path
from typing import Any

from local_cluster import METALOG, ROOT

sys.path.append(str(ROOT / "bench/deep"))
from deep_rate import find_deep_rate


class Servers:
    """They carry `calm` steps a second, but `slowed` in the last 5 of every 20 s."""

    def __init__(self, calm: int, slowed: int) -> None:
        self.calm, self.slowed = calm, slowed
        self.now = 0.0

    def offer(self, rate: int, seconds: float) -> dict[str, Any]:
        began, self.now = self.now, self.now + seconds
        is_slowed = began % 20 + seconds > 15
        resumes = int(rate * seconds / 10)
        slow = resumes // 4 if rate > (self.slowed if is_slowed else self.calm) else 0
        steps = {"steps": 10 * resumes, "step_ms": {"count": 10 * resumes}, "errors": 0, "shed": 0}
        return steps | {"cold_resume_ms": {"count": resumes}, "slow_cold_resumes": slow}


class DeepRate(unittest.TestCase):
    def test_is_what_holds_through_the_slow_stretches(self) -> None:
        for calm, slowed in (20_000, 20_000), (20_000, 9000), (7000, 3000):
            rate = find_deep_rate(Servers(calm, slowed).offer, 25_000, 0.1, 20).rate
            self.assertTrue(0.9 * slowed <= rate <= slowed, (calm, slowed, rate))

    def test_may_be_above_the_first_rate(self) -> None:
        for calm, slowed in (26_000, 26_000), (60_000, 60_000), (90_000, 40_000):
            search = find_deep_rate(Servers(calm, slowed).offer, 25_000, 0.1, 20)
            self.assertTrue(0.9 * slowed <= search.rate <= slowed, (calm, slowed, search.rate))
            self.assertEqual(len(search.failed_rates), 1)

    def test_tries_the_rate_that_a_long_step_down_has_passed(self) -> None:
        def offer(rate: int, seconds: float) -> dict[str, Any]:
            report = Servers(23_000, 23_000).offer(rate, seconds)
            return report | {"slow_cold_resumes": 4 * report["slow_cold_resumes"]}

        search = find_deep_rate(offer, 25_000, 0.1, 20)
        self.assertEqual((search.rate, search.failed_rates), (22_223, [25_000]))

    def test_is_zero_if_nothing_holds(self) -> None:
        self.assertEqual(find_deep_rate(Servers(0, 0).offer, 25_000, 0.1, 20).rate, 0)

    def test_is_zero_if_nothing_was_cold(self) -> None:
        def offer(rate: int, seconds: float) -> dict[str, Any]:
            return Servers(25_000, 25_000).offer(rate, seconds) | {"cold_resume_ms": {"count": 0}}

        self.assertEqual(find_deep_rate(offer, 25_000, 0.1, 20).rate, 0)

    def test_allows_no_backlog_of_appends(self) -> None:
        def offer(rate: int, seconds: float) -> dict[str, Any]:
            return Servers(25_000, 25_000).offer(rate, seconds) | {"steps": min(rate, 12_000) * seconds}

        self.assertTrue(10_800 < find_deep_rate(offer, 25_000, 0.1, 20).rate < 12_700)

    def test_allows_no_failed_or_shed_step(self) -> None:
        for trouble in "errors", "shed":

            def offer(rate: int, seconds: float, trouble: str = trouble) -> dict[str, Any]:
                return Servers(25_000, 25_000).offer(rate, seconds) | {trouble: int(rate > 23_000)}

            self.assertEqual(find_deep_rate(offer, 25_000, 0.1, 20).rate, 22_500)


class DeepJob(unittest.TestCase):
    def test_runs_every_part_on_a_small_log(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            path = Path(folder, "report")
            programs = ["--servers", METALOG, "--generator", METALOG, "--data", folder, "--report", str(path)]
            small = ["--live", "3000", "--seconds", "0.2", "--shares", "0.1", "--mix", "wide"]
            command = [ROOT / "bench/deep/run.py", *programs, *small, "--bench=--timeout 300"]
            output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
            report = json.loads(path.read_text())
            self.assertEqual(list(Path(folder).iterdir()), [path])
        self.assertIn("NOT DEEP", output)
        self.assertEqual(sum(run["steps"] for run in report["ageing"]["runs"]), 192_000)
        self.assertGreater(report["depth"]["trimmed_before"], 19_000)
        deep = report["deep rate at 10%"]
        self.assertTrue(all(deep["rate"] < rate for rate in deep["failed_rates"]), deep["failed_rates"])
        self.assertLessEqual({"closed loop, later", "wakes"}, set(report))
        for name in "resume of 20", "after a restart", "after a failover":
            (run,) = report[name]["runs"]
            self.assertEqual(run["cold_resume_ms"]["count"], run["steps"])
            self.assertTrue(17.9 < run["records_read_per_s"] / run["steps_per_s"] < 22.1, run)
        (herd,) = report["herd"]["runs"]
        self.assertEqual(herd["steps"], 480)
