#!/usr/bin/env python3
"""Checks the promises from outside: runs a bank on a local cluster under faults, and judges what clients saw.

It was written from the user documentation alone, and shares no code with `metalog check`.
Other flags, such as --f 2 --sequencers 5 --storage 6, go to `metalog up`.
"""

import argparse
import collections
import itertools
import json
import multiprocessing
import pickle
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.append(str(ROOT / "clients/python/src"))

import bank  # noqa: E402
import metalog  # noqa: E402
import plant  # noqa: E402
from calls import Call, now  # noqa: E402
from check import Checker, Evidence  # noqa: E402
from trouble import FAULTS, Cluster  # noqa: E402


def make_trouble(cluster: Cluster, until: float) -> None:
    done: collections.Counter[str] = collections.Counter()
    rounds = (cluster.random.sample(FAULTS, len(FAULTS)) for _ in itertools.count())
    for fault in itertools.chain.from_iterable(rounds):
        cluster.linger()
        if now() > until:
            break
        start = now()
        fault(cluster)
        cluster.await_health()
        done[fault.__name__] += 1
        print(f"{fault.__name__}: healthy again after {now() - start:.1f} s", flush=True)
    print("faults:", done.total(), dict(done))


def record(cluster: Cluster, folder: Path, options: argparse.Namespace) -> int:
    """Leaves the evidence in the folder, and gives the number of the benchmark's wrong answers and errors."""
    engines = cluster.nodes("engine")
    site = bank.Site(folder, [node["address"] for node in engines], [node["http"] for node in engines], now())
    tellers = [
        multiprocessing.Process(target=bank.serve, args=(site, f"{options.seed}.{index}"), daemon=True)
        for index in range(3)
    ]
    auditors = [
        multiprocessing.Process(target=job, args=(site,), daemon=True)
        for job in (bank.follow, bank.reread_and_trim)
    ]
    for process in tellers + auditors:
        process.start()
    load = [f"--{name}={getattr(options, name)}" for name in ("rate", "seconds", "seed")]
    command = cluster.command("bench", *load, f"--retention={bank.KEEP_S}", "--json")
    with subprocess.Popen(command, stdout=subprocess.PIPE) as bench:
        try:
            time.sleep(2)
            make_trouble(cluster, now() + options.seconds - 5)
            report = json.loads(bench.communicate(timeout=120)[0])
        finally:
            bench.kill()
    print("benchmark:", {key: value for key, value in report.items() if not isinstance(value, dict | list)})
    (folder / "closed").touch()
    for process in tellers:
        process.join(120)
    metalog.Client(site.endpoints).append("end", "")
    cluster.kill_all()
    (folder / "ended").touch()
    for process in auditors:
        process.join(120)
    if any(process.exitcode != 0 for process in tellers + auditors):
        raise RuntimeError("a client failed or is stuck")
    site.save("outages", cluster.outages)
    return int(report["wrong_answers"] + report["errors"])


def judge(folder: Path) -> bool:
    calls: list[Call] = [call for path in folder.glob("*.calls") for call in pickle.loads(path.read_bytes())]
    calls.sort(key=lambda call: call.start)
    parts = (
        pickle.loads((folder / name).read_bytes()) for name in ("first.archive", "second.archive", "outages")
    )
    evidence = Evidence(calls, *parts)
    answers = collections.Counter(
        f"{call.kind} {call.error or ('duplicate' if call.duplicate else 'ok')}" for call in calls
    )
    print("calls:", len(calls), dict(sorted(answers.items())))
    print("records:", len(evidence.first.digests), "of which the bank's:", len(evidence.first.records))
    breaches = list(Checker(evidence).breaches())
    for promise, what in breaches[:10]:
        print(f"Breach of {promise}: {str(what)[:1000]}")
    print("breaches:", len(breaches), dict(collections.Counter(promise for promise, _ in breaches)))
    if breaches:
        return False
    # Planting is quicker with few reads. Every append stays, since the log's records need their makers.
    evidence.calls = [
        call for index, call in enumerate(calls) if index < 20_000 or call.kind in ("append", "trim")
    ]
    found = plant.noticed(evidence)
    print("planted breaches:", len(found), "missed:", [promise for promise in found if not found[promise]])
    return all(found.values())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--binary", type=Path, default=ROOT / "build/bin/metalog")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument(
        "--rate", type=int, default=20_000, help="steps a second of `metalog bench` beside it"
    )
    parser.add_argument("--judge", type=Path, help="only judge the folder that a failed run has left")
    options, flags = parser.parse_known_args()
    if options.judge:
        return 0 if judge(options.judge) else 1
    folder = Path(tempfile.mkdtemp(prefix="metalog-outside-"))
    print("in", folder, flush=True)
    cluster = Cluster(options.binary.resolve(), folder / "cluster", options.seed)
    try:
        cluster.do("up", *flags)
        failures = record(cluster, folder, options)
    finally:
        cluster.do("down")
    if not judge(folder) or failures:
        return 1
    shutil.rmtree(folder)
    return 0


if __name__ == "__main__":
    sys.exit(main())
