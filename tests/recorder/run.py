#!/usr/bin/env python3
"""One seeded fault run. Run it as root from the project's root. Exits with 1 on a breach, 2 if its own setup
failed.
"""

import argparse
import faulthandler
import glob
import json
import multiprocessing
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import types
from functools import partial
from pathlib import Path

import chosen_calls
import faulty_cluster
import gateway_calls
import limit_calls
import log_calls
import object_calls
import scenes
import slow_proxy
import standby
import workflow_calls
from log_calls import Caller
from model import lines_of
from points import Points, Wrong

# The least memory that the settings allow, so that all but the newest records are read from the disk.
COLD = {
    "storage.recent": "64KiB",
    "storage.segment": "64KiB",
    "storage.live": "64KiB",
    "storage.cache": "1MiB",
    "storage.index_cache": "1MiB",
    "storage.index_postings": 256,
}


def draw_shape(rng, overrides):
    overrides = scenes.SHAPES.get(overrides.get("scene"), {}) | overrides
    f, storage, sequencer = rng.choice(
        [(1, 3, 3)] * 3
        + [(1, 4, 3)] * 3
        + [(1, 5, 5), (2, 5, 3), (0, 1, 1), (1, 3, 1), (0, 2, 3), (1, 2, 3), (2, 4, 4), (1, 4, 2), (1, 6, 3)]
    )
    if overrides.get("cold"):
        overrides = dict(bench=0, resumed=200) | overrides
    if overrides.get("upgrade"):
        overrides = dict(continuous=False, versions=False) | overrides
    bench = overrides.get(
        "bench", rng.choice([0, 0, 0, 100, 600])
    )  # Functions of `metalog bench`, in a closed loop.
    settings = {
        "storage.segment": rng.choice(["1MiB", "4MiB"]),
        "sequencer.rebuild_after": rng.choice(["2s", "1m"]),
    }
    if rng.random() < 0.6:
        settings |= {
            "storage.recent": "8MiB",
            "storage.live": rng.choice([0, "1MiB"]),
            "storage.index_postings": 32768 if bench else 4096,
            "sequencer.snapshot_every": 500,
        }
    if rng.random() < 0.4 and not bench:
        settings |= {
            "storage.segment": "256KiB",
            "storage.index_postings": 256,
            "sequencer.snapshot_every": 100,
        }
    age, size = rng.choice(
        [(3, 0), (6, 0), (0, 8), (0, 16), (5, 12)] if bench else [(0, 0), (0, 0), (4, 0), (0, 8)]
    )
    if rng.random() < 0.25 and (age or size):
        settings["storage.capacity"] = "32MiB"
    for key, values in {
        "engine.memory": ["16MiB", "32MiB"],
        "engine.http_threads": [2],
        "storage.cache": ["1MiB"],
        "storage.index_cache": ["1MiB"],
        "storage.write_depth": [1, 4],
        "storage.linger": ["0s", "5ms"],
        "storage.prepared_segments": [0, 8],
        "sequencer.file": ["64KiB"],
        "storage.scrub_period": ["2s"],
    }.items():
        if rng.random() < 0.25:
            settings[key] = rng.choice(values)
    if overrides.get("cold"):
        settings |= COLD
    keep = random.Random(str(rng.getstate())).choice(
        [None, "2s", "8s"]
    )  # So that bases are renewed, and points expire.
    quiet = not bench and rng.random() < 0.3  # So few callers that trims reach the very tail.
    return (
        dict(
            f=f,
            storage=storage,
            sequencer=sequencer,
            engine=rng.choice([2, 3]),
            relay=rng.choice([0, 0, 1, 2]),
            shards=rng.choice([1, 2, 4, 16, 64]),
            loops=rng.choice([1, 1, 2]),
            power=rng.random() < 0.3,
            clocks=rng.random() < 0.2,
            flips=rng.random() < 0.25,
            large=rng.random() < 0.25,
            dense=rng.random() < 0.4,
            bursts=rng.choice([0, 0.02, 0.2]),
            bench=bench,
            bench_holds=rng.random() < 0.4,
            age=age,
            size=size,
            forget_age=rng.choice([0, 0, age + 1]) if age or size else 0,
            trims=1 if quiet else rng.choice([0, 0, 0.05, 0.5] if age or size else [0.1, 0.3, 1]),
            stories=0.9 if quiet else rng.choice([0.03, 0.1, 0.4]),
            delays=rng.choice([0, 0.001, 0.001, 0.004]),
            callers=[1, 2] if quiet else [2, 8],
            weather=rng.random() < 0.6,
            races=rng.choice([0.1, 0.3, 0.6]),
            ids=rng.choice([0, 1, 1, 3, 3, 120]),
            forgets=rng.random() < 0.7,
            eraser=rng.random() < 0.6,
            backups=2 * (rng.random() < 0.6),
            objects=rng.random() < 0.7 - 0.4 * quiet,
            flows=rng.random() < 0.6 - 0.4 * quiet,
            shocks=rng.choice([0, 0.4, 0.8]),
            typescript=rng.random() < 0.5,
            wide=rng.choice([0, 0, 200]),
            cleanup=rng.random() < 0.5,
            limits=rng.random() < 0.5,
            continuous=rng.random() < 0.4,
            versions=rng.random() < 0.5,
            places=rng.choice([4, 24]),
            standby=rng.random() < 0.6,
            deploys=rng.random() < 0.5,
            resumed=0,
            keep=keep,
            gateway=False,
            backlog=False,
            chosen=rng.random() < 0.7 and "upgrade" not in overrides,
            languages=rng.choice([["python"], ["typescript"], ["typescript"], ["python", "typescript"]]),
        )
        | overrides
        | dict(set=settings | overrides.get("set", {}))
    )


