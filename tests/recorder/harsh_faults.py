"""Further faults within the promises: bad networks, hung disks, mixed copies, spoiled pages and a failing
bucket."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time


def kinds(shape):
    return (
        [
            "lossy",
            "lossy",
            "mtu",
            "narrow",
            "pages",
            "witness",
            "witness",
            "livecopy",
            "livecopy",
            "ailing",
            "safe",
        ]
        + ["hang", "hang", "allfull"] * shape["power"]
        + ["stale", "stale", "stale"] * shape["flips"]
        + ["bucket", "bucket"] * shape["continuous"]
    )


def files_in(folder):
    return sorted(
        os.path.relpath(os.path.join(at, name), folder) for at, _, names in os.walk(folder) for name in names
    )


def copy_while_running(source, target, rng, gap):
    """As rsync does: each file is of another moment, and some have gone by their turn."""
    paths = files_in(source)
    rng.random() < 0.5 and rng.shuffle(paths)
    os.makedirs(target, exist_ok=True)
    for path in paths:
        os.makedirs(os.path.dirname(f"{target}/{path}"), exist_ok=True)
        with contextlib.suppress(FileNotFoundError):
            shutil.copyfile(f"{source}/{path}", f"{target}/{path}")
        time.sleep(gap / len(paths))


def spoil_pages(folder, old, rng):
    """Pages are only a cache, so this may hit every replica at once."""
    how = rng.choice(["gone", "some gone", "old", "some old", "noise", "swapped"])
    paths = [it for it in files_in(folder) if os.path.basename(it).startswith("page")]
    some = paths if how in ("gone", "old") else [it for it in paths if rng.random() < 0.5]
    for path in some if how in ("gone", "some gone", "old") else []:
        os.unlink(f"{folder}/{path}")
    for path in files_in(old) if "old" in how else []:
        if how == "old" or rng.random() < 0.5:
            shutil.copy(f"{old}/{path}", f"{folder}/{path}")
    for path in some if how == "noise" else []:
        with open(f"{folder}/{path}", "r+b") as file:
            file.seek(rng.randrange(len(file.read().rstrip(b"\0")) + 1))
            file.write(rng.randbytes(rng.choice([1, 512])))
    some = [it for it in some if os.path.basename(it).startswith("pages-")]
    for a, b in zip(some[::2], some[1::2], strict=False) if how == "swapped" else []:
        for source, target in ((a, "swap"), (b, a), ("swap", b)):
            os.rename(f"{folder}/{source}", f"{folder}/{target}")
    return how, len(paths)


def fill(path):
    with open(path, "wb") as file:
        size, step = 0, shutil.disk_usage(os.path.dirname(path)).free
        while step >= 4096:
            try:
                os.posix_fallocate(file.fileno(), size, step)
                size += step
            except OSError:
                step //= 2


def ail(c, rng, note):
    """A1: f storage nodes and a minority of sequencers are half broken, until calls of every kind have
    succeeded for some seconds.
    """
    from faulty_cluster import sh

    if c.shape["flips"] or c.shape["storage"] <= 2 * c.shape["f"] or not c.healthy(10):
        return
    minority = [rng.choice([c.leader(), c.leader(), rng.choice(c.of("sequencer"))])] * (
        c.shape["sequencer"] > 2
    )
    some = rng.sample(c.of("storage"), c.shape["f"]) + minority + c.of("relay")[: rng.choice([1, 2, 3])]
    some = rng.sample(some, rng.randint(min(1, len(some)), len(some)))
    ways = c.shape.get("ailments") or [
        "lossy",
        "lossy",
        "mtu",
        "narrow",
        "partial",
        "partial",
        "hang",
        "full",
        "eio",
    ]
    hows = {
        n: rng.choice([it for it in ways if n.layers or it not in ("hang", "full", "eio")] or ["partial"])
        for n in some
    }
    note(kind="ailing", nodes=[n.name for n in some], span=0)
    rules, said = [], []
    for n, how in hows.items():
        others = [it for it in c.nodes if it is not n]
        sides = rng.choice([["saddr"], ["daddr"], ["saddr", "daddr"]])
        if how in ("lossy", "mtu"):
            what = (
                f"numgen random mod 100 < {rng.choice([10, 30, 60])}"
                if how == "lossy"
                else "meta length > 1000"
            )
            rules += [f"ip {side} {n.ip} {what} drop" for side in sides]
            how += f" {sides} {what}"
        elif how == "partial":
            others = rng.sample(others, rng.randint(1, len(others) - 1))
            ips = "{" + ",".join(it.ip for it in others) + "}"
            rules += [
                f"ip {side} {n.ip} ip {'daddr' if side == 'saddr' else 'saddr'} {ips} drop" for side in sides
            ]
            how += f" {sides} {sorted(it.name for it in others)}"
        elif how == "narrow":
            sh(
                "tc",
                "qdisc",
                "add",
                "dev",
                f"h{n.host}",
                "root",
                "tbf",
                "rate",
                "300kbit",
                "burst",
                "70k",
                "latency",
                "1s",
            )
        elif how == "hang":
            sh("fsfreeze", "-f", n.disk)
        elif how == "full":
            fill(n.disk + "/ballast")
        else:
            n.break_disk()
        said.append(f"{n.name}: {how}")
    sh(
        "nft",
        "-f",
        "-",
        stdin="table ip bad {\nchain c {\ntype filter hook forward priority 0;\n"
        + "\n".join(rules)
        + "\n}\n}\n",
    )
    began, took, failure = time.monotonic(), [], None
    while not failure and (time.monotonic() < began + 6 or len(took) < 3):
        since, failure = time.monotonic(), c.try_everything()
        took.append(round(time.monotonic() - since, 1))
        time.sleep(0.2)
    status = c.cli("status", timeout=5).stdout if failure or max(took) > 8 else ""
    print(
        "ailing",
        said,
        "rounds",
        len(took),
        "worst",
        max(took),
        "last",
        took[-3:],
        failure or "",
        status,
        flush=True,
    )
    note(op="problem" if failure else "met", promise="A1/A3 (ailing)", text=f"{failure}, with {said}")
    sh("nft", "delete", "table", "ip", "bad")
    for n, how in hows.items():
        how == "narrow" and sh("tc", "qdisc", "del", "dev", f"h{n.host}", "root")
        how == "hang" and sh("fsfreeze", "-u", n.disk)
        how == "full" and os.unlink(n.disk + "/ballast")
        if how in ("full", "eio") and (n.process.poll() or 0) > 0:  # It may give up, but not crash.
            n.process = None
        how == "eio" and n.lose_power()
        n.process or n.start()


def stop_safe_node(c, rng, note):
    """P13: some nodes are away or have just come back. Any one that `status` then calls safe to stop must be
    so."""
    if c.shape["flips"] or not c.healthy(10):
        return
    away = rng.sample(c.of("storage"), rng.choice([1, 1, 2][: c.shape["storage"]])) + rng.sample(
        c.of("sequencer"), rng.randrange(2)
    )
    note(kind="safe", nodes=[n.name for n in away], span=0)
    [n.stop(rng.choice([signal.SIGKILL, signal.SIGTERM])) for n in away]
    time.sleep(rng.choice([1.5, 1.5, 4]))
    back = [n for n in away if rng.random() < 0.5]
    for n in back:
        if n is away[0] and c.shape["f"] and rng.random() < 0.5:
            shutil.rmtree(n.data)
            note(kind="old", nodes=[n.name])
        n.start()
    time.sleep(rng.choice([0, 0.1, 0.3, 0.6]))
    with contextlib.suppress(ValueError):
        status = json.loads(c.cli("status", "--json", "--timeout", "1").stdout)
        names = [
            it["name"] for it in status["nodes"] if it["safe_to_stop"] and it["up"] and it["role"] != "engine"
        ]
        works = all(
            sum(it["healthy"] for it in shard["replica_status"]) > c.shape["f"] for shard in status["shards"]
        )
        if names and works:
            victim = rng.choice([n for n in c.nodes if n.name in names])
            victim.stop(rng.choice([signal.SIGKILL, signal.SIGTERM]))
            failure = c.try_everything()
            story = (
                f"{[n.name for n in away]} stopped, {[n.name for n in back]} came back, and "
                f"{victim.name} was safe"
            )
            failure and print(story, c.cli("status").stdout, flush=True)
            note(op="problem" if failure else "met", promise="P13", text=f"{failure}: {story}")
    [n.start() for n in c.nodes if not n.process]


def fill_all(c, rng, note):
    """P29, A5: every storage node's disk is full, and perhaps every sequencer's, and then the power fails.
    Reads and trims must still work.
    """
    if c.shape["flips"] or not c.healthy(10):
        return
    some = c.of("storage") + c.of("sequencer") * (rng.random() < 0.5)
    note(kind="allfull", nodes=[n.name for n in some], span=0)
    for _ in range(2):
        [fill(f"{n.disk}/ballast{_}") for n in some]
        time.sleep(rng.choice([0.3, 1.5]))
    cut = rng.choice([[], c.nodes, c.nodes, c.of("sequencer"), c.of("storage")])
    [subprocess.run(["sync", n.disk + "/ballast0", n.disk + "/ballast1"]) for n in some]
    [n.send(signal.SIGSTOP) for n in cut]
    [n.lose_power() for n in cut]
    [fill(n.disk + "/ballast2") for n in some]
    [n.start() for n in cut]
    for words in (["tail"], ["read", "x/h/0", "--limit", "1"], ["trim", "--before", "1"]):
        done = c.cli(*words, "--timeout", "20", timeout=25)
        if (
            failure := done.returncode
            and f"{words} with {len(some)} full disks, after a power cut of {len(cut)}: {done.stderr}"
        ):
            print(failure, c.cli("status").stdout, flush=True)
            break
    note(op="problem" if failure else "met", promise="P29/A5 (all full)", text=failure)
    [
        os.unlink(f"{n.disk}/ballast{at}")
        for n in some
        for at in range(3)
        if os.path.exists(f"{n.disk}/ballast{at}")
    ]


def make(c, rng, note, kind, span):
    from faulty_cluster import forget_newest_entries, sh, shake

    if kind == "safe":
        return stop_safe_node(c, rng, note)
    if kind == "allfull":
        return fill_all(c, rng, note)
    if kind == "ailing":
        return ail(c, rng, note)
    some = rng.sample(c.nodes, rng.choice([1, 1, 2, len(c.nodes)]))
    if kind in ("livecopy", "stale"):
        pick = (lambda nodes, count: nodes[:count]) if c.shape["flips"] else rng.sample
        some = pick(c.of("storage"), c.shape["f"]) + pick(c.of("sequencer"), (c.shape["sequencer"] - 1) // 2)
        if not some or not c.healthy(6):
            return
    elif kind == "hang":
        some = rng.sample(c.of("storage", "sequencer"), rng.choice([1, 1, 2]))
    elif kind == "pages":
        some = rng.choice([c.of("storage"), rng.sample(c.of("storage"), 1)])
    elif kind == "witness":
        if (
            c.shape["flips"]
            or len(c.releases) > 1
            or c.releases[0] == c.shape.get("upgrade")
            or not c.healthy(6)
        ):
            return
        some = rng.sample(c.of("storage"), rng.randint(1, c.shape["storage"]))
    elif kind in ("mtu", "narrow"):
        some = some[:1]
    note(kind=kind, nodes=[n.name for n in some], span=span)
    ips = "{" + ",".join(n.ip for n in some) + "}"
    if kind in ("lossy", "mtu"):
        what = (
            f"numgen random mod 100 < {rng.choice([2, 10, 30])}" if kind == "lossy" else "meta length > 1000"
        )
        rules = "".join(
            f"ip {way} {ips} {what} drop\n" for way in rng.choice([["saddr"], ["daddr"], ["saddr", "daddr"]])
        )
        sh(
            "nft",
            "-f",
            "-",
            stdin="table ip bad {\nchain c {\ntype filter hook forward priority 0;\n" + rules + "}\n}\n",
        )
        time.sleep(span + 1.5)
        sh("nft", "delete", "table", "ip", "bad")
    elif kind == "narrow":
        device = f"h{some[0].host}"
        sh(
            "tc",
            "qdisc",
            "add",
            "dev",
            device,
            "root",
            "tbf",
            "rate",
            rng.choice(["300kbit", "2mbit"]),
            "burst",
            "70k",
            "latency",
            "1s",
        )
        time.sleep(span + 1.5)
        sh("tc", "qdisc", "del", "dev", device, "root")
    elif kind == "hang":
        [sh("fsfreeze", "-f", n.disk) for n in some]
        time.sleep(span + rng.choice([0.5, 4]))
        [sh("fsfreeze", "-u", n.disk) for n in some]
    elif kind == "bucket":  # It is full, and then has room again.
        sh(
            "mount",
            "-o",
            f"remount,size={shutil.disk_usage(c.dir + '/bucket').used + (2 << 20)}",
            c.dir + "/bucket",
        )
        subprocess.run(["dd", "if=/dev/zero", f"of={c.dir}/bucket/ballast", "bs=4k"], capture_output=True)
        time.sleep(span + rng.choice([1, 4]))
        sh("mount", "-o", "remount,size=1g", c.dir + "/bucket")
        os.unlink(c.dir + "/bucket/ballast")
    elif (
        kind == "witness"
    ):  # Some witnesses are stalled or dead while every sequencer loses its newest entries.
        forget_newest_entries(c, rng, note, some)
    elif kind == "pages":
        for n in some:
            os.makedirs(n.disk + ".old", exist_ok=True)
            for path in files_in(n.data):
                if os.path.basename(path).startswith("page"):
                    os.makedirs(os.path.dirname(f"{n.disk}.old/{path}"), exist_ok=True)
                    with contextlib.suppress(OSError):
                        shutil.copy(f"{n.data}/{path}", f"{n.disk}.old/{path}")
        time.sleep(span + 1)
        [n.stop(rng.choice([signal.SIGKILL, signal.SIGTERM])) for n in some]
        for n in some:
            note(kind="spoiled", nodes=[n.name], how=spoil_pages(n.data, n.disk + ".old", rng))
            shutil.rmtree(n.disk + ".old")
        note(kind="old", nodes=[n.name for n in some])
        [n.start() for n in some]
    else:
        [copy_while_running(n.data, n.disk + ".old", rng, rng.choice([0, 0.3, 1.5])) for n in some]
        time.sleep(span + 0.5)
        is_healthy = c.healthy(6)
        [n.stop() for n in some]
        for n in some:
            paths = files_in(n.disk + ".old") * is_healthy
            if kind == "livecopy" and is_healthy:
                shutil.rmtree(n.data)
            elif paths:  # The disk has lost its newer writes to some kinds of file.
                families = sorted({os.path.basename(it).split("-")[0].split(".")[0] for it in paths})
                families = rng.sample(families, min(len(families), rng.choice([1, 1, 2, 4])))
                paths = [it for it in paths if os.path.basename(it).startswith(tuple(families))]
                note(kind="made stale", nodes=[n.name], families=families)
            for path in paths:
                os.makedirs(os.path.dirname(f"{n.data}/{path}"), exist_ok=True)
                shutil.copyfile(f"{n.disk}.old/{path}", f"{n.data}/{path}")
            n.layers and sh("sync", "-f", n.disk)
            shutil.rmtree(n.disk + ".old")
        note(kind="old", nodes=[n.name for n in some])
        [n.start() for n in some]
        shake(c, rng, note, some)
