"""The course of the drill. Every host runs it, does its own share of each step, and waits for the others."""

import argparse
import json
import os
import signal
import subprocess
import time
import tomllib
from collections.abc import Container, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import lateness
from host import Host
from meeting import Meeting

PHASES = [
    "calm",
    "upgrade",
    "roll back",
    "upgrade again",
    "finalize",
    "grow",
    "flood",
    "lose a third",
    "get it back",
    "shrink",
]
_MEETING_PORT = 7399
_RESULTS_PORT = 7398
_DOMAINS = 3
_REST_S = 2
_FLOOD_IN_PEAKS = 3
_WAVES_SHARE = 0.25  # Of a deep log's shipments. Two thirds of those resume.


class _LastPhaseEnded(Exception):
    pass


class Drill:
    """The first third of the hosts found the cluster, and the last third are left with it."""

    def __init__(self, arguments: argparse.Namespace, names: list[str], host: Host) -> None:
        self._arguments = arguments
        self._host = host
        self._meeting = Meeting(names, host.name, _MEETING_PORT)
        # A failure leaves the first meeting in the middle of some exchange.
        self._last_meeting = Meeting(names, host.name, _RESULTS_PORT)
        self._names = names
        self._own = names.index(host.name)
        self._all = range(len(names))
        self._first = self._all[: len(names) // 3]
        self._last = self._all[-len(self._first) :]
        self._sequencer_hosts = [*self._first[:_DOMAINS], *self._last[:_DOMAINS]]
        self._phases: list[tuple[str, float]] = []
        self._header, self._sections = self._plan()

    def run(self) -> bool:
        arguments, host = self._arguments, self._host
        behind_s = self._meeting.compare_clocks().behind_s
        self._found()
        if arguments.deep:
            self._age()
        peak = arguments.peak or self._measure_peak()
        failure = None
        try:
            with suppress(_LastPhaseEnded):
                self._go_through_phases(peak)
        except (OSError, RuntimeError, subprocess.TimeoutExpired) as error:
            failure = (time.time() + behind_s, f"{host.name}: {error}")
        signal.alarm(0)
        self._meeting.close()
        host.end_load()
        for result in host.results:
            result["start_unix_ms"] += 1000 * behind_s
        results = [result for of_host in self._last_meeting.share(host.results) for result in of_host]
        own_samples = [{**one, "unix_s": one["unix_s"] + behind_s} for one in host.cpu.samples.copy()]
        samples = [sample for of_host in self._last_meeting.share(own_samples) for sample in of_host]
        failures = sorted(one for one in self._last_meeting.share(failure) if one)
        if not self._meeting.is_chair:
            return not failures
        right = bool(self._phases) and lateness.report(arguments, peak, self._phases, results, samples)
        if failures:
            print(f"The drill was cut short, on {failures[0][1]}")
        return right and not failures

    def _go_through_phases(self, peak: float) -> None:
        arguments, host = self._arguments, self._host
        rate = arguments.load * peak / len(self._first)
        self._add_load(self._first, rate)
        time.sleep(_REST_S)
        with self._phase("calm"):
            time.sleep(_REST_S)
        with self._phase("upgrade"):
            self._roll(arguments.next)
        with self._phase("roll back"):
            self._roll(arguments.binary)
        with self._phase("upgrade again"):
            self._roll(arguments.next)
        with self._phase("finalize"):
            self._command([0], "upgrade", "finalize")
        with self._phase("grow"):
            self._grow()
            # Twice the load leaves room for losing a third of the hosts.
            self._add_load(self._all[len(self._first) :], rate / 2)
        with self._phase("flood"):
            self._flood(_FLOOD_IN_PEAKS * peak / len(self._first))
        self._lose_a_domain(rate if self._own in self._first else rate / 2)
        with self._phase("shrink"):
            if self._own not in self._last:
                host.end_load()
            self._add_load(self._last, rate / 2)
            self._shrink()

    def _wait_for_all(self) -> None:
        self._meeting.share(None)

    @contextmanager
    def _phase(self, name: str) -> Iterator[None]:
        self._phases.append((name, time.time()))
        if self._meeting.is_chair:
            print(f"{name}...", flush=True)
        yield
        self._wait_for_all()
        time.sleep(_REST_S)
        if name == self._arguments.until:
            raise _LastPhaseEnded

    def _command(self, hosts: Container[int], *words: object) -> None:
        if self._own in hosts:
            self._host.insist(*words)
        self._wait_for_all()

    def _plan(self) -> tuple[str, dict[str, str]]:
        """The settings that the first hosts get by default, and the section of every later node too."""
        roles = "storage engine" + " sequencer" * (self._own in self._sequencer_hosts)
        cores = len(os.sched_getaffinity(0))
        own_line = f"{self._host.name} {roles} cores={cores} domain=zone{self._own % _DOMAINS}"
        lines = [line for _, line in sorted(self._meeting.share([self._own, own_line]))]
        text = ""
        if self._meeting.is_chair:
            text = self._host.make_config(lines[: len(self._first)], lines[len(self._first) :])
        header, *sections = self._meeting.share(text)[0].split("[[node]]")
        return header, {tomllib.loads(section)["name"]: section for section in sections}

    def _configure(self, hosts: range, sequencers: range) -> None:
        nodes = [f"sequencer{number}" for number in sequencers]
        nodes += [f"{role}{number}" for role in ("storage", "engine") for number in hosts]
        self._host.install_config("[[node]]".join([self._header, *(self._sections[node] for node in nodes)]))

    def _engines(self, host: int | None = None) -> list[str]:
        """The host's own, and those of its two neighbours in the other domains."""
        own = self._own if host is None else host
        numbers = (own - own % _DOMAINS + (own + step) % _DOMAINS for step in range(_DOMAINS))
        return ["tls://" + tomllib.loads(self._sections[f"engine{number}"])["address"] for number in numbers]

    def _add_load(self, hosts: Container[int], rate: float) -> None:
        if self._own in hosts:
            self._host.add_load(self._engines(), rate)

    def _found(self) -> None:
        self._configure(self._first, range(_DOMAINS))
        if self._own < _DOMAINS:
            self._host.start(f"sequencer{self._own}")
        if self._own in self._first:
            self._host.start(f"storage{self._own}", f"engine{self._own}")
        self._command([0], "status", "--check")

    def _age(self) -> None:
        """The last hosts get a second load in the shrink."""
        deep, hosts = self._arguments.deep, len(self._all)
        self._host.age(
            self._engines(self._own % len(self._first)),
            loads=2 if self._own in self._last else 1,
            live_of_a_load=deep * (1 - _WAVES_SHARE) / (hosts + len(self._last)),
            wave=int(deep * _WAVES_SHARE / hosts) + 1,
        )
        self._wait_for_all()

    def _measure_peak(self) -> float:
        rate = self._host.measure_peak(self._engines()) if self._own in self._first else 0
        return float(sum(self._meeting.share(rate)))

    def _roll(self, binary: Path) -> None:
        self._host.binary = binary
        for number in self._first:
            if number == self._own:
                self._host.restart()
            self._command([number], "status", "--check")

    def _grow(self) -> None:
        self._configure(self._all, range(_DOMAINS))
        new = self._all[len(self._first) :]
        if self._own in new:
            self._host.start(f"storage{self._own}", f"engine{self._own}")
        self._command([0], "member", "add", "--config", "cluster.toml", "--host", *self._names[new.start :])
        self._command([0], "status", "--check")

    def _flood(self, rate: float) -> None:
        seconds = self._arguments.seconds
        flags = [
            "--rate",
            1,
            "--burst-rate",
            rate,
            "--burst-seconds",
            seconds,
            "--seconds",
            seconds,
            "--warmup",
            0,
        ]
        self._host.finish_functions(self._host.start_functions("flood", self._engines(), *flags))

    def _lose_a_domain(self, rate: float) -> None:
        """That of the leading sequencer. Its processes freeze, so nobody hears a connection break."""
        nodes = json.loads(self._host.run("status", "--json"))["nodes"] if self._meeting.is_chair else []
        domain = self._meeting.share([node["domain"] for node in nodes if node["leader"]])[0][0]
        lost = self._all[int(domain.removeprefix("zone")) :: _DOMAINS]
        with self._phase("lose a third"):
            if self._own in lost:
                self._host.end_load()
            self._wait_for_all()
            if self._own in lost:
                self._host.freeze()
            resumes = self._arguments.deep and self._own not in lost
            wave = self._host.start_wave(self._engines()) if resumes else None
            time.sleep(self._arguments.seconds)
            if wave:
                self._host.finish_functions(wave)
        with self._phase("get it back"):
            if self._own in lost:
                self._host.restart(gently=False)
            self._command(lost, "status", "--check")
            self._add_load(lost, rate)

    def _shrink(self) -> None:
        leaving = self._all[: -len(self._last)]
        for old in range(_DOMAINS):
            new = old + _DOMAINS
            self._configure(self._last, range(old, new + 1))
            if self._own == self._sequencer_hosts[new]:
                self._host.start(f"sequencer{new}")
            replace = ["member", "replace", f"sequencer{old}", f"sequencer{new}", "--config", "cluster.toml"]
            self._command([self._sequencer_hosts[new]], *replace)
        self._command(self._last[:1], "member", "remove", "--host", *self._names[: leaving.stop])
        if self._own in leaving:
            self._host.stop()
        self._command(self._last, "status", "--check")