def start_bench(c, seed, seconds):
    words = [
        "--json",
        "--functions",
        c.shape["bench"],
        "--seconds",
        seconds,
        "--warmup",
        0,
        "--threads",
        1 + c.shape["bench"] // 3000,
        "--seed",
        seed,
        "--record-bytes",
        64,
        "--window",
        1,
    ]
    words += ["--hold", "--waiting", 0.01] * c.shape["bench_holds"] + ["--retention", c.shape["age"]] * bool(
        c.shape["age"]
    )
    with open(c.dir + "/bench.json", "w") as out, open(c.dir + "/bench.log", "w") as log:
        return subprocess.Popen(
            [faulty_cluster.BIN, "bench", *map(str, words), *c.target],
            stdin=subprocess.DEVNULL,
            stdout=out,
            stderr=log,
        )


def release_all(sdk, tags):
    """The benchmark leaves thousands, which would take minutes one by one."""
    for at in range(0, len(tags), 500):
        for result in sdk.gather(map(log_calls.metalog.request.release, tags[at : at + 500])):
            if isinstance(result, Exception):
                raise result


def make_room_for_holds(c, shared, first, bench):
    """The benchmark never releases some tags. If those now keep new tags from being held (L19), this does
    what the error says, after which all must work again.
    """
    if "storage.capacity" not in c.shape["set"]:
        return
    bench.wait(60)
    c.healthy(10)
    request = log_calls.metalog.request
    refusals = first.sdk.gather(request.append(f"room/{n}", b"", hold=True) for n in range(200))
    if any("held records take half" in getattr(it, "message", "") for it in refusals):
        # Nothing else may be wrong, since the trim could hide that.
        for result in first.sdk.gather(request.latest(f"room/{n}") for n in range(200)):
            if isinstance(result, Exception):
                first.write(op="problem", promise="HEAL", text=f"a read with full disks: {result}", t1=0)
        first.write(op="met", promise="L19", t1=0)
        tags = [it.tag for it in first.sdk.held()]
        release_all(first.sdk, [tag for tag in tags if not tag.startswith(("x", "l/", "$"))])
        before = shared.audited.value
        first.record("trim", lambda: first.sdk.trim(before), before=before, forget=False, upto=None)


