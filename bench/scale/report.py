"""Turns what the machines of a run measured into one report."""

import json
import math
import statistics
from collections import defaultdict
from dataclasses import replace
from pathlib import Path

from bounds import FLOOD_TIMES_PEAK, UNMOVED, Json, Trouble, Verdict
from machine import SLOWED_BY, Machine
from time_table import describe_time
from ways import Passings, add_events, describe_ways, mean_legs_ms

_TRACED_S = 4  # The busiest nodes keep little more.


def _sum_by(usages: list[Json], key: str) -> Json:
    groups: dict[str, list[Json]] = defaultdict(list)
    for usage in usages:
        groups[usage[key]].append(usage["rates"])
    return {
        group: {
            "count": len(rates),
            "sum": {name: round(sum(rate.get(name, 0) for rate in rates), 3) for name in set().union(*rates)},
            "most": {name: round(max(rate.get(name, 0) for rate in rates), 3) for name in rates[0]},
        }
        for group, rates in groups.items()
    }


def _round_trips_under_load(machines: list[Json]) -> Json:
    samples: dict[str, list[float]] = defaultdict(list)
    for machine in machines:
        samples[machine["roles"]] += [ms for to_one in machine["echoes"].values() for ms in to_one]
    quantiles = {roles: statistics.quantiles(ms, n=100) for roles, ms in samples.items() if len(ms) > 1}
    return {roles: {"p50": round(ms[49], 1), "p99": round(ms[98], 1)} for roles, ms in quantiles.items()}


def _merge_loads(machine: Machine, gathered: Path) -> Json:
    loads = {}
    for name in sorted({path.stem for path in gathered.glob("*/*.result")}):
        merged = machine.ask("bench", "--json", "merge", *map(str, gathered.glob(f"*/{name}.result")))
        loads[name] = json.loads(merged.stdout)
    return loads


def _by_host(machine: Machine, gathered: Path) -> Json:
    hosts = {}
    for path in sorted(gathered.glob("*/part.json")):
        part = json.loads(path.read_text())
        host = hosts[path.parent.name] = part["machine"] | {"nodes": part["nodes"]}
        if (result := path.with_name("steps.result")).exists():
            load = json.loads(machine.ask("bench", "--json", "merge", str(result)).stdout)
            host |= {"steps": load["steps"], "step_ms": load["step_ms"]["mean"], "timeline": load["timeline"]}
    return hosts


def _passings(gathered: Path) -> Passings:
    passings: Passings = {}
    for path in gathered.glob("*/part.json"):
        part = json.loads(path.read_text())
        trace = path.with_name("trace").read_text()
        since_ms = 1000 * (part["end_s"] - _TRACED_S)
        add_events(passings, trace, path.parent.name, 1000 * part["behind_s"], since_ms)
    return passings


def _judge(report: Json, what: str, steps: Trouble) -> list[Verdict]:
    arguments = report["arguments"]
    match what:
        case "whole shard paused":
            return steps.paused_shard()
        case "engines paused":
            hot = replace(steps, load=report["loads"]["hot"])
            verdicts = hot.near_calm("the hot tag, by other tags' calm", "p99", yardstick=steps)
            return verdicts + steps.near_calm("other tags", "p99", times=UNMOVED)
        case "leader killed" | "leader paused" | "leader cut off":
            return steps.lost_leader()
        case "engine stopped" | "engine killed" | "engine paused":
            own_rack = replace(steps, load=report["loads"]["steps-hit"])
            return [own_rack.short_waits(), *steps.near_calm("other racks", "p99")]
        case "leader stutters":
            return steps.slow_node()
        case "flood":
            return steps.flood(arguments["flood_rate"] / FLOOD_TIMES_PEAK)
        case "storage machine destroyed":
            rebuilt, load_ends = report["notes"]["rebuilt_at_s"], arguments["seconds"]
            ended = f"the rebuild ends under load, by {load_ends:.0f} s: at {rebuilt:.1f}"
            return [*steps.lost_node(), Verdict(rebuilt < load_ends, ended)]
        case "its primary paused" | "relay machine destroyed" | "hub's machine destroyed":
            return steps.lost_node()
    return []


