#!/usr/bin/env python3
"""Runs one machine's part of a cluster, its load and its faults. Start it on every machine of the list.

The first host with engines prints the report, and fails if an answer was wrong. See bench/scale/README.md.
"""

import argparse
import io
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tarfile
import threading
import time
from pathlib import Path

import skeleton
from bounds import Json
from machine import SLOWED_BY, Machine, scheduled_seconds, wait_until, whole_machine_counters
from meeting import Clock, Meeting
from probes import answer_echoes, fixed_work_ms, round_trips_ms, syncs_ms
from report import describe, make_report
from scenarios import SCENARIOS, Run

_MEETING_PORT = 7299
_PROBE_S = 1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("scenario", choices=SCENARIOS)
    add("--hosts", type=Path, required=True, help="as for `metalog config`, with every host's roles")
    add("--host", required=True, help="this machine's name in that list")
    add("--binary", type=Path, required=True)
    add("--bench-binary", type=Path, help="the load generator, if it isn't --binary")
    add("--dir", type=Path, required=True, help="for the data, which later runs of the same cluster reuse")
    add("--report", type=Path, help="where to save the report, as JSON")
    add("--secret-file", type=Path, help="the same on every machine; without it there is no TLS")
    add("--shards", type=int, default=200)
    add("--storage-loops", type=int, default=1)
    add("--own-shard", action=argparse.BooleanOptionalAction, help="shard 0 gets three storage processes")
    add("--set", action="append", default=[], metavar="[ROLE:]KEY=VALUE", help="a setting of the nodes")
    add("--rate", type=float, default=2e6, help="steps a second in all; 0 for a closed loop")
    add("--hot-rate", type=float, default=2e5, help="reads a second of the hot tag, in its scenario")
    add("--flood-rate", type=float, default=6e6, help="steps a second in the flood: three times the peak")
    add("--functions", type=int, default=40_000, help="in all")
    add("--function-hosts", type=int, default=0, help="in all: each has its own TCP connection to an engine")
    add("--seconds", type=float, default=20, help="to measure; scenarios with faults need 20")
    add("--lead", type=float, default=max(3 / SLOWED_BY, 0.5), help="seconds for the generators to connect")
    add("--warmup", type=float, default=12, help="longer than --trim, so that segments are being reused")
    add("--trim", type=float, default=8, help="seconds of the log to keep")
    add("--history-sample", type=int, default=0, metavar="N", help="checks the history of one tag in N")
    add("--bench", default="", help="more options for `metalog bench`")
    add("--skeleton", metavar="'BINARY OPTIONS'", help="runs it first, on the same machines")
    arguments = parser.parse_args()
    if arguments.scenario == "paused-shard" and not arguments.own_shard:
        parser.error("paused-shard needs --own-shard")
    return arguments


def run_skeleton(machine: Machine, meeting: Meeting) -> str:
    """Where there are no relays, each host with engines stands for a rack."""
    binary, *options = machine.arguments.skeleton.split()
    by_role = {role: machine.hosts_with(role) for role in ("sequencer", "storage")}
    by_role["relay"] = machine.hosts_with("relay") or machine.hosts_with("engine")
    commands = skeleton.commands(
        by_role, Path(binary), [f"functions={machine.arguments.functions}", *options]
    )
    nodes = [
        subprocess.Popen(command, shell=True, stdout=subprocess.PIPE, text=True)
        for host, command in commands
        if host == machine.host
    ]
    return skeleton.summarize(meeting.share("".join(node.communicate()[0] for node in nodes)))


def probe_hardware(machine: Machine, meeting: Meeting) -> Json:
    """It comes before the nodes start."""
    has_disk = machine.of_role("storage") or machine.of_role("sequencer")
    found: Json = {"idle_echoes": round_trips_ms(machine.other_hosts(), time.time() + _PROBE_S)}
    meeting.share(None)
    found |= {"syncs": syncs_ms(machine.folder) if has_disk else [], "fixed_work_ms": fixed_work_ms()}
    meeting.share(None)
    return found


def bring_up(machine: Machine, meeting: Meeting) -> float:
    """Returns how long this machine's nodes took."""
    began = time.time()
    for node in machine.nodes:
        machine.start(node)
    wait_until("the nodes are healthy", lambda: all(map(machine.is_healthy, machine.nodes)))
    took_s = time.time() - began
    if meeting.is_chair:
        status = ["status", "--check", "--endpoint", machine.endpoint_of(machine.of_role("engine")[0])]
        try:
            wait_until("all is well", lambda: machine.ask(*status).returncode == 0)
        except TimeoutError as error:
            raise TimeoutError(f"{error}: {machine.ask(*status).stderr.strip()}") from None
    return took_s


class Usage(threading.Thread):
    """Reads the counters near both ends of the measured time, and makes rates of them."""

    def __init__(self, run: Run) -> None:
        super().__init__(daemon=True)
        self._run = run
        self.nodes: list[Json] = []
        self.machine: Json = {}
        self.trace = ""

    def _sample(self, second: float) -> list[tuple[float, dict[str, float]]]:
        self._run.at(second)
        machine = self._run.machine
        generators_s = sum(scheduled_seconds(load)[0] for load in list(self._run.loads.values()))
        whole = whole_machine_counters(machine.folder) | {"generator_seconds_total": generators_s}
        return [(time.time(), whole)] + [(time.time(), machine.metrics(n)) for n in machine.nodes]

    def run(self) -> None:
        machine = self._run.machine
        first = self._sample(-0.5)
        echoes = round_trips_ms(machine.other_hosts(), self._run.begin + machine.arguments.seconds - 0.6)
        last = self._sample(machine.arguments.seconds - 0.5)
        self.trace = "".join(machine.trace(node) for node in machine.nodes)
        whole, *rates = (
            {
                name: (value - before.get(name, 0)) / (end - start) if name.endswith("_total") else value
                for name, value in after.items()
            }
            for (start, before), (end, after) in zip(first, last, strict=True)
        )
        self.machine = {
            "roles": ", ".join(sorted({node.role for node in machine.nodes})),
            "rates": whole,
            "echoes": echoes,
        }
        # A count that fell is a restarted node's.
        self.nodes = [
            {"role": node.role, "rates": rate}
            for node, rate in zip(machine.nodes, rates, strict=True)
            if rate and min(rate.values()) >= 0
        ]


