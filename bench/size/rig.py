"""A local cluster for the measurements in this folder, and what they ask of it."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/support"))
import watching
from local_cluster import METALOG, LocalCluster

MIB = 1 << 20
Report = dict[str, Any]


def show(title: str, **figures: object) -> None:
    cells = [
        f"{name}={value:.4g}" if isinstance(value, float) else f"{name}={value}"
        for name, value in figures.items()
    ]
    print(f"{title}: {' '.join(cells)} load={os.getloadavg()[0]:.0f}", flush=True)


def files_in(node: Report) -> list[Path]:
    return [path for path in Path(node["dir"]).rglob("*") if path.is_file()]


def disk_bytes(node: Report) -> int:
    # A file may go while this looks, which du reports and passes over.
    du = subprocess.run(["du", "-sB1", node["dir"]], capture_output=True, text=True)
    return int(du.stdout.split()[0])


def metrics(node: Report) -> Counter[str]:
    """Each metric, summed over its labels."""
    return Counter({name: round(value) for name, value in watching.metrics([node["http"]]).items()})


def memory_bytes(node: Report) -> int:
    return int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


class Rig(LocalCluster):
    def __init__(self, *up_flags: str, settings: dict[str, object] | None = None) -> None:
        super().__init__(*up_flags, *(f"--set={key}={value}" for key, value in (settings or {}).items()))

    def __enter__(self) -> "Rig":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def status(self) -> Report:
        status: Report = json.loads(self.run("status", "--json"))
        return status

    def start_bench(self, *job: str, **options: object) -> subprocess.Popen[bytes]:
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        command = [METALOG, "bench", *job, *flags, "--json", "--dir", str(self.dir)]
        return subprocess.Popen(command, stdout=subprocess.PIPE)

    def bench(self, *job: str, **options: object) -> Report:
        return report_of(self.start_bench(*job, **options))

    def need_room(self, size_bytes: int) -> None:
        if shutil.disk_usage(self.dir).free < size_bytes + (10 << 30):
            sys.exit(f"{self.dir} needs {size_bytes >> 30} GiB, and 10 GiB to spare")

    def crash(self, role: str | None = None, count: int | None = None) -> None:
        """Kills the nodes, and takes their files out of the page cache."""
        nodes = self.nodes(role)[:count]
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        for node in nodes:
            while Path(f"/proc/{node['pid']}/fd/0").exists():
                time.sleep(0.01)
            for path in files_in(node):
                with path.open("rb") as file:
                    os.fsync(file)
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def restart_seconds(self) -> float:
        """Until every shard takes appends and every node is healthy."""
        began = time.monotonic()
        self.run("up")
        return time.monotonic() - began


def report_of(bench: subprocess.Popen[bytes]) -> Report:
    report: Report = json.loads(bench.communicate()[0])
    if report["wrong_answers"] or report["errors"]:
        sys.exit(f"the benchmark failed: {report['wrong_examples']} {report['first_error']}")
    return report
