"""Says where a calm run's time went: beside the hardware's limit, for each role, and on the last machines."""

import statistics
from collections import defaultdict
from collections.abc import Iterable
from itertools import accumulate

from bounds import Json

# A read is a round trip. An append goes to its primary, a follower and the leader, and its cut to a second
# sequencer, the leader and the engine. The follower and that sequencer sync.
_READS = 2.5
_HOPS_OF_AN_APPEND = 6
_SYNCS_IN_A_ROW = 2
_LAST_SHOWN = 3


def _spread(values: Iterable[float], *percents: int) -> str:
    ordered = sorted(values)
    return "".join(f"{ordered[min(len(ordered) * p // 100, len(ordered) - 1)]:8.2f}" for p in percents)


def _echoes(hosts: Json, kind: str) -> dict[str, list[float]]:
    """Each counts for both of its ends."""
    by_host: dict[str, list[float]] = defaultdict(list)
    for asker, host in hosts.items():
        for asked, samples in host[kind].items():
            by_host[asker] += samples
            by_host[asked] += samples
    return by_host


def _limit_lines(report: Json) -> list[str]:
    hosts, load = report["hosts"], report["loads"]["steps"]
    samples = {
        "round trip, idle": [ms for echoes in _echoes(hosts, "idle_echoes").values() for ms in echoes],
        "round trip, under load": [ms for echoes in _echoes(hosts, "echoes").values() for ms in echoes],
        "sync, idle": [ms for host in hosts.values() for ms in host["syncs"]],
    }
    lines = [f"{'bare hardware, in ms':26}    mean     p50     p90     p99    last"]
    for name, ms in samples.items():
        lines.append(f"  {name:24}{statistics.mean(ms):8.2f}{_spread(ms, 50, 90, 99, 100)}")
    idle, loaded, sync = (statistics.fmean(ms) for ms in samples.values())
    hops = _HOPS_OF_AN_APPEND + (0 if load["job"] == "overlapped steps" else 2 * _READS)
    step = load["step_ms"]
    lines.append(
        f"  {'a step':24}" + "".join(f"{step[k]:8.2f}" for k in ("mean", "p50", "p90", "p99", "max"))
    )
    for name, round_trip in (("idle", idle), ("loaded", loaded)):
        least = hops * round_trip / 2 + _SYNCS_IN_A_ROW * sync
        lines.append(
            f"{hops:.0f} hops of the {name} network and {_SYNCS_IN_A_ROW} syncs need {least:.1f} ms. "
            f"The mean step took {step['mean'] / least:.2f} times that."
        )
    return lines + ([f"the skeleton: {report['skeleton']}"] if report["skeleton"] else [])


def _finish_times(hosts: Json) -> dict[str, float]:
    """When each generator had done as many steps as the slowest did in the whole run."""
    timelines = {name: host["timeline"] for name, host in hosts.items() if "timeline" in host}
    done = {name: list(accumulate(timeline["steps_per_s"])) for name, timeline in timelines.items()}
    share = min(sums[-1] for sums in done.values())
    return {
        name: (1 + sum(so_far < share for so_far in sums)) * timelines[name]["tick_ms"] / 1000
        for name, sums in done.items()
    }


def _phase_lines(hosts: Json) -> list[str]:
    steps = min(host["steps"] for host in hosts.values() if "steps" in host)
    return [
        f"{'machines finish, in s':26}    half     90%    last",
        f"  {'starting':24}{_spread((host['started_in_s'] for host in hosts.values()), 50, 90, 100)}",
        f"  {f'{steps} steps each':24}{_spread(_finish_times(hosts).values(), 50, 90, 100)}",
    ]


def _loop_shares(rates: Json) -> dict[str, float]:
    rate = defaultdict(float, rates)
    loops = rate["loops"] or 1
    busy, polling = rate["loop_busy_seconds_total"] / loops, rate["loop_polling_seconds_total"] / loops
    sending, receiving = rate["socket_write_seconds_total"] / loops, rate["socket_read_seconds_total"] / loops
    return {
        "compute": 100 * (busy - sending - receiving),
        "send": 100 * sending,
        "receive": 100 * receiving,
        "poll": 100 * polling,
        "sleep": 100 * (1 - busy - polling),
        "no core": 100 * rate["loop_runnable_seconds_total"] / loops,
        "syncing": rate["disk_sync_seconds_total"] / loops,
        "turn ms": 1000 * busy * loops / (rate["loop_turns_total"] or 1),
        "sync ms": 1000 * rate["disk_sync_seconds_total"] / (rate["disk_syncs_total"] or 1),
    }


def _share_lines(hosts: Json) -> list[str]:
    groups = defaultdict(list)
    for host in hosts.values():
        for node in host["nodes"]:
            role = "leader" if node["rates"].get("sequencer_leader") else node["role"]
            groups[role].append(_loop_shares(node["rates"]))
    lines = [f"{'% of a loop':14}" + "".join(f"{name:>9}" for name in _loop_shares({}))]
    for role, shares in sorted(groups.items()):
        means = (statistics.mean(share[name] for share in shares) for name in shares[0])
        lines.append(f"  {role:12}" + "".join(f"{mean:9.2f}" for mean in means))
    return [*lines, "  The first five add up. `no core` overlaps them, and `syncing` counts syncs in flight."]


def _traits(host: Json, echoes: list[float]) -> dict[str, float]:
    def total(name: str) -> float:
        return float(sum(node["rates"].get(name, 0) for node in host["nodes"]))

    rates = host["rates"]
    return {
        "bare trip": statistics.mean(echoes or [0]),
        "fixed work": host["fixed_work_ms"],
        "stolen": rates["stolen_seconds_total"],
        "cores busy": rates["busy_seconds_total"],
        "by nodes": total("process_cpu_seconds_total"),
        "by load": rates["generator_seconds_total"],
        "loops busy": total("loop_busy_seconds_total"),
        "k messages": total("peer_messages_total") / 1000,
        "disk busy": rates["disk_busy_seconds_total"],
        "disk MB/s": rates["disk_bytes_total"] / 1e6,
        "k packets": rates["sent_packets_total"] / 1000,
    }


def _last_lines(report: Json) -> list[str]:
    """A generator is late by its steps, and another machine by the legs that end there."""
    hosts = report["hosts"]
    echoes = _echoes(hosts, "echoes")
    traits = {name: _traits(host, echoes[name]) for name, host in hosts.items()}
    lines = []
    for roles in sorted({host["roles"] for host in hosts.values()}):
        lateness = {
            name: host.get("step_ms", report["mean_leg_ms"].get(name, 0))
            for name, host in hosts.items()
            if host["roles"] == roles
        }
        rows = {name: {"ms": ms, **traits[name]} for name, ms in lateness.items()}
        columns = list(next(iter(rows.values())))
        shown = {"median": {key: statistics.median(row[key] for row in rows.values()) for key in columns}}
        shown |= {name: rows[name] for name in sorted(lateness, key=lateness.__getitem__)[-_LAST_SHOWN:]}
        lines.append(f"{f'last: {roles}':20}" + "".join(f"{key:>11}" for key in columns))
        for name, row in shown.items():
            lines.append(f"  {name:18}" + "".join(f"{value:11.2f}" for value in row.values()))
    return lines


def describe_time(report: Json) -> list[str]:
    hosts = report["hosts"]
    return _limit_lines(report) + _phase_lines(hosts) + _share_lines(hosts) + _last_lines(report)