def failures_of(run: Run) -> list[str]:
    machine = run.machine
    failed = [name for name, load in run.loads.items() if load.wait() != 0]
    run.meeting.share(None)
    failed += [node.name for node in machine.nodes if node.process and node.process.poll() is not None]
    return [f"{name} failed on {machine.host}: {machine.last_words(name)}" for name in failed]


def scan_log(machine: Machine) -> tuple[float, list[str]]:
    """The sampled history can't show a gap in the numbers. Reading all that is kept does."""
    endpoint = machine.endpoint_of(machine.of_role("engine")[0])
    scanned = machine.ask("bench", "--json", "--endpoint", endpoint, "scan")
    if scanned.returncode != 0:
        return 0, [f"the scan failed: {scanned.stderr.strip()}"]
    result = json.loads(scanned.stdout)
    return round(result["records_read_per_s"] * result["seconds"]), []


def correct_histories(machine: Machine, before: Clock, after: Clock) -> float:
    """Puts their times on the chair's clock, taking the drift to be steady. Returns the error left."""
    shift_ns = int(1e9 * (before.behind_s + after.behind_s) / 2)
    error_s = abs(after.behind_s - before.behind_s) / 2 + max(before.error_s, after.error_s)

    def shift(call: re.Match[bytes]) -> bytes:
        return b"%s %d %d" % (call[1], int(call[2]) + shift_ns, int(call[3]) + shift_ns)

    for path in machine.out.glob("*.history.*"):
        header, _, calls = path.read_bytes().partition(b"\n")
        calls = re.sub(rb"(?m)^(append|read|trim) (\d+) (\d+)", shift, calls)
        path.write_bytes(b"%s\nclock_error %d\n%s" % (header, int(error_s * 1e9) + 1, calls))
    return error_s


def perform(machine: Machine, meeting: Meeting) -> None:
    arguments = machine.arguments
    yardstick = run_skeleton(machine, meeting) if arguments.skeleton else ""
    hardware = probe_hardware(machine, meeting) if arguments.scenario == "calm" else {}
    hardware["started_in_s"] = bring_up(machine, meeting)
    meeting.share(None)
    clock = meeting.compare_clocks()
    round_trip_ms = round(1000 * statistics.median(meeting.share(clock.round_trip_s)), 2)
    can_cut_off = all(meeting.share(machine.can_cut_off()))
    begin = meeting.share(time.time())[0] + arguments.lead + arguments.warmup
    run = Run(machine, meeting, begin, round_trip_ms, can_cut_off)
    usage = Usage(run)
    usage.start()
    try:
        SCENARIOS[arguments.scenario](run)
        usage.join()
        failures = failures_of(run) + run.failures
    finally:
        for load in run.loads.values():
            load.kill()
    if meeting.is_chair and arguments.scenario == "lost-leader":
        run.notes["records_scanned"], gaps = scan_log(machine)
        failures += gaps
    meeting.share(None)
    clock_after = meeting.compare_clocks()
    clock_error_s = correct_histories(machine, clock, clock_after) if arguments.history_sample else 0
    (machine.out / "trace").write_text(usage.trace)
    part: Json = {"cores": os.cpu_count(), "round_trip_s": clock.round_trip_s, "clock_error_s": clock_error_s}
    part |= {"behind_s": clock_after.behind_s, "end_s": run.begin + arguments.seconds - 0.5}
    part |= {"events": run.events, "left_out": run.left_out, "notes": run.notes}
    part |= {"nodes": usage.nodes, "machine": usage.machine | hardware, "skeleton": yardstick}
    (machine.out / "part.json").write_text(json.dumps({**part, "failures": failures}))


def gather_files(machine: Machine, meeting: Meeting) -> Path:
    """Copies every machine's results and logs to the chair."""
    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode="w") as archive:
        archive.add(machine.out, arcname=machine.host)
    gathered = machine.folder / "gathered"
    shutil.rmtree(gathered, ignore_errors=True)
    for data in meeting.gather(packed.getvalue()):
        with tarfile.open(fileobj=io.BytesIO(data)) as archive:
            for member in filter(tarfile.TarInfo.isfile, archive):
                host, name = Path(member.name).parts[-2:]
                if ".." not in (host, name) and host != "/" and (content := archive.extractfile(member)):
                    (gathered / host).mkdir(parents=True, exist_ok=True)
                    (gathered / host / name).write_bytes(content.read())
    return gathered


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that its nodes are stopped too.
    machine = Machine(arguments)
    hosts = list(dict.fromkeys(machine.hosts_with("engine") + [node.host for node in machine.all_nodes]))
    meeting = Meeting(hosts, machine.host, _MEETING_PORT)
    answer_echoes()
    try:
        perform(machine, meeting)
    finally:
        machine.stop()
    gathered = gather_files(machine, meeting)
    if not meeting.is_chair:
        return 0
    report = make_report(machine, gathered)
    if arguments.report:
        arguments.report.write_text(json.dumps(report))
    print(describe(report))
    return 1 if report["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())
