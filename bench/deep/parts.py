"""The parts of the deep job. Each prints a line for each result, and keeps its figures."""

import time
from concurrent.futures import ThreadPoolExecutor

from deep_rate import begun_in, find_deep_rate, resumes_in, slow_in
from rig import KEPT_SHARE, STEPS_FOR_A_SHIPMENT, Report, Rig
from timesheet import timesheet
from watching import eventually

LEAST_DEPTH = 10
FUNCTIONS_FOR_A_LOOP = 800
AGEING_FUNCTIONS_FOR_A_LOOP = 1600
WAKE_STEPS = 4
HEADLINE_SHARE = 0.1
# For the default 250,000 live shipments. Fewer get fewer.
HERD = 40_000
SAMPLE = 1000
FULL_SIZE = 250_000
QUIET_READS_PER_S = 500
LONGEST_WAIT_FOR_QUIET_S = 20
SHARE_OF_RATE_AT_KILLS = 0.7
WAVE_TIMES_THE_RATE = 2
# A node that has returned gets shards back meanwhile, which would count as failovers.
BALANCED_AFTER_S = 5


def last_late_second(timeline: Report) -> float:
    """When the last step arrived that failed or took over 250 ms. The last half second's were cut short."""
    ticks = list(zip(timeline["arrivals"], timeline["timely"], strict=True))[: -500 // timeline["tick_ms"]]
    late = [tick + 1 for tick, (arrivals, timely) in enumerate(ticks) if timely < arrivals]
    return float(max(late, default=0) * timeline["tick_ms"] / 1000)


def figures_of(slices: list[Report]) -> Report:
    """What stands beside every result."""
    steps = max(sum(report["steps"] for report in slices), 1)
    seconds = max(sum(report["seconds"] for report in slices), 0.001)

    def disk_total(name: str) -> float:
        rates = [(report["disk"] or {}).get(f"{name}_per_s") or 0 for report in slices]
        return float(sum(rate * report["seconds"] for rate, report in zip(rates, slices, strict=True)))

    loops = [report["busiest_loop"] for report in slices if report["busiest_loop"]]
    return {
        "steps_per_s": steps / seconds,
        "disk_reads_per_step": disk_total("reads") / steps,
        "disk_read_bytes_per_step": disk_total("read_bytes") / steps,
        "disk_written_bytes_per_step": disk_total("written_bytes") / steps,
        "disk_reads_per_s": disk_total("reads") / seconds,
        "disk_bytes_per_s": (disk_total("read_bytes") + disk_total("written_bytes")) / seconds,
        "busiest_loop": max(loops, key=lambda loop: loop["busy"] or 0, default={"name": "none", "busy": 0}),
        "errors": sum(report["errors"] for report in slices),
        "runs": slices,
    }


def beside(figures: Report) -> str:
    loop = figures["busiest_loop"]
    return (
        f"{figures['disk_reads_per_step']:.1f} reads, {figures['disk_read_bytes_per_step'] / 1e3:.0f} kB in, "
        f"{figures['disk_written_bytes_per_step'] / 1e3:.1f} out; "
        f"disk {figures['disk_reads_per_s'] / 1e3:.0f}k reads/s, "
        f"{figures['disk_bytes_per_s'] / 1e6:.0f} MB/s; "
        f"{loop['name']} {loop['busy'] or 0:.0%}"
    )


class Parts:
    def __init__(self, rig: Rig, seconds: float, timesheets: list[str]) -> None:
        self.rig = rig
        self.timesheets = timesheets
        self.seconds = seconds
        self.results: Report = {}
        self.epochs = rig.epochs()

    def note(self, name: str, line: str, slices: list[Report], **further: object) -> None:
        """A failover leaves caches cold, so a result says if one came in its time."""
        earlier, self.epochs = self.epochs, self.rig.epochs()
        figures = self.results[name] = figures_of(slices) | further | {"failovers": self.epochs - earlier}
        troubles = "".join(f"; {figures[kind]} {kind}" for kind in ("errors", "failovers") if figures[kind])
        print(f"{name}: {line} | {beside(figures)}{troubles}", flush=True)
        if any(word in name for word in self.timesheets) and slices and "spent" in slices[0]:
            print(timesheet(slices), flush=True)

    def age(self, flags: str, turns: float) -> None:
        """The retention keeps less than a turn, and passes begin toward the end of the second."""
        rig = self.rig
        steps = int(rig.live * STEPS_FOR_A_SHIPMENT * turns)
        half = f"--functions {min(AGEING_FUNCTIONS_FOR_A_LOOP * rig.loops, rig.live // 8)} age {flags}"
        halves = [rig.timed_bench(f"{half} --steps {steps // 2}")]
        first_trim = int(rig.live * STEPS_FOR_A_SHIPMENT * (1 - KEPT_SHARE))
        rig.cluster.run(f"trim --before {max(first_trim, rig.status()['trimmed_before'])}")
        halves.append(rig.timed_bench(f"{half} --steps {steps // 2}"))
        if any(report["errors"] for report in halves):
            raise RuntimeError(f"the ageing failed: {halves[0]['first_error'] or halves[1]['first_error']}")
        self.note("ageing", f"{steps} steps in {sum(report['seconds'] for report in halves):.0f} s", halves)

    def note_depth(self) -> None:
        depth = self.results["depth"] = self.rig.depth()
        verdict = "" if depth["times_the_caches"] >= LEAST_DEPTH else ", which is NOT DEEP"
        print(
            f"log: {depth['log_bytes'] / 1e9:.1f} GB, "
            f"{depth['times_the_caches']:.0f} times the caches{verdict}; "
            f"{depth['disk_bytes'] / 1e9:.1f} GB on disk, {depth['memory_bytes'] / 1e9:.1f} GB of memory; "
            f"passes wrote {depth['passed_bytes'] / 1e9:.1f} GB",
            flush=True,
        )

    def closed_loop(self, name: str = "closed loop", flags: str = "") -> None:
        functions = min(FUNCTIONS_FOR_A_LOOP * self.rig.loops, self.rig.live // 8)
        report = self.rig.timed_bench(f"--functions {functions} --seconds {self.seconds} {flags}", warmup=1)
        line = f"{report['steps_per_s']:.0f} steps/s, read p99 {report['read_ms']['p99']:.0f} ms"
        self.note(name, line, [report])

    def wakes(self) -> None:
        self.closed_loop("wakes", f"--wake {WAKE_STEPS}")

    def deep_rates(self, shares: list[float]) -> None:
        """The headline's search begins at the closed loop's rate, and the others' at its result."""
        closed = self.results["closed loop"]["steps_per_s"]
        headline = 0
        for share in sorted(shares, key=lambda share: share != HEADLINE_SHARE):
            rate = self.deep_rate(share, headline or closed)
            headline = rate if share == HEADLINE_SHARE else headline

    def deep_rate(self, share: float, first_rate: float) -> int:
        def offer(rate: int, seconds: float) -> Report:
            load = f"--rate {rate} --functions 200 --cold {share}"
            return self.rig.timed_bench(f"{load} --seconds {seconds}", warmup=self.seconds / 80)

        search = find_deep_rate(offer, first_rate, share, self.seconds)
        resumes = resumes_in(search.slices)
        cold_share = resumes / max(begun_in(search.slices), 1)
        slow_share = slow_in(search.slices) / max(resumes, 1)
        self.note(
            f"deep rate at {share:.0%}",
            f"{search.rate} steps/s, {cold_share:.1%} cold, {slow_share:.1%} of them slow",
            search.slices,
            rate=search.rate,
            cold_share=cold_share,
            failed_rates=search.failed_rates,
        )
        return search.rate

    def scaled(self, count: int) -> int:
        return max(count * min(self.rig.live, FULL_SIZE) // FULL_SIZE, 1)

    def resumes(self, name: str, flags: str = "") -> None:
        sample = f"--least 18 --most 22 --replays {self.scaled(SAMPLE)}"
        report = self.rig.timed_bench(f"--functions 64 {flags} resume {sample}")
        self.note(name, f"{report['steps']} resumes, p99 {report['cold_resume_ms']['p99']:.0f} ms", [report])

    def scan(self) -> None:
        """Replays every cold shipment once. A resume that mends a gap has read the log too."""
        before = self.rig.cluster.metrics("storage")
        report = self.rig.timed_bench(f"--functions {FUNCTIONS_FOR_A_LOOP} resume")
        spent = report["spent"]
        answered = spent.get("storage_page_answers_total", 0) - spent.get("storage_page_gaps_mended_total", 0)
        live_bytes = max(before.get("storage_page_live_bytes", 0), 1)
        room = before.get("storage_page_limit_bytes", 0) / live_bytes
        line = (
            f"{report['steps']} resumes, {answered / max(report['steps'], 1):.0%} from pages alone, "
            f"whose room was {room:.2f} times their {live_bytes / 1e6:.0f} MB; "
            f"{spent.get('storage_pages_lost_total', 0):.0f} pieces lost"
        )
        self.note("scan", line, [report])

    def await_quiet(self) -> None:
        """The disk counts the reads of storage's background work too."""
        deadline = time.monotonic() + min(LONGEST_WAIT_FOR_QUIET_S, self.seconds)
        reads = -float("inf")
        while time.monotonic() < deadline:
            metrics = self.rig.cluster.metrics("storage")
            earlier, reads = reads, metrics["log_disk_reads_total"] + metrics["index_reads_total"]
            if reads - earlier < QUIET_READS_PER_S / 2:
                return
            time.sleep(0.5)

    def faults(self) -> None:
        """Each sample follows its fault at once, so whatever storage reads to recover counts."""
        self.await_quiet()
        self.resumes("resume of 20")
        names = [node["name"] for node in self.rig.storage]
        self.rig.cluster.kill(*names)
        began = time.monotonic()
        self.rig.cluster.run("up --timeout 600")
        self.results["restart_seconds"] = time.monotonic() - began
        self.epochs = self.rig.epochs()
        self.resumes("after a restart")
        self.herd()
        self.await_quiet()
        self.resumes("after a failover", f"--focus-shard {self.fail_over()}")

    def herd(self) -> None:
        """A resume that times out counts as an error, and begins again."""
        count = self.scaled(HERD)
        report = self.rig.timed_bench(f"--functions {count} resume --replays {count}")
        rate, done = report["steps_per_s"] or 0, report["steps"]
        restart = self.results["restart_seconds"]
        self.note(
            "herd", f"{rate:.0f} resumes/s, {done} of {count}, after a restart of {restart:.1f} s", [report]
        )

    def kills(self) -> None:
        """The second kill takes the node that has got most of the first's shards, and comes with a wave."""
        rate = int(SHARE_OF_RATE_AT_KILLS * self.results[f"deep rate at {HEADLINE_SHARE:.0%}"]["rate"])
        victim = self.strain("a kill", max(rate, 1), "")
        self.strain("a kill and a wave", max(rate, 1), victim, WAVE_TIMES_THE_RATE)

    def strain(self, name: str, rate: int, victim: str, wave: float = 1) -> str:
        """The node is killed as the wave begins, and restarted as it ends. Gives the next one to kill."""
        load = f"--rate {rate} --functions 200 --cold {HEADLINE_SHARE} --warmup 0"
        begins, lasts = self.seconds / 10, self.seconds / 10
        self.rig.cluster.run("up --timeout 600")
        self.rig.bench(f"{load} --seconds {max(self.seconds / 4, BALANCED_AFTER_S)}")
        victim = victim or self.busiest()
        self.epochs = self.rig.epochs()
        due_failovers = len(self.shards_on(victim))

        def hurt() -> tuple[str, int]:
            time.sleep(begins)
            self.rig.cluster.kill(victim)
            time.sleep(lasts)
            seen = self.busiest(), self.rig.epochs() - self.epochs
            self.rig.cluster.run("up --timeout 600")
            return seen

        with ThreadPoolExecutor() as pool:
            hurting = pool.submit(hurt)
            burst = f"--burst-rate {rate * wave} --burst-at {begins} --burst-seconds {lasts}"
            report = self.rig.bench(f"{load} {burst} --seconds {self.seconds * 0.75}", keeps_timeline=True)
            heir, failovers = hurting.result()
        slow_share = slow_in([report]) / max(resumes_in([report]), 1)
        calm_after = max(last_late_second(report.pop("timeline")) - begins - lasts, 0)
        p99 = report["cold_resume_ms"]["p99"] or 0
        line = f"{slow_share:.1%} slow, p99 {p99:.0f} ms, calm {calm_after:.1f} s after"
        line += f", {failovers - due_failovers} needless failovers, {report['shed']} shed"
        self.epochs = self.rig.epochs()
        self.note(name, line, [report], slow_share=slow_share, calm_after_seconds=calm_after)
        return heir

    def shards_on(self, name: str) -> list[int]:
        return [shard["id"] for shard in self.rig.status()["shards"] if shard["primary"] == name]

    def busiest(self) -> str:
        """The node with the most primaries."""
        names: list[str] = [node["name"] for node in self.rig.storage]
        return max(names, key=lambda name: len(self.shards_on(name)))

    def fail_over(self) -> str:
        """Kills the busiest node, and gives its shards once others have taken them over."""
        victim = self.busiest()
        shards = self.shards_on(victim)
        self.rig.cluster.kill(victim)
        eventually("its shards have failed over", lambda: not self.shards_on(victim))
        self.epochs = self.rig.epochs()
        return ",".join(map(str, shards))
