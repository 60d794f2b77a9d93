"""One host of the drill: its nodes, its functions, and the commands that an operator runs there."""

import argparse
import json
import os
import shutil
import signal
import string
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path
from typing import Any, Self

from cpu import CpuWatch
from page_cache import Evictor
from rig import LOGGED_BYTES, RECORD_CACHE_BYTES, STEPS_FOR_A_SHIPMENT, scaled_settings

_PATIENCE_S = 200
_TENANTS = {"large": 0.7, "medium": 0.25, "small": 0.05}
_CONNECTIONS = 32  # Of each tenant on each host.
# An open loop takes what CPU it can get, and batches its calls when that is less. At the nodes' priority, it
# would leave them a third less than the closed loop does, with which the peak is measured.
_BEHIND_THE_NODES = ["nice", "-n", "5"]
_COLD_SHARE = 0.1
_SHIPMENTS_FOR_AN_AGEING_FUNCTION = 50


class Host:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.name: str = arguments.host
        self.binary: Path = arguments.binary
        self.results: list[dict[str, Any]] = []  # Of its functions' runs that have ended.
        self._arguments = arguments
        self._folder = Path(tempfile.mkdtemp(prefix=f"drill-{self.name}-", dir=arguments.dir))
        self._environment = dict(os.environ)
        self._children: list[subprocess.Popen[bytes]] = []
        self._nodes: dict[str, subprocess.Popen[bytes]] = {}
        self._loads: dict[str, subprocess.Popen[bytes]] = {}
        self._aged: dict[str, int] = {}  # The live shipments of each file of them.
        self._added_loads = 0  # Those that are running.
        self._evictor = Evictor([self._folder / "data"])
        self.cpu = CpuWatch(self._processes)
        self._secret = ["--secret-file", arguments.secret_file]
        (self._folder / "ca.pem").write_text(self.run("ca", *self._secret))
        self._environment.update(METALOG_CA="ca.pem", METALOG_TOKEN=self.run("token", *self._secret, "--all"))

    def __enter__(self) -> Self:
        if self._arguments.deep:
            self._evictor.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._evictor.stopped.set()
        for child in self._children:
            child.kill()
            child.wait()
        shutil.rmtree(self._folder / "data", ignore_errors=True)

    def _processes(self) -> list[tuple[str, int]]:
        """With their kinds. Floods and waves are meant to saturate their generators, and are left out."""
        nodes = [(name.rstrip(string.digits), node.pid) for name, node in self._nodes.copy().items()]
        loads = [
            load.pid for name, load in self._loads.copy().items() if not name.startswith(("flood", "wave"))
        ]
        return nodes + [("generator", pid) for pid in loads]

    def run(self, *words: object) -> str:
        done = subprocess.run(
            [self.binary, *map(str, words)],
            cwd=self._folder,
            env=self._environment,
            capture_output=True,
            text=True,
            timeout=_PATIENCE_S,
            check=False,
        )
        if done.returncode != 0:
            raise RuntimeError(done.stderr)
        return done.stdout.strip()

    def _spawn(self, name: str, *command: object) -> subprocess.Popen[bytes]:
        with (
            (self._folder / f"{name}.out").open("wb") as out,
            (self._folder / f"{name}.log").open("ab") as log,
        ):
            child = subprocess.Popen(
                list(map(str, command)), cwd=self._folder, env=self._environment, stdout=out, stderr=log
            )
        self._children.append(child)
        return child

    def make_config(self, first_hosts: list[str], later_hosts: list[str]) -> str:
        deep, keep = self._arguments.deep, self._arguments.keep
        founding = [*(scaled_settings(deep) if deep else ["--set", f"retention.age={keep}s"]), *self._secret]
        for hosts, flags in (first_hosts, founding), (later_hosts, ["--add"]):
            (self._folder / "hosts").write_text("\n".join(hosts))
            self.run("config", "hosts", "--out", "all.toml", "--data-dir", "data", *flags)
        return (self._folder / "all.toml").read_text()

    def install_config(self, text: str) -> None:
        (self._folder / "cluster.toml").write_text(text)
        engines = (node["address"] for node in tomllib.loads(text)["node"] if node["role"] == "engine")
        self._environment["METALOG_ENDPOINT"] = ",".join(f"tls://{address}" for address in engines)

    def start(self, *nodes: str) -> None:
        for node in nodes:
            self._nodes[node] = self._spawn(
                node, self.binary, "node", "--config", "cluster.toml", "--name", node
            )

    def freeze(self) -> None:
        for process in self._nodes.values():
            process.send_signal(signal.SIGSTOP)

    def stop(self, gently: bool = True) -> None:
        self._require_no_crash()
        stopping = [self._nodes.pop(node) for node in list(self._nodes)]
        for process in stopping:
            process.send_signal(signal.SIGTERM if gently else signal.SIGKILL)
        for process in stopping:
            process.wait()

    def restart(self, gently: bool = True) -> None:
        nodes = list(self._nodes)
        self.stop(gently=gently)
        self.start(*nodes)

    def _require_no_crash(self) -> None:
        for name, process in (self._nodes | self._loads).items():
            if process.poll() is not None:
                raise RuntimeError(f"{name} has ended: {(self._folder / f'{name}.log').read_text()[-1000:]}")

    def insist(self, *words: object) -> None:
        """Repeats a command until it succeeds, as the manual says to."""
        deadline = time.monotonic() + _PATIENCE_S
        while True:
            self._require_no_crash()
            try:
                self.run(*words)
                return
            except RuntimeError:
                if time.monotonic() > deadline:
                    raise
            time.sleep(1)

    def start_functions(self, tenant: str, engines: list[str], *flags: object, shipments: str = "") -> str:
        """They keep the old release, and go on with those aged shipments, if there are any.

        Returns a name for `finish_functions`.
        """
        name = f"{tenant}-{len(self._children)}"
        token = self.run("token", *self._secret, "--read", "*", "--append", "*", "--tenant", tenant)
        target = ["--endpoint", engines[0], "--fallback", ",".join(engines[1:]), "--token", token]
        work = ["--hold", "--connections", _CONNECTIONS, "--json", *self._flags_for(shipments)]
        seed = ["--seed", time.time_ns()]
        self._loads[name] = self._spawn(
            name, *_BEHIND_THE_NODES, self._arguments.binary, "bench", *target, *work, *seed, *flags
        )
        return name

    def _flags_for(self, shipments: str) -> list[object]:
        if shipments not in self._aged:
            return ["--retention", self._arguments.keep]
        cold_after = min(RECORD_CACHE_BYTES // LOGGED_BYTES, self._arguments.deep)
        return ["--shipments", shipments, "--live", self._aged[shipments], "--cold-after", cold_after]

    def _steps_flags(self) -> list[object]:
        return ["--cold", _COLD_SHARE] if self._aged else []

    def age(self, engines: list[str], loads: int, live_of_a_load: float, wave: int) -> None:
        """Makes shipments that are spread over the whole log, for so many loads and for a wave."""
        for load in range(loads):
            self._aged |= {
                f"{name}{load}": int(live_of_a_load * share) + 1 for name, share in _TENANTS.items()
            }
        self._aged["wave"] = wave
        runs = []
        for name, live in self._aged.items():
            functions = ["--functions", 1 + live // _SHIPMENTS_FOR_AN_AGEING_FUNCTION]
            steps = ["age", "--steps", live * STEPS_FOR_A_SHIPMENT]
            runs.append(self.start_functions("ageing", engines, *functions, *steps, shipments=name))
        for run in runs:
            self.finish_functions(run)

    def start_wave(self, engines: list[str]) -> str:
        return self.start_functions(
            "wave", engines, "--functions", self._aged["wave"], "resume", shipments="wave"
        )

    def finish_functions(self, name: str) -> dict[str, Any]:
        self._loads.pop(name).wait(_PATIENCE_S)
        if not (output := (self._folder / f"{name}.out").read_text()):
            raise RuntimeError((self._folder / f"{name}.log").read_text())
        self.results.append({"tenant": name.partition("-")[0], "host": self.name, **json.loads(output)})
        return self.results[-1]

    def measure_peak(self, engines: list[str]) -> float:
        """The rate that it can keep up: with the load's own connections, and once the retention trims."""
        functions = 1000 * len(os.sched_getaffinity(0))
        times = ["--warmup", self._arguments.keep + 4, "--seconds", 8]
        flags = [*times, *self._steps_flags()]
        runs = [
            self.start_functions(
                "peak", engines, "--functions", round(functions * share), *flags, shipments=f"{name}0"
            )
            for name, share in _TENANTS.items()
        ]
        return sum(float(self.finish_functions(run)["steps_per_s"]) for run in runs)

    def add_load(self, engines: list[str], rate: float) -> None:
        flags = ["--until-signal", "--warmup", 0, *self._steps_flags()]
        for tenant, share in _TENANTS.items():
            shipments = f"{tenant}{self._added_loads}"
            self.start_functions(tenant, engines, "--rate", rate * share, *flags, shipments=shipments)
        self._added_loads += 1

    def end_load(self) -> None:
        for process in self._loads.values():
            process.terminate()
        for name in list(self._loads):
            self.finish_functions(name)
        self._added_loads = 0