def read_everything(c, seed, shared, round, as_of=None):
    """Reads each tag to its end, on one engine after the other."""
    tags = set()
    for name in os.listdir(c.dir):
        if name.startswith("w") and name.endswith(".history"):
            tags |= {
                json.loads(line)["tag"]
                for line in lines_of(f"{c.dir}/{name}")
                if '"op": "append"' in line and line.endswith("\n")
            }
    for n, ip in enumerate(c.engines):
        last = Caller(c, f"final{round}.{n}", seed, shared, [ip], 20)
        last.as_of = as_of
        last.held("x/")
        for tag in sorted(tags)[(n + round) % len(c.engines) :: len(c.engines)]:
            if not last.pages(10000, tag=tag, limit=1000):
                return [("HEAL", f"the final read of {tag} on engine{n} failed: {last.event}")]
    c.shape["chosen"] and not as_of and chosen_calls.repeat_all(last, holds_nothing=round == 5)
    return []


def erased_secrets(c, before):
    lines = lines_of(c.dir + "/wz.history") if c.shape["eraser"] else []
    return {
        secret
        for line in lines
        if '"op": "secrets"' in line and (e := json.loads(line))["t1"] < before
        for secret in e["secrets"]
    }


def back_up(c, rng, note, end, made):
    """Backs up into one folder again and again, also slowly, and interrupts some. `made` gets a copy of each,
    with its times.
    """
    while time.monotonic() < end or (not made and time.monotonic() < end + 20):
        t0, words = time.monotonic(), [faulty_cluster.BIN, "backup", c.dir + "/backup", "--config", c.config]
        words += ["--rate", rng.choice(["64KiB", "256KiB", "1MiB"])] * (t0 < end and rng.random() < 0.6)
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
            for _ in range(rng.choice([0, 0, 1, 5])):
                time.sleep(0.15 * rng.random())
                process.send_signal(signal.SIGSTOP)
                time.sleep(rng.choice([0.1, 0.5, 2.5]) * (process.poll() is None))
                process.send_signal(signal.SIGCONT)
            try:
                said, status = (
                    process.communicate(timeout=rng.choice([0.1, 0.4, 10, 10, 10, 10]))[0],
                    process.returncode,
                )
            except subprocess.TimeoutExpired:
                said, status = "interrupted", process.kill() or 124
        note(op="backup", began=t0, status=status, said=said[-300:])
        if status < 0:
            note(op="problem", promise="CRASH", text=f"the backup ended with {status}: {said[-500:]}")
        if status == 0:
            made.append((f"{c.dir}/backup.{len(made)}", t0, time.monotonic()))
            faulty_cluster.sh("cp", "-al", c.dir + "/backup", made[-1][0])
            note(
                op="search",
                where="backup",
                final=True,
                found=log_calls.search(c, [c.dir + "/backup"], erased_secrets(c, t0)),
            )
        if made:
            check = subprocess.run(
                [faulty_cluster.BIN, "restore", c.dir + "/backup", "--check"], capture_output=True, text=True
            )
            note(
                op="problem" if check.returncode else "met",
                promise="P18/P20",
                text=f"after a backup that ended with {status}: {check.stderr[-300:]}",
            )
        time.sleep(rng.choice([0.2, 1, 3]))


def back_up_in_peace(c, made):
    """For a run whose faults have let no backup end, and which would otherwise restore none."""
    t0 = time.monotonic()
    words = [faulty_cluster.BIN, "backup", c.dir + "/backup", "--config", c.config, "--timeout", "120"]
    if (done := subprocess.run(words, capture_output=True, text=True)).returncode:
        return [("P18", "a healthy cluster can't be backed up: " + done.stderr[-300:])]
    made.append((c.dir + "/backup", t0, time.monotonic()))
    return []


def search_standby(c, site, note):
    if (done := site.catch_up(60)).returncode:
        return [("P37", "the standby doesn't catch up: " + done.stderr[-300:])]
    folders, end = [f"{site.dir}/{n.name}" for n in c.of("storage")], time.monotonic() + 60
    while (found := log_calls.search(c, folders, erased_secrets(c, 1e18))) and time.monotonic() < end:
        time.sleep(0.5)
    note(op="search", where="backup", final=True, found=found)
    return []


