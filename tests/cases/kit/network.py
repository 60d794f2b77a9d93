"""Clusters with cut links, which drop packets silently, and with hung disks, which are frozen file
systems.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time

from kit.callers import cli, output
from kit.case import BIN, SetupFailed, given, send_signal, sh, until
from kit.local import Engine


class Net:
    def __init__(
        self,
        sequencers=3,
        storage=3,
        engines=2,
        relays=0,
        shards=16,
        f=1,
        routed=False,
        pinned=None,
        settings="",
        own_disks=False,
        engine_loops=1,
    ):
        counts = dict(sequencer=sequencers, storage=storage, engine=engines, relay=relays)
        self.names = [f"{role}{i}" for role, count in counts.items() for i in range(count)]
        self.shards, self.f, self.routed, self.pinned, self.settings = (
            shards,
            f,
            routed,
            pinned or {},
            settings,
        )
        self.own_disks, self.engine_loops = own_disks, engine_loops
        self.number, self.procs, self.holders, self.mounts, self.frozen, self.appended = (
            {},
            {},
            {},
            [],
            set(),
            0,
        )

    def __enter__(self):
        given(os.access(BIN, os.X_OK), f"no {BIN}")
        self.dir = tempfile.mkdtemp(prefix="ordering-")
        self.file = os.path.join(self.dir, "cluster.toml")
        try:
            if self.routed:
                sh("echo 1 > /proc/sys/net/ipv4/ip_forward")  # Of this namespace only.
            for name in self.names:
                self.prepare(name)
            self.write_file()
            for name in self.names:
                self.start(name)
            given(
                until(lambda: all(self.healthy(n) for n in self.names), 40),
                "the cluster didn't become healthy",
            )
            given(
                until(lambda: self.cli("status", "--check").returncode == 0, 10),
                "status --check fails at the start: " + str(self.cli("status", "--check")),
            )
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for name in list(self.frozen):
            self.thaw(name)
        for process in [*self.procs.values(), *self.holders.values()]:
            process.kill()
            process.wait()
        for mount in self.mounts:
            subprocess.run(["umount", "-l", mount])
        shutil.rmtree(self.dir, ignore_errors=True)

    def prepare(self, name):
        n = self.number[name] = len(self.number) + 1
        if self.routed:
            holder = self.holders[name] = subprocess.Popen(["unshare", "-n", "sleep", "600"])
            until(
                lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"),
                5,
                0.002,
            )
            sh(
                f"ip link add v{n} type veth peer name eth0 netns {holder.pid} && ip addr add "
                f"10.9.{n}.1/24 dev v{n} && ip link set v{n} up && "
                f"nsenter -t {holder.pid} -n sh -c 'ip link set lo up; ip addr add 10.9.{n}.2/24 dev "
                f"eth0; ip link set eth0 up; "
                f"ip route add default via 10.9.{n}.1'"
            )
        if self.own_disks and name.startswith(self.own_disks):
            path = self.path(name)
            sh(
                f"truncate -s 1G {path}.img && mkfs.ext4 -q {path}.img && mkdir {path} && mount -o loop "
                f"{path}.img {path} && rmdir {path}/lost+found"
            )
            self.mounts.append(path)

    def path(self, name):
        return os.path.join(self.dir, name)

    def ip(self, name):
        return f"10.9.{self.number[name]}.2" if self.routed else "127.0.0.1"

    def address(self, name):
        return f"{self.ip(name)}:{7000 + 2 * self.number[name]}"

    def http(self, name, timeout=15):
        return Engine(f"http://{self.ip(name)}:{7001 + 2 * self.number[name]}", timeout)

    def of(self, role):
        return [n for n in self.names if n.startswith(role)]

    def write_file(self):
        text = f'[cluster]\nid = "714c1cc526b52d04"\nshards = {self.shards}\nf = {self.f}\n{self.settings}\n'
        for name in self.names:
            role = name.rstrip("0123456789")
            text += (
                f'[[node]]\nname = "{name}"\nrole = "{role}"\naddress = "{self.address(name)}"\n'
                f'http = "{self.ip(name)}:{7001 + 2 * self.number[name]}"\ndomain = "{name}"\ndir = '
                f'"{name}"\n'
            )
            text += f"pinned_shards = {self.pinned[name]}\n" if name in self.pinned else ""
            text += f"loops = {self.engine_loops}\n" if role == "engine" else ""
        with open(self.file, "w") as out:
            out.write(text)

    def start(self, name, *words):
        enter = ["nsenter", "-t", str(self.holders[name].pid), "-n"] if self.routed else []
        words = words or ("--config", self.file, "--name", name)
        with open(self.path(name) + ".log", "a") as log:
            self.procs[name] = subprocess.Popen(
                [*enter, BIN, "node", *words, *(["--insecure"] if self.routed else [])],
                stdout=log,
                stderr=log,
            )

    def add(self, name):
        """Adds a member as docs/operations.md says."""
        self.names.append(name)
        self.prepare(name)
        self.write_file()
        self.start(name)
        done = self.cli("member", "add", name)
        given(done.returncode == 0, f"member add {name}: {done.stderr}")

    def cli(self, *words):
        config = ["--config", self.file] if words[:2] == ("member", "add") else []
        return subprocess.run(
            [BIN, *words, *config, "--endpoint", self.address(self.of("engine")[-1])],
            capture_output=True,
            text=True,
        )

    def status(self):
        return json.loads(self.cli("status", "--json").stdout)

    def log(self, name):
        with open(self.path(name) + ".log") as log:
            return log.read()

    def send(self, name, number):
        send_signal(number, self.procs[name])

    def stop(self, name, number=signal.SIGKILL):
        self.send(name, number)
        self.procs[name].wait()

    def ended(self):
        return {name: p.returncode for name, p in self.procs.items() if p.poll() is not None}

    def healthy(self, name):
        return self.http(name, 1).get("/healthz")[0] == 200

    def metric(self, name, metric):
        status, text = self.http(name, 1).get("/metrics")
        found = (
            re.findall(rb"^\w*" + metric.encode() + rb"(?:\{[^}]*\})? (\S+)$", text, re.M)
            if status == 200
            else []
        )
        return sum(map(float, found)) if found else None

    def leader(self):
        leader = until(
            lambda: next((n for n in self.of("sequencer") if self.metric(n, "sequencer_leader") == 1), None),
            10,
        )
        given(leader, "no leader")
        return leader

    def peak_mib(self, name):
        try:
            with open(f"/proc/{self.procs[name].pid}/status") as status:
                return int(re.search(r"VmHWM:\s+(\d+)", status.read())[1]) // 1024
        except (OSError, TypeError):
            return 0

    def cut(self, these, those, verb="add"):
        for a in these:
            for b in those:
                sh(
                    f"ip rule {verb} from {self.ip(a)} to {self.ip(b)} blackhole && ip rule {verb} from "
                    f"{self.ip(b)} to {self.ip(a)} blackhole"
                )

    def heal(self, these, those):
        self.cut(these, those, "del")

    def freeze(self, name):
        given(self.path(name) in self.mounts, f"{name} has no disk of its own")
        self.frozen.add(name)
        sh(f"fsfreeze -f {self.path(name)}")

    def thaw(self, name):
        subprocess.run(["fsfreeze", "-u", self.path(name)])
        self.frozen.discard(name)

    def append(self, engine, tag=None, data=b"x", timeout=2, **query):
        self.appended += 1
        return self.http(engine, timeout + 2).append(
            tag or f"t/{self.appended}", f"id{self.appended}", data, timeout=timeout, **query
        )

    def fill(self, engine, count, tag=None):
        for _ in range(count):
            status, answer = self.append(engine, tag, timeout=10)
            given(status in (200, 201), f"an append failed: {status} {answer}")
        return answer["seq"]

    def serves_within(self, engines, seconds):
        """Seconds until one of the engines has acknowledged five appends in a row, or None."""
        began = time.monotonic()

        def works():
            return any(all(self.append(e, timeout=1)[0] in (200, 201) for _ in range(5)) for e in engines)

        return max(round(time.monotonic() - began, 1), 0.1) if until(works, seconds) else None

    def tags_by_shard(self, engine, each=1):
        """Finds tags of every shard, by which shard's count of records an append raises."""

        def counts():
            return [shard["records"] for shard in self.status()["shards"]]

        tags = [[] for _ in range(self.shards)]
        for i in range(1000):
            before = counts()
            self.fill(engine, 1, f"tag/{i}")
            raised = [s for s, (a, b) in enumerate(zip(before, counts(), strict=False)) if b > a]
            if len(raised) == 1:
                tags[raised[0]].append(f"tag/{i}")
            if min(map(len, tags)) >= each:
                return tags
        given(False, "found no tags for some shard")

    def client(self, *engines, **options):
        import metalog

        return metalog.Client([self.address(e) for e in engines], **options)

    def flood(self, engine, calls, most_mib, seconds=20, gap=0):
        """Begins the calls on four AsyncClients, `gap` seconds apart. Gives the engine's peak memory, and
        stops early past `most_mib`.
        """
        import asyncio
        import threading

        import metalog

        async def run():
            clients = [
                metalog.AsyncClient(self.address(engine), timeout=seconds, silence_limit=seconds)
                for _ in range(4)
            ]

            async def make(i, call):
                await asyncio.sleep(i * gap)
                await clients[i % 4].call(call)

            await asyncio.gather(*(make(i, call) for i, call in enumerate(calls)), return_exceptions=True)

        caller = threading.Thread(target=lambda: asyncio.run(run()), daemon=True)
        caller.start()
        peak, end = 0, time.monotonic() + seconds
        while caller.is_alive() and not self.ended() and peak < most_mib and time.monotonic() < end:
            time.sleep(0.05)
            peak = max(peak, self.peak_mib(engine))
        return peak


class ExtraEngine:
    """An engine that joins through a seed. It runs as a user of its own, so that routing rules can cut it
    off.

    Cutting needs a cluster with cluster.local_transport=tcp.
    """

    USER = 54321

    def __init__(self, cluster, listen):
        self.address, self.dir = listen, tempfile.mkdtemp(prefix="engine-")
        os.chmod(self.dir, 0o777)
        program = shutil.copy(BIN, self.dir)
        seeds = [word for node in cluster.nodes("sequencer") for word in ("--seed", node["address"])]
        self.process = subprocess.Popen(
            [program, "node", *seeds, "--listen", listen, "--set", "cluster.local_transport=tcp"],
            user=self.USER,
            cwd=self.dir,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

    def __enter__(self):
        if not output(cli(self.address, "tail")).isdigit():
            self.__exit__()
            raise SetupFailed("the extra engine doesn't serve")
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)

    def cut_off(self, nodes):
        """Drops what it sends to those nodes."""
        sh("ip rule add pref 100 lookup local")
        sh("ip rule del pref 0")
        for node in nodes:
            sh(
                f"ip rule add pref 10 uidrange {self.USER}-{self.USER} dport "
                f"{node['address'].split(':')[1]} blackhole"
            )
