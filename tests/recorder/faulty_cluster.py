"""Real `metalog node` processes with a secret and TLS, each in a network namespace of its own, and the faults
for them.
"""

import contextlib
import fcntl
import glob
import http.client
import json
import os
import random
import re
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

import harsh_faults

BIN = os.path.abspath(os.environ.get("METALOG_BINARY", "build/bin/metalog"))

STOPPED = rb"has seen entries|the sequencers' metalog (ends|has lost|differs)"
COUNTERS = (
    "log_disk_reads",
    "storage_fetches",
    "storage_page_answers",
    "storage_page_reads",
    "dispatcher_loans",
)


def sh(*words, stdin=None):
    done = subprocess.run(list(map(str, words)), input=stdin, text=True, capture_output=True)
    if done.returncode:
        raise RuntimeError(f"{' '.join(map(str, words[:4]))}: {done.stderr.strip()[-300:]}")
    return done.stdout


def enter_namespaces():
    """Runs this program again in new network, mount and PID namespaces, so that nothing outlives it."""
    if os.getpid() != 1:
        os.execvp(
            "unshare",
            ["unshare", "-nmpf", "--kill-child", "--mount-proc", sys.executable, *sys.orig_argv[1:]],
        )
    sh("mount", "-t", "tmpfs", "none", "/run")
    sh("ip", "link", "set", "lo", "up")
    with open("/proc/sys/net/ipv4/ip_forward", "w") as file:
        file.write("1")