def restore_points(c, seed, shared, first, rng, note, site):
    """Searches the continuous backup for erased data, forces a promotion, and restores two points."""
    c.healthy(60)  # The clean-up leaves a node stopped.
    first.sdk.append("last", b"")
    end = time.monotonic() + 60
    if (done := c.cli("erase", "last", "--wait", timeout=60)).returncode:
        return [("HEAL", "an erasure doesn't reach the backup: " + done.stderr[-300:])]
    # No sweep reaches the lives from before a restore.
    life = max(glob.glob(c.dir + "/bucket/life-*"), key=lambda path: int(path.rpartition("-")[2]))
    while (found := log_calls.search(c, [life], erased_secrets(c, 1e18))) and time.monotonic() < end:
        time.sleep(0.5)
    note(op="search", where="backup", final=True, found=found)
    ended, problems = time.monotonic(), []
    points = Points(c, rng, lambda promise: first.write(op="met", promise=promise, t1=0))
    c.tables["backup"] |= {"keep": "24h", "sweep": "24h"}  # So that the restored clusters expire no point.
    if site:
        if (done := site.catch_up(60)).returncode:
            return [("P37", "the standby doesn't catch up: " + done.stderr[-300:])]
        problems = restore(c, seed, shared, first, [], 0, ended, site=site, points=points)
        problems or first.write(op="met", promise="P38 (forced)", t1=0)
    for _ in range(2):
        # On new hosts only the backup knows of the erasures, and the fences go by the clock.
        problems = problems or restore(
            c, seed, shared, first, [], 0, ended, on_new_hosts=not c.shape["clocks"], points=points
        )
    return problems


def restore(c, seed, shared, first, source, *made, on_new_hosts=False, site=None, points=None):
    """Restores a backup, or promotes a standby. What is read then is judged as if it had been read during
    that backup.
    """
    made, witness = list(made), Caller(c, "restored", seed, shared, c.engines, 20).sdk
    seen = witness.tail()
    [shutil.rmtree(path) for path in glob.glob(c.dir + "/*/data/replaced-*")]
    [node.stop() for node in c.nodes]
    tail = None
    try:
        points and points.draw()
        if points and not site:
            source, tail, latest = points.choose()
            made[1] = min(made[1], latest)
    except Wrong as wrong:
        return [("P32/P33", str(wrong))]
    [shutil.rmtree(node.data) for node in c.of("storage", "sequencer") if on_new_hosts]
    c.tables["retention"] = {"ids": "1h"}  # So that it deletes nothing more.
    c.write_config()
    names = [node.name for node in c.of("storage", "sequencer")]
    began = time.monotonic()
    words = [faulty_cluster.BIN, "restore", *source, "--config", c.config, *(f"--name={it}" for it in names)]
    words += ["--take-over"] * (on_new_hosts and "backup" in c.tables)
    done = site.force() if site else subprocess.run(words, capture_output=True, text=True)
    if done.returncode or not c.healthy(60):
        return [
            (
                "P17",
                f"no healthy cluster after the restore: {done.stderr[-400:]} "
                f"{c.cli('status', '--check').stderr[-400:]}",
            )
        ]
    made += [
        int(re.search(r"record (\d+)", done.stdout + done.stderr)[1]),
        began,
        "erased data may be back: erase" not in done.stdout,
    ]
    if tail not in (None, made[2]):
        return [("P33", f"{source} was checked through record {tail}: {done.stdout}")]
    if site:
        points.shared = made[2]
    first.write(op="restore.said", text=done.stdout, t1=0)
    for name in object_calls.LOCKS * c.shape["objects"]:
        first.write(
            op="lock.restored",
            lock=name,
            fence=log_calls.metalog.Lock(
                Caller(c, "restored", seed, shared, c.engines, 20).sdk, name, lease=1
            ).acquire(wait=30),
            t1=0,
        )
    problems = read_everything(c, seed, shared, 9, made)
    new = Caller(c, "restored", seed, shared, c.engines, 20)
    new.as_of = made
    new.pages(30, limit=1000, prefix="x/", batches=True)
    c.shape["objects"] and object_calls.read_keys(new)
    calls = [json.loads(line) for line in lines_of(c.dir + "/w0.0.history") if '"op": "append"' in line]
    for e in new.rng.sample(
        calls, min(300, len(calls))
    ):  # With other data and a false condition, it shows the ID's record or the tag's last.
        new.append(
            e["tag"],
            [log_calls.metalog.Entry(b"", e["entries"][0][0], [])],
            if_last=1 + (e["tag"] == "x/h/0"),
        )
    c.shape["chosen"] and chosen_calls.repeat_all(new, made[2])
    if made[2] < seen:
        try:
            problems.append(("P24", f"a client that saw {seen} is given the tail {witness.tail()}"))
        except log_calls.metalog.MetalogError as e:
            first.write(op="met" if e.code == "restored" else "problem", promise="P24", text=str(e), t1=0)
    c.shape["objects"] and object_calls.drain_restored(new)
    if c.shape["flows"] and not problems:
        first.write(op="flow.again", t1=time.monotonic())
        left = workflow_calls.finish_restored(c, new.sdk)
        first.write(
            op="problem" if left else "met",
            promise="O1/P25/D1",
            text=f"restored workflows didn't end: {left}",
            t1=0,
        )
    return problems


