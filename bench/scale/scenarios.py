"""What happens to the cluster under load. Every machine runs the same function, and does its own part."""

import json
import math
import signal
import subprocess
import time
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from functools import partial
from random import Random

from machine import OWN_SHARD, Machine, Node, wait_until
from meeting import Meeting

_GENERATOR_PORT = 7300
_LOOKS = 300
_LOOK_GAP_S = 0.05
_OUTAGE_S = 2
_STRAIN_S = 6
_HOT_TAG_RECORDS = 100_000
_READERS = 8


def _send(nodes: list[Node], number: signal.Signals) -> None:
    for node in nodes:
        node.signal(number)


@dataclass
class Run:
    machine: Machine
    meeting: Meeting
    begin: float  # The Unix time at which measuring starts.
    round_trip_ms: float
    can_cut_off: bool  # Every machine has a firewall that it may change.
    events: list[tuple[float, float, str]] = field(default_factory=list)  # From, to and what, in seconds.
    notes: dict[str, float] = field(default_factory=dict)
    failures: list[str] = field(default_factory=list)
    left_out: list[str] = field(default_factory=list)
    loads: dict[str, subprocess.Popen[bytes]] = field(default_factory=dict)

    def at(self, second: float) -> None:
        time.sleep(max(0, self.begin + second - time.time()))

    def start_load(self, name: str, rate: float, *words: str, hit: Collection[str] = ()) -> None:
        """Starts this machine's share. The hosts that the fault will `hit` are reported apart."""
        machine, arguments = self.machine, self.machine.arguments
        hosts = machine.hosts_with("engine")
        if machine.host not in hosts:
            return
        index = hosts.index(machine.host)
        # Some appends go through the fallback, and those of other work must not meet a paused engine there.
        onward = hosts[index + 1 :] + hosts[: index + 1]
        neighbour = next((host for host in onward if host not in hit), onward[0])
        neighbours = [node for node in machine.all_nodes if node.host == neighbour]
        options = {
            "endpoint": ",".join(map(machine.endpoint_of, machine.of_role("engine"))),
            "fallback": next(machine.endpoint_of(node) for node in neighbours if node.role == "engine"),
            "generators": ",".join(f"{host}:{_GENERATOR_PORT + len(self.loads)}" for host in hosts),
            "listen": f"0.0.0.0:{_GENERATOR_PORT + len(self.loads)}",
            "index": index,
            "start-at": self.begin - arguments.warmup,
            "warmup": arguments.warmup,
            "seconds": arguments.seconds,
            "functions": max(arguments.functions // len(hosts), 1),
            "trim": arguments.trim,
            "rtt-ms": self.round_trip_ms,
            "window": 1 if arguments.scenario != "calm" else 10,
            "out": f"out/{name}{'-hit' if machine.host in hit else ''}.result",
        }
        if arguments.function_hosts > 0:
            options["connections"] = math.ceil(arguments.function_hosts / len(hosts))
        if rate > 0:
            options["rate"] = rate / len(hosts)
        if arguments.history_sample > 0:
            options["history"] = f"out/{name}.history"
            options["history-sample"] = arguments.history_sample if name == "steps" else 1
        flags = [word for key, value in options.items() for word in (f"--{key}", str(value))]
        self.loads[name] = machine.spawn(name, ["bench", *flags, *words])

    def start_steps(self, *words: str, hit: Collection[str] = ()) -> None:
        arguments = self.machine.arguments
        self.start_load("steps", arguments.rate, *words, *arguments.bench.split(), hit=hit)

    def ask_status(self, *words: str) -> subprocess.CompletedProcess[str]:
        endpoint = self.machine.endpoint_of(self.machine.of_role("engine")[0])
        return self.machine.ask("status", *words, "--endpoint", endpoint)

    def choose(self, role: str, metric: str, second: float) -> Node:
        """The node that has the metric above zero, shortly before `second`."""
        self.at(second - 0.7)
        machine = self.machine
        nodes = [node for node in machine.of_role(role) if node.pinned or role != "storage"]
        # A look can miss a busy node, and a stall can begin an election, in which nobody has the role.
        for _ in range(_LOOKS):
            names = [node.name for node in nodes if machine.metrics(node).get(metric, 0) > 0]
            if chosen := min((name for shared in self.meeting.share(names) for name in shared), default=None):
                return next(node for node in machine.all_nodes if node.name == chosen)
            time.sleep(_LOOK_GAP_S)
        raise RuntimeError(f"no node has {metric} at {second} s: the cluster failed before its fault")

    def during(self, second: float, length: float, what: str, do: Callable[[], None]) -> None:
        second = max(second, time.time() - self.begin)  # A fault that starts late still lasts its length.
        self.events.append((second, second + length, what))
        self.at(second)
        do()
        self.at(second + length)

    def pause(self, nodes: list[Node], second: float, what: str, length: float = _OUTAGE_S) -> None:
        self.during(second, length, what, lambda: _send(nodes, signal.SIGSTOP))
        _send(nodes, signal.SIGCONT)

    def split(self, side: list[str], second: float, what: str, length: float = _OUTAGE_S) -> None:
        if not self.can_cut_off:
            return self.left_out.append(f"{what}: it needs nft, and the right to use it")
        machine = self.machine
        rest = {node.host for node in machine.all_nodes} - set(side)
        self.during(
            second, length, what, lambda: machine.cut_off_from(rest if machine.host in side else side)
        )
        machine.heal()

    def destroy(self, host: str, second: float, what: str, length: float) -> None:
        """No one is told: its connections just fall silent. It comes back with empty disks.

        Without a firewall its kernel still takes packets, until the sockets are full.
        """
        machine = self.machine

        def lose_everything() -> None:
            if host != machine.host:
                return machine.cut_off_from([host]) if self.can_cut_off else None
            for node in machine.nodes:
                node.signal(signal.SIGSTOP)
            self.at(second + 0.5)
            for node in machine.nodes if self.can_cut_off else []:
                node.kill()
            for node in machine.of_role("storage") + machine.of_role("sequencer"):
                machine.wipe(node)

        self.during(second, length, what, lose_everything)
        machine.heal()
        for node in machine.nodes if host == machine.host else []:
            node.kill()
            machine.start(node)


def calm(run: Run) -> None:
    """Nothing fails."""
    run.start_steps()


def paused_shard(run: Run) -> None:
    """All of one shard's replicas are paused, and later only its primary."""
    run.start_steps("--focus-shard", str(OWN_SHARD))
    run.pause([node for node in run.machine.nodes if node.pinned], 4, "whole shard paused")
    run.pause([run.choose("storage", "storage_primaries", 12)], 12, "its primary paused")


def hot_tag(run: Run) -> None:
    """All engines read a long tag that is being written, while a sixth of them are paused again and again."""
    machine, arguments = run.machine, run.machine.arguments
    pausing = machine.hosts_with("engine")[1::6]
    # Trimming keeps only the last seconds, so the tag is written fast enough to have its length in them.
    writes = min(_HOT_TAG_RECORDS / arguments.trim / arguments.hot_rate, 0.5)
    run.start_steps(hit=pausing)
    run.start_load("hot", arguments.hot_rate, "hot", "--writes", str(writes), hit=pausing)
    random = Random(machine.host)
    for second in range(4, int(arguments.seconds) - 4, 3):
        run.events.append((second, second + _OUTAGE_S, "engines paused"))
        engines = machine.of_role("engine") if machine.host in pausing else []
        run.at(second)
        for engine in engines:
            engine.signal(signal.SIGSTOP)
        for length, engine in zip(
            sorted(random.uniform(0.02, _OUTAGE_S) for _ in engines), engines, strict=True
        ):
            run.at(second + length)
            engine.signal(signal.SIGCONT)


def lost_leader(run: Run) -> None:
    """The leading sequencer is killed, paused and cut off in turn."""
    run.start_steps()
    leader = run.choose("sequencer", "sequencer_leader", 4)
    run.during(4, _OUTAGE_S, "leader killed", leader.kill)
    if leader.host == run.machine.host:
        run.machine.start(leader)
    run.pause([run.choose("sequencer", "sequencer_leader", 10)], 10, "leader paused")
    run.split([run.choose("sequencer", "sequencer_leader", 16).host], 16, "leader cut off")


def slow_leader(run: Run) -> None:
    """The leading sequencer stops for 60 ms in every 100."""
    run.start_steps()
    leader = run.choose("sequencer", "sequencer_leader", 4)

    def stutter() -> None:
        for tenth in range(10 * _STRAIN_S):
            for offset_s, number in ((0, signal.SIGSTOP), (0.06, signal.SIGCONT)):
                run.at(4 + tenth / 10 + offset_s)
                leader.signal(number)

    run.during(4, _STRAIN_S, "leader stutters", stutter)


def flood(run: Run) -> None:
    """Until 10 s before the end, far more is offered than the cluster can carry."""
    length = run.machine.arguments.seconds - 14
    rate = run.machine.arguments.flood_rate / len(run.machine.hosts_with("engine"))
    burst = ["--burst-rate", str(rate), "--burst-at", "4", "--burst-seconds", str(length)]
    run.start_steps(*burst)
    run.events.append((4, 4 + length, "flood"))


def lost_storage(run: Run) -> None:
    """A storage machine is destroyed, and an empty one takes its place."""
    machine = run.machine
    host = machine.hosts_with("storage")[-1]
    names = [node.name for node in machine.all_nodes if node.host == host]
    shards = json.loads(run.ask_status("--json").stdout)["shards"] if run.meeting.is_chair else []
    led = run.meeting.share([str(shard["id"]) for shard in shards if shard["primary"] in names])[0]
    run.start_steps(*(["--focus-shard", ",".join(led)] if led else []))
    run.destroy(host, 4, "storage machine destroyed", 6)
    if run.meeting.is_chair:
        wait_until("it is rebuilt", lambda: run.ask_status("--check").returncode == 0)
        run.notes["rebuilt_at_s"] = time.time() - run.begin


def partition(run: Run) -> None:
    """A third of the machines of each role, the leading sequencer's too, are cut off from the rest."""
    machine = run.machine
    leader = run.choose("sequencer", "sequencer_leader", -machine.arguments.warmup - 2)
    third = {host for role in ("storage", "relay", "engine") for host in machine.hosts_with(role)[2::3]}
    side = sorted(third - set(machine.hosts_with("sequencer")) | {leader.host})
    run.start_steps(hit=side)
    run.split(side, 6, "a third cut off")


def lost_engine(run: Run) -> None:
    """A rack's engines are stopped, killed and paused in turn, and its functions use the next rack's."""
    machine = run.machine
    host = machine.hosts_with("engine")[-1]
    engines = machine.of_role("engine") if machine.host == host else []
    run.start_steps(hit=[host])
    for second, number, what in (
        (4, signal.SIGTERM, "engine stopped"),
        (10, signal.SIGKILL, "engine killed"),
    ):
        run.during(second, _OUTAGE_S, what, partial(_send, engines, number))
        for engine in engines:
            engine.kill()
            machine.start(engine)
    run.pause(engines, 16, "engine paused")


def lost_relay(run: Run) -> None:
    """A relay's machine is lost for most of the run."""
    host = run.machine.hosts_with("relay")[-1]
    run.start_steps(hit=[host])
    run.destroy(host, 4, "relay machine destroyed", 10)


def lost_hub(run: Run) -> None:
    """The same, for a relay that talks to the sequencers on behalf of others."""
    host = run.choose("relay", "relay_follows_sequencers", -run.machine.arguments.warmup - 2).host
    run.start_steps(hit=[host])
    run.destroy(host, 4, "hub's machine destroyed", 10)


def joining(run: Run) -> None:
    """On each machine an engine leaves, and a new one joins from a seed."""
    run.start_steps()
    machine = run.machine
    engines = machine.of_role("engine")[-1:]
    run.during(4, _OUTAGE_S, "engines gone", lambda: engines[0].signal(signal.SIGTERM) if engines else None)
    for engine in engines:
        engine.kill()
        began = time.time()
        machine.start(engine, seed=Random(machine.host).choice(machine.all_nodes[:3]))
        if machine.ask("tail", "--endpoint", machine.endpoint_of(engine)).returncode != 0:
            raise RuntimeError(f"{engine.name} didn't serve after joining")
        run.notes["joined_in_s"] = time.time() - began


def scan(run: Run) -> None:
    """Beside the main load, one reader scans the log's last seconds, and then several share that work."""
    run.start_steps()
    hosts = run.machine.hosts_with("engine")
    for second, readers in ((4, 1), (8, 1), (12, _READERS), (16, _READERS)):
        _scan_last_seconds(run, second, hosts[:readers])


def _scan_last_seconds(run: Run, second: float, readers: list[str]) -> None:
    machine = run.machine
    reads = machine.host in readers
    endpoint = ["--endpoint", machine.endpoint_of(machine.of_role("engine")[-1])] if reads else []

    def tail_at(moment: float) -> int:
        run.at(moment)
        return int(max(run.meeting.share(int(machine.ask("tail", *endpoint).stdout) if reads else 0)))

    # The trims must not overtake the readers.
    after = tail_at(second - min(machine.arguments.trim / 4 or _OUTAGE_S, _OUTAGE_S))
    upto = tail_at(second)
    result = {"seconds": 0.0, "records_read_per_s": 0.0}
    if reads:
        words = [
            "--after",
            str(after),
            "--upto",
            str(upto),
            "--share",
            f"{readers.index(machine.host)}/{len(readers)}",
        ]
        scanned = machine.ask("bench", "--json", *endpoint, "scan", *words)
        if scanned.returncode == 0:
            result = json.loads(scanned.stdout)
        else:
            run.failures.append(f"a scan failed: {scanned.stderr.strip()}")
    parts = run.meeting.share([result["seconds"], result["records_read_per_s"]])
    took = max(seconds for seconds, _ in parts)
    records = sum(seconds * rate for seconds, rate in parts)
    run.events.append((second, second + took, f"{len(readers)} reading"))
    run.notes[f"records/s scanned at {second} s, by {len(readers)}"] = records / took if took else 0


SCENARIOS: dict[str, Callable[[Run], None]] = {
    scenario.__name__.replace("_", "-"): scenario
    for scenario in (
        calm,
        paused_shard,
        hot_tag,
        lost_leader,
        slow_leader,
        flood,
        lost_storage,
        partition,
        lost_engine,
        lost_relay,
        lost_hub,
        joining,
        scan,
    )
}