class Node:
    def __init__(self, cluster, name, role, host):
        self.c, self.name, self.role, self.host, self.process = cluster, name, role, host, None
        self.ip, self.disk = f"198.18.{host}.2", f"{cluster.dir}/{name}"
        self.data, self.layers = self.disk + "/data", []
        os.mkdir(self.disk)
        sh(
            "ip",
            "-batch",
            "-",
            stdin=f"netns add h{host}\nlink add h{host} type veth peer name eth0 netns h{host}\n"
            f"addr add 198.18.{host}.1/24 dev h{host}\nlink set h{host} up",
        )
        sh(
            "ip",
            "-n",
            f"h{host}",
            "-batch",
            "-",
            stdin=f"addr add {self.ip}/24 dev eth0\nlink set lo up\n"
            f"link set eth0 up\nroute add default via 198.18.{host}.1",
        )
        if cluster.shape["power"] and role in ("storage", "sequencer"):
            # The outer file system's page cache plays the drive's volatile cache, so direct writes are lost
            # too.
            self.layers = [(self.disk + ".img", self.disk + ".drive"), (self.disk + ".drive/img", self.disk)]
            for (image, path), size in zip(self.layers, ("2G", "1G"), strict=False):
                os.makedirs(path, exist_ok=True)
                sh("truncate", "-s", size, image)
                sh(
                    "mkfs.ext4",
                    "-q",
                    "-m0",
                    "-J",
                    "size=8",
                    "-E",
                    "lazy_itable_init=1,lazy_journal_init=1",
                    image,
                )
                sh("mount", "-o", "loop,noinit_itable", image, path)
        self.set_clock(0)

    def set_clock(self, seconds):
        with open(os.open(self.disk + ".clock", os.O_RDWR | os.O_CREAT), "r+b") as file:
            file.write(struct.pack("q", seconds))

    def start(self):
        clock = (
            ["env", "LD_PRELOAD=/run/clock.so", f"HISTORY_CLOCK={self.disk}.clock"]
            if self.c.shape["clocks"]
            else []
        )
        self.binary = random.choice(self.c.releases)
        with open(self.disk + ".log", "ab") as log:
            self.process = subprocess.Popen(
                [
                    "nsenter",
                    f"--net=/run/netns/h{self.host}",
                    *clock,
                    self.binary,
                    "node",
                    "--config",
                    self.c.config,
                    "--name",
                    self.name,
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def note_exit(self):
        if self.process and self.process.poll() is not None:
            lines = Path(self.disk + ".log").read_text(errors="replace").splitlines()[-3:]
            self.c.exits.append(f"{self.name} ended by itself with {self.process.returncode}: {lines}")
            self.process = None

    def send(self, number):
        if self.process:
            self.process.send_signal(number)

    def stop(self, number=signal.SIGKILL):
        self.note_exit()
        if self.process:
            self.process.send_signal(number)
            self.process.wait()
        self.process = None

    def break_disk(self):
        for _, path in self.layers:
            assert os.path.ismount(path) and os.major(os.stat(path).st_dev) == 7, (
                "not one of this run's loop devices"
            )
            folder = os.open(path, os.O_RDONLY)
            fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, with no flush
            os.close(folder)

    def lose_power(self, running_for=0):
        """What wasn't synced is gone. A node that runs on meanwhile sees its writes and syncs fail."""
        self.break_disk()
        if running_for and self.process:
            time.sleep(running_for)
            if (self.process.poll() or 0) > 0:  # It may give up, but not crash.
                self.process = None
        self.stop()
        self.unmount()
        for image, path in self.layers:
            sh("mount", "-o", "loop,noinit_itable", image, path)

    def unmount(self):
        for _, path in reversed(self.layers):
            for _ in range(100):
                if subprocess.run(["umount", path], capture_output=True).returncode == 0:
                    break
                time.sleep(0.05)


class Cluster:
    def __init__(self, folder, shape):
        self.dir, self.shape, self.config, self.exits, self.nodes = (
            folder,
            shape,
            folder + "/cluster.toml",
            [],
            [],
        )
        shape["clocks"] and sh(
            "cc",
            "-O2",
            "-shared",
            "-fPIC",
            "-o",
            "/run/clock.so",
            os.path.dirname(os.path.abspath(__file__)) + "/clock.c",
        )
        for role in ("sequencer", "storage", "engine", "relay"):
            for index in range(shape[role]):
                self.nodes.append(Node(self, f"{role}{index}", role, len(self.nodes) + 1))
        sh(BIN, "secret", folder + "/secret")
        tables = {
            "cluster": {
                "id": os.urandom(8).hex(),
                "secret_file": "secret",
                "shards": shape["shards"],
                "f": shape["f"],
            }
        }
        retention = {
            f"retention.{key}": f"{shape[key]}{unit}"
            for key, unit in (("age", "s"), ("size", "MiB"), ("forget_age", "s"))
            if shape[key]
        }
        retention["retention.ids"] = f"{shape['ids']}s"
        for path, value in (shape["set"] | retention).items():
            tables.setdefault(path.split(".")[0], {})[path.split(".")[1]] = value
        if shape["continuous"]:
            tables["backup"] = {"url": folder + "/bucket", "sweep": "1s", "keep": shape["keep"] or "24h"}
            os.mkdir(folder + "/bucket")
            sh("mount", "-t", "tmpfs", "-o", "size=1g", "none", folder + "/bucket")
        self.tables, self.retired, self.counted = tables, [], {}
        self.restored = []  # The last record of each backup that a fault has restored, and its life.
        self.write_config()
        self.ca = folder + "/ca.pem"
        with open(self.ca, "w") as file:
            file.write(sh(BIN, "ca", "--secret-file", folder + "/secret"))
        self.token = sh(BIN, "token", "--secret-file", folder + "/secret", "--all").strip()
        self.engines = [n.ip for n in self.of("engine")]
        self.target = [
            "--endpoint",
            ",".join(f"tls://{ip}:7400" for ip in self.engines),
            "--ca",
            self.ca,
            "--token",
            self.token,
        ]
        self.callers_token = sh(
            BIN, "token", "--secret-file", folder + "/secret", "--all", "--tenant", "callers"
        ).strip()
        self.releases = [shape.get("upgrade", BIN)]  # A node that starts runs any of these.
        for node in self.nodes:
            node.start()

    def write_config(self):
        parts = [(f"[{name}]", keys) for name, keys in self.tables.items()]
        parts += [
            (
                "[[node]]",
                dict(
                    name=n.name,
                    role=n.role,
                    address=n.ip + ":7400",
                    http=n.ip + ":7401",
                    dir=n.data,
                    loops=1 if n.role == "sequencer" else self.shape["loops"],
                ),
            )
            for n in self.nodes
        ]
        with open(self.config + ".new", "w") as file:
            file.write(
                "".join(
                    h + "\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in keys.items())
                    for h, keys in parts
                )
            )
        os.rename(self.config + ".new", self.config)

    def of(self, *roles):
        return [n for n in self.nodes if n.role in roles]

    def cli(self, *words, timeout=15):
        try:
            return subprocess.run(
                [BIN, *words, *self.target], capture_output=True, text=True, timeout=timeout
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(words, 124, "", "timed out")

    def watch_counters(self, stop):
        """Notes each process's counters about twice a second, since they end with it."""
        tls = ssl.create_default_context(cafile=self.ca)
        tls.check_hostname = False  # The cluster's own authority is still required.
        while not stop.value:
            for node in self.of("storage", "engine"):
                with contextlib.suppress(OSError, http.client.HTTPException):
                    url, process = f"https://{node.ip}:7401/metrics", node.process
                    text = urllib.request.urlopen(url, timeout=0.5, context=tls).read().decode()
                    for name in COUNTERS if process and process is node.process else []:
                        counts = re.findall(rf"^metalog_{name}_total\S* (\d+)$", text, re.M)
                        self.counted[name, process.pid] = sum(map(int, counts))
            time.sleep(0.5)

    def counters(self):
        return {name: sum(n for (it, _), n in self.counted.items() if it == name) for name in COUNTERS}

    def newest_life(self):
        said = subprocess.run([BIN, "restore", self.dir + "/bucket", "--check"], capture_output=True).stdout
        return int(found[1]) if (found := re.search(rb"This is point (\d+)", said)) else 0

    def leader(self):
        try:
            name = next(
                n["name"]
                for n in json.loads(self.cli("status", "--json", timeout=1).stdout)["nodes"]
                if n.get("leader")
            )
        except (ValueError, StopIteration):
            name = "sequencer0"
        return next((n for n in self.nodes if n.name == name), self.of("sequencer")[0])

    def healthy(self, patience):
        """True once `status --check` has passed twice, since good news may be of a node's last boot."""
        end, good = time.monotonic() + patience, 0
        while good < 2 and time.monotonic() < end:
            for node in self.nodes:
                node.note_exit()
                if not node.process:
                    node.start()
            good = (
                good + 1
                if (done := self.cli("status", "--check", "--timeout", "2", timeout=3)).returncode == 0
                else 0
            )
            for name in re.findall(r"member excuse (\w+)", done.stdout + done.stderr)[
                : self.shape["sequencer"] < 3
            ]:  # N15
                subprocess.run(
                    [BIN, "member", "excuse", name, "--config", self.config], capture_output=True, timeout=60
                )
            # A sequencer that started during a replacement has read the old node in its file.
            # The cluster must serve before that restart, which could otherwise hide a stall.
            if (
                any(f" {n.name} is in the leading sequencer's file" in done.stderr for n in self.retired)
                and not self.try_everything()
            ):
                print("The leader is restarted, since its file names a replaced node.", flush=True)
                self.leader().stop(signal.SIGTERM)
            time.sleep(0.5 if good < 2 else 0)
        return good == 2

    def rules(self, verb, pairs, pref=100):
        """Drops packets from one node to another (verb "add"), or ends that ("del")."""
        sh(
            "ip",
            "-batch",
            "-",
            stdin="".join(f"rule {verb} pref {pref} from {a.ip} to {b.ip} blackhole\n" for a, b in pairs),
        )

    def close(self):
        for node in self.nodes + self.retired:
            node.layers and subprocess.run(["fsfreeze", "-u", node.disk], capture_output=True)
            node.stop()
            node.unmount()
        subprocess.run(["umount", "-l", self.dir + "/bucket"], capture_output=True)


def flip_bits(folder, rng):
    paths, flipped = sorted(os.path.join(at, name) for at, _, names in os.walk(folder) for name in names), []
    paths = [path for path in paths if os.path.getsize(path) > 4096]
    for path in rng.sample(paths, min(len(paths), 4)):
        with open(path, "r+b") as file:
            content = file.read().rstrip(b"\0")
            if content:
                at = file.seek(rng.randrange(len(content)))
                file.write(bytes([content[at] ^ 1 << rng.randrange(8)]))
                flipped.append([os.path.relpath(path, folder), at])
    return flipped


def damage_files(folder, rng):
    """Files go, lose their ends, or get a block of zeros or noise."""
    paths, done = (
        sorted(
            os.path.join(at, name) for at, _, names in os.walk(folder) for name in names if "lock" not in name
        ),
        [],
    )
    for path in rng.sample(paths, min(len(paths), rng.choice([1, 1, 3]))):
        with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
            how, at = (
                rng.choice(["gone", "cut", "zeros", "zeros", "noise"]),
                rng.randrange(len(file.read().rstrip(b"\0")) + 1) // 4096 * 4096,
            )
            size = min(4096, file.tell() - file.seek(at))
            os.unlink(path) if how == "gone" else file.truncate(at) if how == "cut" else file.write(
                bytes(size) if how == "zeros" else rng.randbytes(size)
            )
            done.append([os.path.relpath(path, folder), how, at])
    return done


def shake(c, rng, note, likely):
    """Kills nodes, or cuts their power, while the cluster is recovering or changing its members."""
    for _ in range(rng.choice([1, 2, 4]) if rng.random() < c.shape["shocks"] else 0):
        time.sleep(rng.choice([0.02, 0.1, 0.3, 1]) * rng.random())
        some = rng.choice(
            [
                likely,
                likely,
                [rng.choice(c.nodes)],
                [rng.choice(c.of("storage"))],
                c.of("storage"),
                c.of("sequencer"),
                list(c.nodes),
            ]
        )
        note(kind="shock", nodes=[n.name for n in some], span=0)
        [n.send(signal.SIGSTOP) for n in some]
        [n.lose_power() for n in some]
        [n.start() for n in some]


def restore(c, rng, note):
    """With the engines stopped nobody sees more than the backup has, so the record of calls goes on across
    this restore.
    """
    since, folder = time.monotonic(), c.dir + "/backup2"

    def backup():
        return subprocess.run(
            [BIN, "backup", folder, "--config", c.config, "--timeout", "15"], capture_output=True, text=True
        )

    rng.random() < 0.5 and backup()
    [n.stop() for n in c.of("engine")]
    if (done := backup()).returncode == 0:
        [n.stop() for n in c.nodes]
        c.shape["loops"] = rng.choice([1, 2])
        c.write_config()
        done = subprocess.run(
            [
                BIN,
                "restore",
                folder,
                "--config",
                c.config,
                *(f"--name={n.name}" for n in c.of("storage", "sequencer")),
            ],
            capture_output=True,
            text=True,
        )
        done.returncode and note(op="problem", promise="P17", text="a restore failed: " + done.stderr[-400:])
        note(op="restore.said", text=done.stdout)
        if tail := re.search(r"record (\d+)", done.stdout):
            lives = [int(path.rpartition("-")[2]) for path in glob.glob(c.dir + "/bucket/life-*")]
            c.restored.append((int(tail[1]), max(lives, default=0)))
        [shutil.rmtree(path) for path in glob.glob(c.dir + "/*/data/replaced-*")]
        [sh("sync", "-f", n.disk) for n in c.nodes if n.layers]
    note(kind="restored", since=since, said=[done.returncode, (done.stdout + done.stderr)[-300:]])
    [n.start() for n in c.nodes if not n.process]
    shake(c, rng, note, c.of("storage"))
    resume_functions(c)


def forget_newest_entries(c, rng, note, stalled=()):
    """A12: every sequencer loses its newest entries. Witnesses give them back, or else the cluster stops
    until the true folders are back.
    """

    def put_back(suffix):
        for n in sequencers:
            shutil.rmtree(n.data)
            sh("cp", "-a", "--sparse=always", n.disk + suffix, n.data)
            n.layers and sh("sync", "-f", n.data)

    def has_stopped():
        texts = [Path(n.disk + ".log").read_bytes()[at:] for n, at in logged.items()]
        return any(re.search(STOPPED, text) for text in [*texts, said.encode()])

    sequencers = c.of("sequencer")
    [n.send(signal.SIGSTOP) for n in sequencers]
    time.sleep(0.05)
    [sh("cp", "-a", "--sparse=always", n.data, n.disk + ".old") for n in sequencers]
    [n.send(signal.SIGCONT) for n in sequencers]
    time.sleep(rng.choice([0, 0.01]) * bool(stalled))
    [n.send(signal.SIGSTOP) for n in stalled]
    time.sleep(rng.choice([0.005, 0.02, 0.1, 0.5] + [1.5, 4] * bool(stalled)))
    [n.send(signal.SIGSTOP) for n in sequencers]
    [n.stop() for n in sequencers]
    [sh("cp", "-a", "--sparse=always", n.data, n.disk + ".true") for n in sequencers]
    put_back(".old")
    logged, end = (
        {n: os.path.getsize(n.disk + ".log") for n in c.of("storage", "sequencer")},
        time.monotonic() + 30,
    )
    killed = rng.sample(c.of("storage", "engine", "relay"), rng.choice([0, 1, 2]))
    if stalled:  # They lose their power, perhaps with all others, and come back late.
        killed = [n for n in rng.choice([killed, c.of("storage", "engine", "relay")]) if n not in stalled]
        [n.lose_power() for n in stalled]
    [n.lose_power() for n in killed]
    [n.start() for n in sequencers + killed]
    for n in stalled:
        time.sleep(rng.choice([0, 0.3, 1.5]))
        n.start()
    serves, said = False, ""
    while not serves and not has_stopped() and time.monotonic() < end:
        for n in c.of("engine", "relay"):  # One that has seen a command which no witness took halts.
            n.process.poll() == 3 and n.start()
        done = c.cli("tail", "--timeout", "1")
        serves, said = done.returncode == 0, done.stderr
    time.sleep(1 * bool(stalled))
    for n in c.of("engine", "relay"):
        n.process.poll() == 3 and n.start()
    if is_stopped := has_stopped():
        time.sleep(0.5)
        for n in c.nodes:
            if n.process and n.process.poll() == 3:  # A deliberate halt.
                n.process = None
            n.stop()
        put_back(".true")
        [n.start() for n in c.nodes]
    note(
        op="met" if serves or is_stopped else "problem",
        promise="A12 (stopped)" if is_stopped else "A12",
        text="it neither serves nor says why",
    )
    [shutil.rmtree(n.disk + suffix) for n in sequencers for suffix in (".old", ".true")]


def resume_functions(c):
    for _ in range(4 * (c.shape["flows"] or c.shape["limits"] or c.shape["gateway"])):
        if c.cli("functions", "resume").returncode == 0:
            break


def roll(c, rng, note):
    """Restarts some nodes, each with either release."""
    c.releases = [c.shape["upgrade"], BIN, BIN]
    some = rng.sample(c.nodes, len(c.nodes) // 2)
    note(kind="roll", nodes=[n.name for n in some], span=0)
    for n in some:
        n.stop(signal.SIGTERM)
        n.start()
        time.sleep(rng.choice([0, 0.3]))


def finalize(c, rng, note):
    c.releases = [BIN]
    note(kind="finalize", nodes=[], span=0)
    for n in c.nodes:
        if n.binary != BIN:
            n.stop(signal.SIGTERM)
            n.start()
    c.healthy(30)
    (shaker := threading.Thread(target=shake, args=(c, rng, note, c.of("sequencer")))).start()
    c.cli("upgrade", "finalize", timeout=5)
    shaker.join()
    c.healthy(30)
    done = c.cli("upgrade", "finalize", timeout=60)
    note(op="problem" if done.returncode else "met", promise="P14/P15", text=done.stderr[-400:])


def wait_cut_off(c, note, sides, span):
    """Waits, and notes for B5 which engines were on a side with no majority of the sequencers meanwhile."""
    time.sleep(0.05)
    since = time.monotonic()
    time.sleep(span)
    lost = [
        side for side in sides if sum(n.role == "sequencer" for n in side) <= (c.shape["sequencer"] - 1) // 2
    ]
    note(kind="cut off", engines=[n.ip for side in lost for n in side if n.role == "engine"], since=since)


def bad_weather(c, rng, note):
    """A second stream of faults, which overlap the first: one link is cut, or what other nodes send to one
    node is lost again and again, so it lags.
    """
    node, other = rng.sample(c.nodes, 2)
    kind, span = rng.choice(["lag", "lag", "link"]), rng.choice([0.3, 1, 2])
    pairs = (
        [(other, node)]
        if kind == "link"
        else [(n, node) for n in rng.choice([c.nodes, c.of("sequencer", "relay")]) if n is not node]
    )
    note(op="weather", kind=kind, nodes=[node.name, other.name], span=span)
    for _ in range(1 if kind == "link" else int(span * 4)):
        c.rules("add", pairs, 101)
        time.sleep(span if kind == "link" else rng.choice([0.02, 0.15]))
        c.rules("del", pairs, 101)
        time.sleep(0.1)


def one_fault(c, rng, note):
    """Makes one fault that the promises tolerate, and ends it."""
    kinds = [
        "kill",
        "kill",
        "term",
        "pause",
        "pause",
        "isolate",
        "oneway",
        "partial",
        "empty",
        "old",
        "old",
        "killall",
        "late",
        "drain",
        "rejoin",
    ]
    kinds += [
        "cutoff",
        "cutoff",
        "noquorum",
        "stutter",
        "stutter",
        "kill",
        "isolate",
        "replace",
        "flood",
        "sleep",
        "restore",
        "quota",
        "lasting",
        "engines",
        "forget",
        "forget",
    ]
    kinds += (
        ["power", "power", "powerall", "powerall", "eio", "eio", "full", "full"] * c.shape["power"]
        + ["clock"] * 3 * c.shape["clocks"]
        + ["flip"] * 4 * c.shape["flips"]
    )
    kind = rng.choice(c.shape.get("only") or kinds + harsh_faults.kinds(c.shape) * 2)
    if kind in harsh_faults.kinds(dict(power=1, flips=1, continuous=1)):
        return harsh_faults.make(c, rng, note, kind, rng.choice([0.1, 0.4, 1, 2.5]))
    some = rng.sample(c.nodes, rng.choice([1, 1, 2, 3]))
    if rng.random() < 0.3:
        some = [c.leader()] + [n for n in some[1:] if n.role != "sequencer"]
    span = rng.choice([0.1, 0.4, 1, 1.5, 2.5])
    if kind in ("killall", "powerall"):
        some = (
            c.nodes
            if kind == "powerall"
            else c.of(*rng.choice([["storage"], ["sequencer"], ["storage", "sequencer"]]))
        )
    if kind in ("empty", "old", "flip"):
        pick = (
            (lambda nodes, count: nodes[:count]) if c.shape["flips"] else rng.sample
        )  # Flipped bits may lie unnoticed.
        some = pick(c.of("storage"), c.shape["f"]) + pick(c.of("sequencer"), (c.shape["sequencer"] - 1) // 2)
        some = rng.sample(some, rng.randint(min(1, len(some)), len(some)))
        if not some or not c.healthy(6):
            return
    if kind == "clock":  # Only the last sequencers, a minority, ever get a wrong clock.
        minority = c.of("sequencer")[c.shape["sequencer"] // 2 + 1 :]
        some = [n for n in some if n.role != "sequencer"] + minority
    if kind == "cutoff":  # An engine keeps the leader or another minority, and any storage nodes and relays.
        first = c.leader() if rng.random() < 0.7 else rng.choice(c.of("sequencer"))
        minority = ([first] + [n for n in c.of("sequencer") if n is not first])[
            : (c.shape["sequencer"] - 1) // 2
        ]
        some = (
            [rng.choice(c.of("engine"))]
            + minority
            + [n for n in c.of("storage", "relay") if rng.random() < 0.6]
        )
    if kind == "noquorum":
        some = rng.sample(c.of("sequencer"), c.shape["sequencer"] // 2 + 1)
    if kind == "stutter":
        some = rng.sample(c.of("storage"), min(c.shape["storage"], rng.choice([1, 2, 2]))) + rng.sample(
            c.of("engine"), rng.choice([0, 1])
        )
    if kind == "engines":
        some = rng.sample(c.of("engine"), c.shape["engine"])
    if kind in ("late", "sleep", "flood", "restore", "quota"):
        some = [rng.choice(c.of("engine"))]
    if kind == "restore" and c.releases != [BIN]:
        return
    if kind == "drain":
        if c.shape["storage"] <= 2 * c.shape["f"] + 1:
            return
        some = [rng.choice(c.of("storage"))]
    if kind in ("eio", "full"):
        some = rng.sample(c.of("storage", "sequencer"), rng.choice([1, 1, 2]))
    if kind == "rejoin":
        some = (
            c.of("storage") * (c.shape["storage"] > 2 * c.shape["f"] + 1)
            + c.of("sequencer") * (c.shape["sequencer"] > 1)
            + c.of("relay")
        )
        if not some or c.shape["flips"] or not c.healthy(6):
            return
        some = [rng.choice(some)]
    if kind == "lasting":
        if c.shape["flips"] or c.shape["storage"] <= 2 * c.shape["f"] or not c.healthy(6):
            return
        some = (
            rng.sample(c.of("storage"), c.shape["f"])
            + [rng.choice([c.leader(), rng.choice(c.of("sequencer"))])] * (c.shape["sequencer"] > 2)
            + c.of("relay")[: rng.randrange(3)]
        )
        some = rng.sample(some := some + rng.sample(c.of("engine"), 1), rng.randint(1, len(some)))
    if kind == "forget":
        if c.shape["flips"] or c.releases != [BIN] or not c.healthy(6):
            return
        some = c.of("sequencer")
    if kind == "replace":
        if c.shape["flips"] or len(c.retired) > 2 or not c.healthy(6):
            return
        some = [rng.choice(c.of("storage", "sequencer"))]
    flood_bytes = kind == "flood" and rng.choice(c.shape.get("flood_bytes", [64, 1000]))
    note(kind=kind, nodes=[n.name for n in some], span=span)
    shaker = threading.Thread(target=shake, args=(c, rng, note, some))
    if kind == "flip" and rng.random() < 0.4:  # While it runs. It may give up, but not crash.
        for n in some:
            note(kind="flipped", nodes=[n.name], running=True, bits=damage_files(n.data, rng))
        time.sleep(span)
    elif kind == "lasting":  # A1: the fault stays until calls of every kind have succeeded.
        hows, pairs = [rng.choice(["kill", "pause", "deaf", "mute", "isolate"]) for _ in some], set()
        for n, how in zip(some, hows, strict=False):
            n.stop() if how == "kill" else n.send(signal.SIGSTOP) if how == "pause" else None
            pairs |= {
                pair
                for other in c.nodes
                if other is not n
                for pair in [(other, n)] * (how in ("deaf", "isolate"))
                + [(n, other)] * (how in ("mute", "isolate"))
            }
        c.rules("add", pairs)
        began, failure = time.monotonic(), c.try_everything()
        note(
            op="problem" if failure else "met",
            promise="A1/A3/A7/K3",
            text=f"{failure}, with {[(n.name, how) for n, how in zip(some, hows, strict=False)]}",
            seconds=time.monotonic() - began,
        )
        c.rules("del", pairs)
        [n.send(signal.SIGCONT) if n.process else n.start() for n in some]
    elif kind == "forget":
        forget_newest_entries(c, rng, note)
    elif kind == "restore":
        restore(c, rng, note)
    elif kind == "quota":
        said = c.cli(
            "quota",
            "set",
            "callers",
            "--prefix",
            "x",
            *rng.choice([["--rate", "300"], ["--stored", "200KiB"]]),
            timeout=5,
        )
        time.sleep(span + 0.5)
        while (
            said.returncode != 2
            and c.cli("quota", "set", "callers", "--prefix", "x", "--stored", "100GiB").returncode
            and c.healthy(20)
        ):
            pass
        note(kind="quota ended", said=[said.returncode, said.stderr[-200:]])
    elif kind in ("kill", "killall", "term", "empty", "old", "flip", "power", "powerall"):
        if kind == "old":
            for n in some:
                n.send(signal.SIGSTOP)
                time.sleep(0.05)
                sh("cp", "-a", "--sparse=always", n.data, n.disk + ".old")
                n.send(signal.SIGCONT)
            time.sleep(span + 0.5)
            if not c.healthy(6):
                kind = "kill"
        for n in some:
            n.send(signal.SIGSTOP if kind != "term" else 0)
        for n in some:
            n.lose_power() if kind.startswith("power") else n.stop(
                signal.SIGTERM if kind == "term" else signal.SIGKILL
            )
            if kind in ("empty", "old"):
                shutil.rmtree(n.data)
            if kind == "flip":
                note(kind="flipped", nodes=[n.name], bits=rng.choice([flip_bits, damage_files])(n.data, rng))
            if kind == "old":
                sh("cp", "-a", "--sparse=always", n.disk + ".old", n.data)
                sh("sync", "-f", n.data) if n.layers else None
            shutil.rmtree(n.disk + ".old", ignore_errors=True)
        time.sleep(span / 2)
        for n in some:
            n.start()
        shaker.run()
    elif kind == "eio":
        for n in some:
            n.lose_power(span)
            n.start()
    elif kind == "full":
        for n in some:
            with open(n.disk + "/ballast", "wb") as file:
                size, step = 0, shutil.disk_usage(n.disk).free
                while step >= 4096:
                    try:
                        os.posix_fallocate(file.fileno(), size, step)
                        size += step
                    except OSError:
                        step //= 2
        time.sleep(span + 1.5)
        for n in some:
            os.unlink(n.disk + "/ballast")
            if n.process and (n.process.poll() or 0) > 0:
                n.start()
    elif kind == "rejoin":
        n = some[0]
        shaker.start()
        removed = c.cli("member", "remove", n.name, timeout=40)
        shaker.join()
        if removed.returncode == 0:
            n.stop()
            shutil.rmtree(n.data, ignore_errors=True)
            n.start()
        added = c.cli("member", "add", n.name, "--config", c.config, timeout=40)
        note(
            kind="rejoined",
            nodes=[n.name],
            said=[removed.returncode, removed.stderr[-200:], added.returncode, added.stderr[-200:]],
        )
    elif kind == "replace":
        old, host = some[0], len(c.nodes + c.retired) + 1
        c.nodes.append(new := Node(c, f"{old.role}{host + 10}", old.role, host))
        c.write_config()
        new.start()
        shaker.start()
        for patience in (rng.choice([0.1, 0.5, 30]), 30, 30):  # It may be interrupted and repeated.
            if (
                done := c.cli("member", "replace", old.name, new.name, "--config", c.config, timeout=patience)
            ).returncode == 0:
                shaker.join()
                old.stop()
                c.nodes.remove(old)
                c.retired.append(old)
                c.write_config()
                shutil.rmtree(old.data, ignore_errors=True)
                break
        note(kind="replaced", nodes=[old.name, new.name], said=[done.returncode, done.stderr[-200:]])
    elif kind == "flood":
        since = time.monotonic()
        c.cli(
            "bench",
            "--functions",
            "20000",
            "--seconds",
            "10",
            "--warmup",
            "0",
            "--threads",
            "1",
            "--record-bytes",
            str(flood_bytes),
            timeout=span + 1,
        )
        note(kind="flooded", bytes=flood_bytes, since=since)
    elif (
        kind == "engines"
    ):  # One is away for a while, the others die, and all come back one by one, in any order.
        some[0].stop(rng.choice([signal.SIGTERM, signal.SIGKILL]))
        time.sleep(span + 1)
        [n.stop() for n in some]
        for n in rng.sample(some, len(some)):
            time.sleep(rng.choice([0, 0.05, 0.5]))
            n.start()
    elif kind == "sleep":  # Attempts sit in an engine for longer than a short window of IDs.
        some[0].send(signal.SIGSTOP)
        time.sleep(span + min(c.shape["ids"], 3) + 1)
        some[0].send(signal.SIGCONT)
    elif kind in ("pause", "noquorum"):
        [n.send(signal.SIGSTOP) for n in some]
        wait_cut_off(c, note, [[n for n in c.nodes if n not in some]], span)
        [n.send(signal.SIGCONT) for n in some]
    elif kind == "stutter":
        for _ in range(int(span * 5) + 2):
            [n.send(signal.SIGSTOP) for n in some]
            time.sleep(rng.choice([0.03, 0.1, 0.25]))
            [n.send(signal.SIGCONT) for n in some]
            time.sleep(rng.choice([0.01, 0.1]))
    elif kind == "clock":
        [n.set_clock(rng.choice([0, -86400, -30, 30, 3600])) for n in some]
    elif kind == "late":
        # What clients send to this engine is dropped for a while. TCP delivers it late, after they have
        # retried elsewhere.
        sh("ip", "rule", "add", "pref", "90", "iif", "lo", "to", some[0].ip, "blackhole")
        time.sleep(span + 1)
        sh("ip", "rule", "del", "pref", "90")
        note(kind="held up", engine=some[0].ip, since=time.monotonic() - span - 1.5)
    elif kind == "drain":
        shaker.start()
        drained = c.cli("member", "drain", some[0].name, timeout=span + 1)
        added = c.cli("member", "add", some[0].name, "--config", c.config, timeout=3)
        shaker.join()
        note(
            kind="undrained",
            nodes=[some[0].name],
            said=[drained.returncode, added.returncode, added.stderr[-200:]],
        )
    else:
        pairs = [(a, b) for a in some for b in c.nodes if b not in some]
        back = [(b, a) for a, b in pairs]
        pairs = {
            "isolate": pairs + back,
            "cutoff": pairs + back,
            "oneway": rng.choice([pairs, back]),
            "partial": [p for p in pairs + back if rng.random() < 0.4],
        }[kind]
        c.rules("add", pairs)
        wait_cut_off(
            c, note, [some, [n for n in c.nodes if n not in some]] if kind != "partial" else [], span + 0.5
        )
        c.rules("del", pairs)
