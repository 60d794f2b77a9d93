"""One machine of a run: its share of the configuration, its nodes, and what they have used."""

import argparse
import contextlib
import hashlib
import os
import re
import shutil
import signal
import ssl
import subprocess
import time
import tomllib
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from http.client import HTTPException
from pathlib import Path

OWN_SHARD = 0  # With --own-shard, it has three storage processes to itself.
_OWN_SHARD_PORT = 7390
_FIREWALL_TABLE = "inet metalog_scale"
SLOWED_BY = int(os.environ.get("SLOW_CLOCK", "1").split()[0])  # See slow_clock.cc.


@dataclass
class Node:
    name: str
    role: str
    host: str
    address: str
    http: str
    pinned: bool
    process: subprocess.Popen[bytes] | None = None

    def signal(self, number: signal.Signals) -> None:
        if self.process is not None:
            self.process.send_signal(number)

    def kill(self) -> None:
        if self.process is not None:
            self.process.kill()
            self.process.wait()


def wait_until(what: str, condition: Callable[[], bool], seconds: float = 180) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting until {what}")
        time.sleep(0.2)


def _own_shard_nodes(hosts: Iterable[str]) -> str:
    return "".join(
        f'\n[[node]]\nname = "pinned{i}"\nrole = "storage"\naddress = "{host}:{_OWN_SHARD_PORT}"\n'
        f'http = "{host}:{_OWN_SHARD_PORT + 1}"\ndir = "data/pinned{i}"\npinned_shards = [{OWN_SHARD}]\n'
        for i, host in enumerate(hosts)
    )


class Machine:
    """Every machine makes the same configuration. Runs that have the same one share their data."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.host: str = arguments.host
        self.binary = str(arguments.binary.resolve())
        shape = (arguments.hosts.read_text(), arguments.shards, arguments.storage_loops, arguments.own_shard)
        identity = hashlib.sha256(repr(shape).encode()).hexdigest()[:16]
        self.folder: Path = arguments.dir.resolve() / identity / self.host
        self.out = self.folder / "out"
        shutil.rmtree(self.out, ignore_errors=True)
        self.out.mkdir(parents=True)
        self.config = self.folder / "cluster.toml"
        self._write_config(identity)
        self.all_nodes = [
            Node(
                n["name"],
                n["role"],
                n["address"].split(":")[0],
                n["address"],
                n["http"],
                "pinned_shards" in n,
            )
            for n in tomllib.loads(self.config.read_text())["node"]
        ]
        self.nodes = [node for node in self.all_nodes if node.host == self.host]
        self.environment = dict(os.environ)
        self._trust = self._take_credentials() if arguments.secret_file else None
        self._cut_off = False

    def _security_flags(self) -> list[str]:
        secret = self.arguments.secret_file
        return ["--secret-file", str(secret.resolve())] if secret else ["--insecure"]

    def _write_config(self, identity: str) -> None:
        arguments = self.arguments
        self.config.unlink(missing_ok=True)
        shape = ["--shards", str(arguments.shards), "--storage-loops", str(arguments.storage_loops)]
        command = [self.binary, "config", arguments.hosts, "--out", self.config, "--data-dir", "data", *shape]
        subprocess.run([*command, *self._security_flags()], check=True, stdout=subprocess.DEVNULL)
        text = re.sub(r'(?m)^id = ".*"', f'id = "{identity}"', self.config.read_text())
        text = re.sub(r'(?m)^name = "(engine\d+)"', r'\g<0>\nsocket = "\1.sock"', text)
        if arguments.own_shard:
            domains = {
                n["domain"]: n["address"] for n in tomllib.loads(text)["node"] if n["role"] == "storage"
            }
            text += _own_shard_nodes(address.split(":")[0] for address in list(domains.values())[:3])
        self.config.write_text(text)

    def _take_credentials(self) -> ssl.SSLContext:
        def output_of(*words: str) -> str:
            return subprocess.check_output([self.binary, *words, *self._security_flags()], text=True)

        authority = self.folder / "ca.pem"
        authority.write_text(output_of("ca"))
        self.environment.update(METALOG_CA=str(authority), METALOG_TOKEN=output_of("token", "--all").strip())
        return ssl.create_default_context(cafile=authority)

    def hosts_with(self, role: str) -> list[str]:
        return list(dict.fromkeys(node.host for node in self.all_nodes if node.role == role))

    def other_hosts(self) -> list[str]:
        """Or this one, if it is alone."""
        return sorted({node.host for node in self.all_nodes} - {self.host}) or [self.host]

    def of_role(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def endpoint_of(self, engine: Node) -> str:
        if engine.host == self.host and not self.arguments.function_hosts:
            return f"unix:{engine.name}.sock"
        return f"tls://{engine.address}" if self._trust else engine.address

    def _command(self, words: Sequence[str]) -> list[str]:
        generator = self.arguments.bench_binary
        return [str(generator.resolve()) if generator and words[0] == "bench" else self.binary, *words]

    def spawn(self, log_name: str, words: list[str]) -> subprocess.Popen[bytes]:
        with (self.out / f"{log_name}.log").open("ab") as log:
            return subprocess.Popen(
                self._command(words), cwd=self.folder, env=self.environment, stdout=log, stderr=log
            )

    def last_words(self, log_name: str) -> str:
        return (self.out / f"{log_name}.log").read_text().strip().rpartition("\n")[2]

    def ask(self, *words: str) -> subprocess.CompletedProcess[str]:
        """Runs a command of the binary to its end."""
        return subprocess.run(
            self._command(words), cwd=self.folder, env=self.environment, text=True, capture_output=True
        )

    def start(self, node: Node, seed: Node | None = None) -> None:
        """An engine that is given a seed doesn't see the configuration."""
        words = ["--config", str(self.config), "--name", node.name]
        if seed:
            words = ["--seed", seed.address, "--listen", node.address, "--socket", f"{node.name}.sock"]
            words += ["--http", node.http]
        for role, _, setting in (setting.rpartition(":") for setting in self.arguments.set):
            words += ["--set", setting] if role in ("", node.role) else []
        node.process = self.spawn(node.name, ["node", *words, *self._security_flags()])

    def wipe(self, node: Node) -> None:
        shutil.rmtree(self.folder / "data" / node.name)

    def can_cut_off(self) -> bool:
        listing = ["nft", "list", "tables"]
        return bool(shutil.which("nft")) and subprocess.run(listing, capture_output=True).returncode == 0

    def cut_off_from(self, hosts: Iterable[str]) -> None:
        """Silently drops what they send here, until `heal`."""
        rules = f"type filter hook input priority 0; ip saddr {{ {', '.join(hosts)} }} drop;"
        table = f"table {_FIREWALL_TABLE} {{ chain packets {{ {rules} }}; }}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        self._cut_off = True

    def heal(self) -> None:
        if self._cut_off:
            subprocess.run(["nft", f"delete table {_FIREWALL_TABLE}"], check=True)
        self._cut_off = False

    def stop(self) -> None:
        self.heal()
        for node in self.nodes:
            node.kill()

    def _get(self, node: Node, path: str) -> str | None:
        url = f"{'https' if self._trust else 'http'}://{node.http}{path}"
        try:
            with urllib.request.urlopen(url, timeout=2, context=self._trust) as answer:
                return str(answer.read().decode())
        except (OSError, HTTPException):  # A node may be killed in the middle of its answer.
            return None

    def is_healthy(self, node: Node) -> bool:
        return self._get(node, "/healthz") is not None

    def trace(self, node: Node) -> str:
        return self._get(node, "/trace") or ""

    def metrics(self, node: Node) -> dict[str, float]:
        """Summed over its loops. Empty if it doesn't answer."""
        sums: dict[str, float] = defaultdict(float)
        for name, value in re.findall(r"(?m)^(\w+)(?:\{.*\})? (\S+)$", self._get(node, "/metrics") or ""):
            sums[name.removeprefix("metalog_")] += float(value)
            sums["loops"] += name == "metalog_loop_turns_total"
        if sums and node.process:
            sums["loop_runnable_seconds_total"] = scheduled_seconds(node.process, f"{node.name}/")[1]
        return dict(sums)