def clean_up(c, seed, shared, first, catch_up):
    """Releases and forgets everything. Every tag must then be new, also after a refill, and the tenant must
    store nothing.
    """
    tags = [it.tag for it in first.sdk.held()]
    for tag in tags:
        if tag.startswith("x/"):
            first.record("release", partial(first.sdk.release, tag), tag=tag, before=None, upto=None)
    release_all(first.sdk, [tag for tag in tags if not tag.startswith(("x/", "$"))])
    time.sleep(4.5)
    if problems := catch_up() or catch_up() or catch_up():
        return problems
    before, end = shared.audited.value, time.monotonic() + 30
    while not first.record(
        "trim",
        lambda: first.sdk.call(log_calls.metalog.request.forget(before)),
        before=before,
        forget=True,
        upto=None,
    ).get("ok"):
        if time.monotonic() > end:
            return [("L9", "a forgetting doesn't come")]
        time.sleep(0.2)
    problems = read_everything(c, seed, shared, 5)
    while (quotas := first.sdk.call(log_calls.metalog.request.api("GET", "/v1/quotas"))["quotas"]) and quotas[
        0
    ]["usage"]["stored_bytes"]:
        if time.monotonic() > end + 30:
            return [
                (
                    "S17",
                    f"a minute after all was released and trimmed: {quotas}, held: {list(first.sdk.held())}",
                )
            ]
        time.sleep(0.5)
    quotas and first.write(op="met", promise="S17", t1=0)
    c.of("storage")[0].stop()
    c.shape["f"] and shutil.rmtree(c.of("storage")[0].data)
    if not c.healthy(60):
        return [("HEAL", "not healthy after a refill: " + c.cli("status", "--check").stderr[-400:])]
    c.shape["f"] and c.of("storage")[-1].stop()
    problems = problems or read_everything(c, seed, shared, 6)
    # With too few nodes left the append would wait, and land when the auditor is gone.
    c.shape["storage"] <= 2 * c.shape["f"] and c.healthy(60)
    return problems or catch_up()


