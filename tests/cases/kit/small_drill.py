"""The drill's hosts in small: a third of the cores, half of the times, and so a sixth of the memory and
shipments.

Hosts 0 to 2 found the cluster, and hosts 3 to 5 can join it. The data is in memory.
"""

import json
import os
import re
import tempfile
import threading
import time
import tomllib
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kit.case import BIN, given, must_run, needs, run, sh, spawn, until

CORES = sorted(os.sched_getaffinity(0))
TENANTS = {"large": 0.7, "medium": 0.25, "small": 0.05}
KEEP_S = 10
LIVE = 1667  # For each generator.
LIMITED = ["--max-functions", 1200]  # More would add shipments.
SETTINGS = {
    "retention.age": f"{KEEP_S}s",
    "retention.ids": "60s",
    "storage.recent": "43MiB",
    "storage.live": "21MiB",
    "storage.cache": "11MiB",
    "storage.segment": "11MiB",
    "storage.index_postings": 175_000,
    "storage.index_cache": "6MiB",
}


class Hosts:
    def __init__(self, count=3, settings=None, capped=True, generator=BIN, twin=0):
        """`capped`: three hosts' storage loops share one core, and all else shares two. A loop of the drill
        can't use more than a third of its host either. Otherwise each host has one core to itself.
        A `twin` runs beside another cluster, on the next three cores."""
        needs(len(CORES) >= count + 3 * twin, f"{count + 3 * twin} cores")
        own, self.net = CORES[3 * twin :], f"127.0.{1 + twin}"
        self.loop_cores = [own[n - n % 3] if capped else own[n] for n in range(count)]
        self.cores = [
            f"{own[n - n % 3 + 1]},{own[n - n % 3 + 2]}" if capped else str(own[n]) for n in range(count)
        ]
        self.generator = generator
        self.dir = Path(tempfile.mkdtemp())
        sh(f"mount -t tmpfs -o size=5500m none {self.dir}")
        self.place = {"cwd": self.dir, "env": dict(os.environ)}
        self.nodes, self.loads, self.samples, self.kinds = {}, [], [], {}
        self.secret = ["--secret-file", self.dir / "secret"]
        must_run(BIN, "secret", self.dir / "secret")
        (self.dir / "ca.pem").write_text(must_run(BIN, "ca", *self.secret))
        self.place["env"].update(
            METALOG_CA="ca.pem", METALOG_TOKEN=must_run(BIN, "token", *self.secret, "--all")
        )
        sets = [word for k, v in (SETTINGS | (settings or {})).items() for word in ("--set", f"{k}={v}")]
        for numbers, flags in (range(3), [*sets, *self.secret]), (range(3, 6), ["--add"]):
            roles = "storage engine" + " sequencer" * (0 in numbers)
            (self.dir / "hosts").write_text(
                "\n".join(f"{self.net}.{n + 1} {roles} cores=3 domain=zone{n % 3}" for n in numbers)
            )
            must_run(BIN, "config", "hosts", "--out", "all.toml", "--data-dir", "data", *flags, **self.place)
        self.header, *sections = (self.dir / "all.toml").read_text().split("[[node]]")
        self.sections = {tomllib.loads(section)["name"]: section for section in sections}
        self.start(range(3))
        given(
            until(lambda: run(BIN, "status", "--check", **self.place)[0] == 0, 30),
            "the cluster didn't come up",
        )
        self.began = time.time()
        threading.Thread(target=self._watch, daemon=True).start()

    def field(self, name, key):
        return tomllib.loads(self.sections[name])[key]

    def start(self, hosts):
        names = [name for name in self.sections if int(name[-1]) <= max(hosts)]
        (self.dir / "cluster.toml").write_text("[[node]]".join([self.header, *map(self.sections.get, names)]))
        self.place["env"]["METALOG_ENDPOINT"] = ",".join(self.engines(0))
        for name in names:
            if int(name[-1]) in hosts:
                with open(self.dir / f"{name}.log", "ab") as log:
                    self.nodes[name] = spawn(
                        "taskset",
                        "-c",
                        self.cores[int(name[-1])],
                        BIN,
                        "node",
                        "--config",
                        "cluster.toml",
                        "--name",
                        name,
                        stdout=log,
                        stderr=log,
                        **self.place,
                    )

    def engines(self, host):
        return [
            "tls://" + self.field(f"engine{host - host % 3 + (host + n) % 3}", "address") for n in range(3)
        ]

    def bench(self, tenant, host, *flags, keep=KEEP_S):
        token = must_run(BIN, "token", *self.secret, "--read", "*", "--append", "*", "--tenant", tenant)
        own, *others = self.engines(host)
        out = self.dir / f"load{len(self.kinds)}.json"
        process = spawn(
            "taskset",
            "-c",
            self.cores[host],
            "nice",
            "-n",
            "5",
            self.generator,
            "bench",
            "--endpoint",
            own,
            "--fallback",
            ",".join(others),
            "--token",
            token,
            "--hold",
            "--connections",
            11,
            "--json",
            "--retention",
            keep,
            "--seed",
            time.time_ns(),
            "--threads",
            1,
            *flags,
            stdout=out.open("wb"),
            **self.place,
        )
        self.kinds[process.pid] = f"generator{host}"
        self.loads.append((process, out))

    def closed_loop(self, seconds, *flags, functions=500, live=3 * LIVE, hosts=range(3)):
        for host in hosts:
            for tenant, share in TENANTS.items():
                self.bench(
                    tenant,
                    host,
                    "--functions",
                    round(functions * share),
                    "--live",
                    round(live * share),
                    "--warmup",
                    0,
                    "--seconds",
                    seconds,
                    *flags,
                )

    def open_loop(self, rate, *flags, burst=None, hosts=range(3)):
        """`burst` is (rate, at, seconds)."""
        for host in hosts:
            for tenant, share in TENANTS.items():
                part = share / len(hosts)
                more = (
                    ["--burst-rate", burst[0] * part, "--burst-at", burst[1], "--burst-seconds", burst[2]]
                    if burst
                    else []
                )
                self.bench(
                    tenant,
                    host,
                    "--rate",
                    rate * part,
                    "--functions",
                    167,
                    "--live",
                    LIVE,
                    "--warmup",
                    0,
                    "--until-signal",
                    *more,
                    *flags,
                )

    def finish(self, stop=False):
        """By the second since the cluster began: steps that ended, arrivals, and those that were timely."""
        for process, _ in self.loads if stop else []:
            process.terminate()
        lines, self.reports = {name: Counter() for name in ("steps", "arrivals", "timely")}, []
        for process, out in self.loads:
            process.wait(300)
            report = json.loads(out.read_text())
            given(report["wrong_answers"] == 0, report["wrong_examples"])
            self.reports.append(report)
            first, line = report["start_unix_ms"] / 1000 - self.began, report["timeline"]
            for tick, rate in enumerate(line["steps_per_s"]):
                lines["steps"][int(first + tick / 10)] += rate / 10
                for name in ("arrivals", "timely") if "arrivals" in line else ():
                    lines[name][int(first + tick / 10)] += line[name][tick]
        self.loads = []
        return lines

    def now(self):
        return time.time() - self.began

    def peak(self, warmup=KEEP_S + 2, seconds=6):
        """As the drill measures it, with enough functions to fill the loops."""
        self.closed_loop(warmup + seconds, functions=1500)
        began = int(self.now())
        steps = self.finish()["steps"]
        return sum(steps[began + warmup + n] for n in range(seconds - 1)) / (seconds - 1)

    def member(self, verb, hosts, timeout=200):
        flags = ["--config", "cluster.toml"] if verb == "add" else []
        return run(
            BIN,
            "member",
            verb,
            *flags,
            "--host",
            *(f"{self.net}.{n + 1}" for n in hosts),
            timeout=timeout,
            **self.place,
        )

    def logged(self, words):
        return sum((self.dir / f"{name}.log").read_text(errors="replace").count(words) for name in self.nodes)

    def _watch(self):
        os.sched_setaffinity(0, map(int, self.cores[-1].split(",")))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while True:
            sample = Counter(t=self.now())
            for name, _process in list(self.nodes.items()):
                if name.startswith("sequencer"):
                    continue
                try:
                    text = (
                        opener.open(f"http://{self.field(name, 'http')}/metrics", timeout=0.5).read().decode()
                    )
                except OSError:
                    continue
                for metric, value in re.findall(r"^metalog_(\w+)(?:\{.*\})? (\S+)$", text, re.M):
                    if not metric.endswith("_bucket"):
                        sample[f"{name}.{metric}"] += float(value)
            owners = {process.pid: name for name, process in list(self.nodes.items())} | self.kinds
            for pid, owner in owners.items():
                try:
                    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                    sample[f"{owner}.cpu"] += (int(fields[11]) + int(fields[12])) / 100
                    for task in Path(f"/proc/{pid}/task").iterdir() if owner.startswith("storage") else []:
                        ran, waited, _ = (task / "schedstat").read_text().split()
                        kind = re.sub(r"[\d\n]", "", (task / "comm").read_text())
                        cores = (
                            {self.loop_cores[int(owner[-1])]}
                            if kind == "storage/"
                            else set(map(int, self.cores[int(owner[-1])].split(",")))
                        )
                        if os.sched_getaffinity(int(task.name)) != cores:
                            os.sched_setaffinity(int(task.name), cores)
                        sample[f"{owner}.ran.{kind}"] += int(ran) / 1e9
                        sample[f"{owner}.waited.{kind}"] += int(waited) / 1e9
                        if kind == "job":
                            sample[f"{owner}.job_read_bytes_total"] += int(
                                (task / "io").read_text().split()[1]
                            )
                except OSError:
                    pass
            self.samples.append(sample)
            time.sleep(1 - self.now() % 1)


def late_seconds(lines, begin, end):
    return sum(
        1 - lines["timely"][s] / lines["arrivals"][s]
        for s in range(int(begin), int(end))
        if lines["arrivals"][s]
    )


def mean_rate(lines, begin, end):
    return sum(lines["steps"][s] for s in range(int(begin), int(end))) / (int(end) - int(begin))


def together(action, clusters):
    with ThreadPoolExecutor() as pool:
        return list(pool.map(action, clusters))
