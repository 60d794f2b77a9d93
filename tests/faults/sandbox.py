"""Gives each node its own network and its own disk, inside namespaces that vanish with this process."""

import fcntl
import itertools
import os
import shutil
import struct
import subprocess
import sys
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

Direction = tuple[int, int]  # From one host to another.

_INSIDE = "METALOG_FAULTS_SANDBOXED"
_UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
_LOOP_MAJOR = 7
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_NO_LOG_FLUSH = 2


def run(*command: str | Path, stdin: str | None = None) -> str:
    done = subprocess.run(command, input=stdin, text=True, capture_output=True, check=False)
    if done.returncode != 0:
        raise RuntimeError(f"{' '.join(map(str, command))}: {done.stderr.strip()}")
    return done.stdout


def _works(*command: str | Path) -> bool:
    try:
        run(*command)
    except (OSError, RuntimeError):
        return False
    return True


def enter() -> bool:
    """Runs this program again in new namespaces, if it may. Returns whether it is in them."""
    if _INSIDE in os.environ and os.getpid() == 1:
        run("mount", "-t", "tmpfs", "none", "/run")  # Where `ip netns` keeps its names.
        run("ip", "link", "set", "lo", "up")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        return True
    if not _works(*_UNSHARE, "sh", "-ec", "ip link add type veth; nft add table inet probe"):
        return False
    os.execvpe(_UNSHARE[0], [*_UNSHARE, sys.executable, *sys.orig_argv[1:]], {**os.environ, _INSIDE: "1"})


class Network:
    """Hosts that reach each other through a router, which is also where clients run. Only inside `enter`."""

    def __init__(self) -> None:
        self._table_numbers = itertools.count()

    @staticmethod
    def address(host: int) -> str:
        return f"198.18.{host}.2"

    @staticmethod
    def router(host: int) -> str:
        return f"198.18.{host}.1"

    @staticmethod
    def on_host(host: int) -> list[str]:
        """What to put before a command."""
        return ["nsenter", f"--net=/run/netns/host{host}"]

    def add_host(self, host: int) -> None:
        name, router = f"host{host}", self.router(host)
        outside = [
            f"netns add {name}",
            f"link add {name} type veth peer name eth0 netns {name}",
            f"addr add {router}/24 dev {name}",
            f"link set {name} up",
        ]
        inside = [
            f"addr add {self.address(host)}/24 dev eth0",
            "link set lo up",
            "link set eth0 up",
            f"route add default via {router}",
        ]
        run("ip", "-batch", "-", stdin="\n".join(outside))
        run("ip", "-n", name, "-batch", "-", stdin="\n".join(inside))

    def drop(self, directions: Iterable[Direction], percent: int = 100) -> str:
        """Drops packets in these directions, until `restore` is given the result."""
        table = f"fault{next(self._table_numbers)}"
        share = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        rules = "".join(
            f"ip saddr {self.address(a)} ip daddr {self.address(b)} {share} drop\n" for a, b in directions
        )
        chain = f"chain packets {{ type filter hook forward priority 0;\n{rules}}}"
        run("nft", "-f", "-", stdin=f"table inet {table} {{\n{chain}\n}}\n")
        return table

    def limit(self, host: int, kbit_s: int | None) -> None:
        """Limits what the host sends. None ends that."""
        bucket = ["tbf", "rate", f"{kbit_s}kbit", "burst", "4k", "latency", "50ms"]
        change = ["del", "dev", "eth0", "root"] if kbit_s is None else ["add", "dev", "eth0", "root", *bucket]
        run(*self.on_host(host), "tc", "qdisc", *change)

    @staticmethod
    def restore(table: str) -> None:
        run("nft", "delete", "table", "inet", table)


@dataclass(frozen=True)
class _FileSystem:
    image: Path
    path: Path

    def is_mounted(self) -> bool:
        """Asks the kernel, since a file system that was shut down may refuse a `stat`."""
        return _works("findmnt", "--mountpoint", self.path)

    def create(self, size_bytes: int) -> bool:
        self.path.mkdir(exist_ok=True)
        with self.image.open("wb") as image:
            image.truncate(size_bytes)
        options = "lazy_itable_init=1,lazy_journal_init=1"
        return _works("mkfs.ext4", "-q", "-m", "0", "-E", options, self.image) and _works(
            *self.mount_command()
        )

    def mount_command(self) -> list[str | Path]:
        return ["mount", "-o", "loop,discard,noinit_itable", self.image, self.path]

    def shut_down(self) -> None:
        folder = os.open(self.path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            if not (self.path.is_mount() and os.major(os.fstat(folder).st_dev) == _LOOP_MAJOR):
                raise RuntimeError(f"{self.path} is not a file system of this test's")
            fcntl.ioctl(folder, _EXT4_IOC_SHUTDOWN, struct.pack("I", _EXT4_NO_LOG_FLUSH))
        finally:
            os.close(folder)


class Disk:
    """A folder. Where it may, it is a file system of its own, which can fill up and lose power.

    That file system's image lies in a second one, whose page cache plays the drive's volatile cache. With one
    alone, a direct write would survive a power loss without any sync.
    """

    def __init__(self, path: Path, own: bool, size_bytes: int = 8 << 30) -> None:
        self.path = path
        path.mkdir(parents=True)
        drive = _FileSystem(path.with_suffix(".image"), path.with_suffix(".drive"))
        files = _FileSystem(drive.path / "image", path)
        self._layers = [files, drive]
        self.is_own = own and drive.create(2 * size_bytes) and files.create(size_bytes)

    def fail(self) -> None:
        """Every write and sync fails from now on, and what wasn't synced is lost."""
        # The drive goes first, since shutting a file system down flushes its drive's cache.
        for layer in reversed(self._layers):
            layer.shut_down()

    def try_unmount(self) -> bool:
        """The kernel may hold a killed process's files for a moment."""
        return all(not layer.is_mounted() or _works("umount", layer.path) for layer in self._layers)

    def mount(self) -> None:
        for layer in reversed(self._layers):
            run(*layer.mount_command())

    def close(self) -> None:
        for layer in self._layers:
            if layer.is_mounted():
                run("umount", "--lazy", layer.path)

    def fill(self) -> None:
        with (self.path / "ballast").open("wb") as ballast:
            size, step = 0, shutil.disk_usage(self.path).free
            while step >= 4096:
                try:
                    os.posix_fallocate(ballast.fileno(), size, step)
                    size += step
                except OSError:
                    step //= 2

    def free(self) -> None:
        (self.path / "ballast").unlink()