def _bounds(report: Json) -> list[Json]:
    """Each kind of fault is judged from its first time until the next kind begins."""
    if "steps" not in report["loads"]:
        return []
    firsts: dict[str, tuple[float, float]] = {}
    for begin, end, what in report["events"]:
        firsts.setdefault(what, (begin, end))
    begins = [begin for begin, _ in firsts.values()] + [math.inf]
    return [
        {"fault": what, **vars(verdict)}
        for (what, (begin, end)), until in zip(firsts.items(), begins[1:], strict=True)
        for verdict in _judge(report, what, Trouble(report["loads"]["steps"], begins[0], begin, end, until))
    ]


def make_report(machine: Machine, gathered: Path) -> Json:
    parts = [json.loads(path.read_text()) for path in sorted(gathered.glob("*/part.json"))]
    notes = {
        name: max(part["notes"].get(name, 0) for part in parts) for part in parts for name in part["notes"]
    }
    passings = _passings(gathered)
    report = {
        "arguments": {
            key: value for key, value in vars(machine.arguments).items() if not isinstance(value, Path)
        },
        "tls": machine.arguments.secret_file is not None,
        "slowed_by": SLOWED_BY,
        "cores": sum(part["cores"] for part in parts),
        "round_trip_ms": round(1000 * statistics.median(part["round_trip_s"] for part in parts), 2),
        "loaded_round_trip_ms": _round_trips_under_load([part["machine"] for part in parts]),
        "clock_error_ms": round(1000 * max(part["clock_error_s"] for part in parts), 2),
        "events": parts[0]["events"],
        "left_out": parts[0]["left_out"],
        "notes": notes,
        "failures": [failure for part in parts for failure in part["failures"]],
        "ways": describe_ways(passings),
        "mean_leg_ms": mean_legs_ms(passings),
        "skeleton": parts[0]["skeleton"],
        "hosts": _by_host(machine, gathered),
        "loads": _merge_loads(machine, gathered),
        "roles": _sum_by([usage for part in parts for usage in part["nodes"]], "role"),
        "machines": _sum_by([part["machine"] for part in parts], "roles"),
    }
    report["bounds"] = _bounds(report)
    if histories := [str(path) for path in gathered.glob("*/*.history.*")]:
        checked = machine.ask("check", "--partial", "--no-past", *histories)
        verdict = (checked.stdout + checked.stderr).strip()
        report["history"] = f"history, with clocks within {report['clock_error_ms']} ms: {verdict}"
        if checked.returncode != 0:
            report["failures"].append("the history breaks a promise")
    return report


def _latency_line(name: str, latencies: Json) -> str:
    cells = (
        f"{kind} {row['p50']:.1f}/{row['p99']:.1f}/{row['p999']:.1f}/{row['max']:.0f}"
        for kind in ("append", "spanning_append", "read")
        if (row := latencies[f"{kind}_ms"])["count"] > 0
    )
    return f"  {name:>6}  {'  '.join(cells)}  mean step {latencies['step_ms']['mean']:.1f}"


def _load_lines(name: str, load: Json) -> list[str]:
    counts = ", ".join(
        f"{key} {load[key]}" for key in ("functions", "wrong_answers", "errors", "shed", "retries")
    )
    lines = [f"{name}: {load['steps_per_s']:.0f}/s, {counts}, within limits: {load['within_limits']}"]
    lines += [*load["wrong_examples"], _latency_line("all", load)]
    for window in load["windows"] if len(load["windows"]) > 1 else []:
        line = _latency_line(f"{window['start_s']:.0f} s", window.get("rest", window))
        lines.append(f"{line}, {window['step_ms']['count']} steps")
        if "focus" in window:
            lines.append(_latency_line("focus", window["focus"]))
    return lines