def scheduled_seconds(process: subprocess.Popen[bytes], thread_prefix: str = "") -> tuple[float, float]:
    """How long those of its threads have run, and have waited for a core."""
    running_ns = waiting_ns = 0
    with contextlib.suppress(OSError):  # It may end meanwhile.
        for thread in Path(f"/proc/{process.pid}/task").iterdir():
            if (thread / "comm").read_text().startswith(thread_prefix):
                ran, waited, _ = map(int, (thread / "schedstat").read_text().split())
                running_ns, waiting_ns = running_ns + ran, waiting_ns + waited
    return running_ns / 1e9, waiting_ns / 1e9


def _disk_counters(folder: Path) -> dict[str, float]:
    """They are zero if the folder isn't on a block device."""
    device = folder.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    counts = list(map(int, path.read_text().split())) if path.exists() else [0] * 10
    return {"disk_bytes_total": 512 * (counts[2] + counts[6]), "disk_busy_seconds_total": counts[9] / 1000}


def whole_machine_counters(folder: Path) -> dict[str, float]:
    """They include what no node is charged for, such as the work of the network."""
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    names, values = (line.split() for line in re.findall(r"(?m)^Tcp:.*", Path("/proc/net/snmp").read_text()))
    tcp = dict(zip(names, values, strict=True))
    tick = os.sysconf("SC_CLK_TCK")
    return _disk_counters(folder) | {
        "busy_seconds_total": (user + nice + system + irq + softirq) / tick,
        "stolen_seconds_total": steal / tick,
        "sent_packets_total": float(tcp["OutSegs"]),
        "resent_packets_total": float(tcp["RetransSegs"]),
    }