def run(folder, seed, shape, seconds):
    rng, problems = random.Random(seed), []
    c, (processes, threads) = faulty_cluster.Cluster(folder, shape), shape["callers"]
    shared = types.SimpleNamespace(
        stop=multiprocessing.RawValue("i"),
        audited=multiprocessing.RawValue("q"),
        delay=multiprocessing.RawArray("d", 64),
        skip=multiprocessing.RawArray("i", 64),
    )
    jobs, bench, made, servers = [], None, [], None
    site = shape["continuous"] and shape["standby"] and standby.Standby(c)
    try:
        if not c.healthy(30):
            raise RuntimeError(f"the cluster didn't start: {c.exits[:1]} {c.cli('status', '--check').stderr}")
        first = Caller(c, "setup", seed, shared, c.engines, 20)
        c.try_everything = Caller(c, "trier", seed, shared, c.engines, 20).try_everything
        shape["cleanup"] and c.cli("quota", "set", "callers", "--prefix", "x", "--stored", "100GiB")
        first.write(op="shape", **shape, t1=0)
        for n in range(8):
            assert "ok" in first.append(f"x/h/{n}", [first.entry()], hold=True)
        jobs = [
            multiprocessing.Process(target=job, args=(c, seed, shared))
            for job in (log_calls.run_auditor, log_calls.run_probes, slow_proxy.run)
        ]
        callers = [
            multiprocessing.Process(target=log_calls.run_callers, args=(c, n, seed, shared, threads))
            for n in range(processes)
        ]
        extras = dict(
            eraser=log_calls.run_eraser,
            resumed=log_calls.run_resumer,
            objects=object_calls.run,
            flows=workflow_calls.run,
            limits=limit_calls.run,
            chosen=chosen_calls.run,
            gateway=gateway_calls.run,
        )
        callers += [
            multiprocessing.Process(target=job, args=(c, seed, shared))
            for key, job in extras.items()
            if shape[key]
        ]
        shape["limits"] and limit_calls.prepare(first)
        shape["gateway"] and gateway_calls.prepare(first)
        servers = shape["flows"] and workflow_calls.Servers(c, first)
        [job.start() for job in jobs + callers]
        jobs += callers
        bench, end = shape["bench"] and start_bench(c, seed, seconds), time.monotonic() + seconds
        lock = threading.Lock()

        def note(op="fault", **fault):
            with lock:
                first.write(**fault, op=op, t1=time.monotonic())

        def overlap(rng):
            while shape["weather"] and shape.get("only") != ["none"] and time.monotonic() < end:
                faulty_cluster.bad_weather(c, rng, note)
                time.sleep(rng.choice([0.1, 0.5, 2]))

        (weather := threading.Thread(target=overlap, args=(random.Random(-seed),), daemon=True)).start()
        others = [
            threading.Thread(
                target=back_up, args=(c, random.Random(seed + 0.5), note, end - 3, made), daemon=True
            )
        ] * bool(shape["backups"])
        others += (
            [
                threading.Thread(
                    target=servers.disturb, args=(random.Random(seed + 0.25), note, end), daemon=True
                )
            ]
            if servers and shape.get("only") != ["none"]
            else []
        )
        others.append(threading.Thread(target=c.watch_counters, args=(shared.stop,), daemon=True))
        [thread.start() for thread in others]
        while time.monotonic() < end:
            time.sleep(rng.choice([0.2, 1, 2]) * (5 if shape["gateway"] else 1))
            if shape.get("only") != ["none"]:
                faulty_cluster.one_fault(c, rng, note)
            if site:
                rng.choice([site.restart, site.restart, partial(site.hand_over, rng, note)])()
            if c.releases != [faulty_cluster.BIN]:
                is_time = time.monotonic() > end - seconds / 3
                (faulty_cluster.finalize if is_time else faulty_cluster.roll)(c, rng, note)
        if c.releases != [faulty_cluster.BIN]:
            faulty_cluster.finalize(c, rng, note)
        weather.join()
        shared.stop.value = 1
        [thread.join() for thread in others]
        note(op="counters", counts=c.counters())
        servers and servers.deploy()
        bench and shape["bench_holds"] and make_room_for_holds(c, shared, first, bench)
        if not c.healthy(60):
            return [
                ("HEAL", "not healthy 60 s after the last fault: " + c.cli("status", "--check").stderr[-400:])
            ] + [("CRASH", text) for text in c.exits[:3]]
        [job.join(110 if shape["limits"] or shape["gateway"] else 40) for job in callers]
        if any(job.exitcode != 0 for job in callers) or not all(job.is_alive() for job in jobs[:3]):
            raise RuntimeError("a recorder failed, or didn't end")
        if servers and not problems:
            workflow_calls.finish(c, Caller(c, "flows-end", seed, shared, c.engines, 20))
        problems = problems or read_everything(c, seed, shared, 0)
        if shape["backups"] and not made:
            problems = problems or back_up_in_peace(c, made)
        if (
            bench and not shape["trims"] and not shape["size"]
        ):  # It checks its own answers, but knows of no trim other than by age.
            bench.wait(30)
            problems += [
                ("BENCH", text)
                for text in json.loads(Path(c.dir, "bench.json").read_text())["wrong_examples"]
            ]

        def catch_up():
            last, end = first.append("x/h/1", [first.entry()]).get("ok", [0])[0], time.monotonic() + 20
            while shared.audited.value < last and time.monotonic() < end:
                time.sleep(0.02)
            return [("K7", f"the auditor stands at {shared.audited.value} of {last}")] * (
                shared.audited.value < last
            )

        if not (
            problems := problems or catch_up()
        ):  # What is held must outlast a trim of everything and a restart, and nothing else may.
            before = shared.audited.value
            first.record("trim", lambda: first.sdk.trim(before), before=before, forget=False, upto=None)
            [node.stop() for node in c.of("storage")]
            problems = (
                read_everything(c, seed, shared, 1)
                if c.healthy(60)
                else [("HEAL", "not healthy after a restart: " + c.cli("status", "--check").stderr[-400:])]
            )
            for round, node in enumerate(
                rng.sample(c.of("storage"), 2) if shape["f"] else [], 2
            ):  # Other replicas must give the same.
                node.stop()
                problems = problems or read_everything(c, seed, shared, round)
                problems = problems or [("HEAL", f"not healthy after a restart of {node.name}")] * (
                    not c.healthy(60)
                )
            if not problems and (shape["objects"] or servers):
                [
                    node.set_clock(7200) for node in c.of("engine")
                ]  # So a job is due that a clock which was ahead has delayed (N37).
                object_calls.finish(Caller(c, "objects-end", seed, shared, c.engines, 20))
                [node.set_clock(0) for node in c.of("engine")]
            if shape["eraser"] and not problems:
                first.sdk.append("last", b"")
                if (done := c.cli("erase", "last", "--wait", timeout=60)).returncode:
                    problems.append(("HEAL", "a purge doesn't end: " + done.stderr[-300:]))
                else:
                    note(
                        op="search",
                        where="members",
                        final=True,
                        found=log_calls.search(
                            c, [n.data for n in c.of("storage", "sequencer")], erased_secrets(c, 1e18)
                        ),
                    )
            problems = problems or catch_up()
            if site and not problems:
                problems = search_standby(c, site, note)
            site and site.stop()
            if shape["cleanup"] and shape["ids"] < 10 and not problems:
                problems = clean_up(c, seed, shared, first, catch_up)
            [job.kill() for job in jobs]
            longest = sorted(made, key=lambda it: it[1] - it[2])[: shape["backups"]]
            # The newest comes first, since erasures can rule it out once an older one has been restored.
            for path, *times in sorted(longest, key=lambda it: -it[1]) * (not shape["continuous"]):
                problems = problems or restore(c, seed, shared, first, [path], *times)
            if shape["continuous"]:
                problems = problems or restore_points(c, seed, shared, first, rng, note, site)
    finally:
        servers and servers.close()
        site and site.stop()
        [job.kill() for job in jobs]
        bench and bench.kill()
        c.close()
    return problems + [("CRASH", text) for text in c.exits]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=25)
    parser.add_argument(
        "--shape", type=json.loads, default={}, help='overrides, as in {"shards": 1, "only": ["kill"]}'
    )
    parser.add_argument("--keep", action="store_true", help="keep the histories and logs of a clean run too")
    a = parser.parse_args()
    faulty_cluster.enter_namespaces()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    faulthandler.dump_traceback_later(a.seconds + 360)  # So a run that its batch ends shows where it was.
    shape, folder = draw_shape(random.Random(a.seed), a.shape), tempfile.mkdtemp(prefix=f"history-{a.seed}-")
    print("seed", a.seed, json.dumps(shape), flush=True)
    try:
        problems = run(folder, a.seed, shape, a.seconds)
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        for entry in os.scandir(folder):
            if entry.is_dir():
                shutil.rmtree(entry.path, ignore_errors=True)
            elif entry.name.endswith(".img"):
                os.unlink(entry.path)
    with open(folder + "/problems.history", "w") as file:
        file.writelines(
            json.dumps(dict(op="problem", promise=promise, text=text, t1=0)) + "\n"
            for promise, text in problems
        )
    import judge

    status = judge.report(judge.load(folder))
    print("kept " + folder) if status or a.keep else shutil.rmtree(folder)
    return status


if __name__ == "__main__":
    sys.exit(main())