def _means(usage: Json) -> dict[str, float]:
    """A starved node's metrics lack those of its loops."""
    return defaultdict(float, {name: value / usage["count"] for name, value in usage["sum"].items()})


def _cpu_lines(report: Json) -> list[str]:
    steps = (
        sum(load["steps_per_s"] for name, load in report["loads"].items() if name.startswith("steps")) or 1
    )
    lines = []
    for role, usage in report["roles"].items():
        cores = usage["sum"]["process_cpu_seconds_total"]
        each = _means(usage)
        lines.append(
            f"{usage['count']:4} {role:10}{1e6 * cores / steps:6.1f} us a step, {cores:6.1f} cores, busiest "
            f"{usage['most']['process_cpu_seconds_total']:.2f}; each {each['loop_turns_total']:.0f} turns/s, "
            f"{each['socket_writes_total']:.0f} writes/s, {each['socket_sent_bytes_total'] / 1e6:.1f} MB/s"
        )
        peers = (
            f"{peer} {frames:.0f}/s ({1000 * each[f'round_trip_to_{peer}_seconds']:.1f} ms, "
            f"most {1000 * usage['most'][f'round_trip_to_{peer}_seconds']:.1f})"
            for peer in ("engines", "relays", "storage", "sequencers")
            if (frames := each.get(f"frames_to_{peer}_total", 0)) >= 100
        )
        lines.append(f"{'':15}frames (and round trip) to {', '.join(peers)}")
    cores = sum(usage["sum"]["process_cpu_seconds_total"] for usage in report["roles"].values())
    lines.append(f"     servers   {1e6 * cores / steps:6.1f} us a step, {cores:6.1f} cores")
    for roles, usage in report["machines"].items():
        each = _means(usage)
        lines.append(
            f"{usage['count']:4} machines ({roles}): each {each['busy_seconds_total']:.2f} cores busy, most "
            f"{usage['most']['busy_seconds_total']:.2f}, {each['stolen_seconds_total']:.2f} stolen, "
            f"{each['sent_packets_total']:.0f} packets/s, {each['resent_packets_total']:.0f} resent"
        )
    return lines


def _traffic_line(report: Json) -> str:
    sums = {name: value for usage in report["roles"].values() for name, value in usage["sum"].items()}
    names = "engine_reads engine_fetches engine_refetches engine_hedges engine_resent_appends storage_fetches"
    names += " relay_merged_fetches storage_refused_appends sequencer_cuts shard_failovers"
    names += " engine_scan_fetches engine_scan_hedges engine_scan_cut_short"
    return "each second: " + ", ".join(f"{name} {sums.get(f'{name}_total', 0):.0f}" for name in names.split())


def describe(report: Json) -> str:
    lines = [
        f"{report['cores']} cores, round trip {report['round_trip_ms']} ms, "
        f"TLS {report['tls']}. Latencies are p50/p99/p99.9/max in ms."
    ]
    if report["slowed_by"] > 1:
        lines.append(f"All clocks ran {report['slowed_by']} times too slowly: times and rates are by them.")
    for name, load in report["loads"].items():
        lines += _load_lines(name, load)
    lines += _cpu_lines(report) + report["ways"]
    if report["arguments"]["scenario"] == "calm" and not report["failures"]:
        lines += describe_time(report)
    lines.append(f"round trips under load, in ms, from: {report['loaded_round_trip_ms']}")
    lines.append(_traffic_line(report))
    lines += [f"{name}: {value:.2f}" for name, value in report["notes"].items()]
    lines += [str(Verdict(b["kept"], f"{b['fault']}: {b['what']}")) for b in report["bounds"]]
    lines += [f"LEFT OUT {fault}" for fault in report["left_out"]]
    return "\n".join([*lines, report.get("history", "no history"), *report["failures"][:10]])
