"""Three of four storage nodes are lost, and the backup is restored onto three new hosts. The fourth keeps
its address in the new cluster.toml, but is forgotten: its old storage node runs on, and so do the old
sequencers. The restored cluster acknowledges records, and by itself rebuilds the replicas of the node that
never joined. Then all old nodes are stopped. Nodes may halt, but no restored node may have the old
history's data, and whichever one node is down, every read must give the acknowledged records. The old
cluster was restarted twice after the backup, which gives its shards the epochs that the restored ones get.
`--control` stops the old storage node before the restore. `--all-old` leaves all the old nodes running.
"""

import os
import re
import signal
import sys
import time
from pathlib import Path

import metalog
from kit.case import CONTROL, SetupFailed, given, option, scratch, until, verdict
from kit.nodes import Nodes, must

TAGS = [f"account/{n}" for n in range(16)]


def hosts(folder, numbers, like=None):
    os.makedirs(folder)
    must(
        "config",
        "-",
        "--insecure",
        "--data-dir",
        folder,
        "--shards",
        4,
        "--set",
        "sequencer.rebuild_after=15s",
        cwd=folder,
        input="".join(f"127.0.0.{n}\n" for n in numbers),
    )
    text = Path(folder + "/cluster.toml").read_text()
    if like:
        text = re.sub(r"(?m)^id = .*", re.search(r"(?m)^id = .*", Path(like.file).read_text())[0], text)
        Path(folder + "/cluster.toml").write_text(text)
    return Nodes(folder + "/cluster.toml", "--insecure")


def epochs(c):
    return [s["epoch"] for s in c.status()["shards"]]


def serving(c):
    return until(
        lambda: '"serving":true' in c.cli("status", "--json", "--timeout", 2)[1].replace(" ", ""), 30
    )


def case(root):
    old = hosts(root + "/old", [1, 2, 3, 4])
    old.start()
    given(old.healthy(), "the old cluster doesn't serve")
    with metalog.Client([old.nodes["engine0"]["address"]], timeout=30) as client:
        for tag in TAGS:
            for part in range(6):  # A copy of over 10,000 entries is taken from a follower.
                client.append_batch(tag, [metalog.Entry(b"", id=f"{part}-{n}") for n in range(1000)])
    cut = old.status()["tail"]
    must("backup", root + "/backup", "--insecure", "--config", old.file)
    print("at the backup", epochs(old))
    for _ in range(option("--restarts", 2)):
        old.stop()
        old.start()
        given(old.healthy(), "the old cluster didn't come back")
    print("old history", epochs(old), [s["replicas"] for s in old.status()["shards"]])
    for n in range(5):
        for tag in TAGS:
            old.put(tag, f"lost{n}", b"OLD-HISTORY")
    time.sleep(0.5)
    alive = (
        list(old.nodes)
        if "--all-old" in sys.argv
        else old.named("sequencer") + ([] if CONTROL else ["storage3"])
    )
    for name in old.nodes:
        name in alive or old.stop(name)

    new = hosts(root + "/new", [5, 6, 7, 4], like=old)
    restored = [name for name, n in new.nodes.items() if not n["address"].startswith("127.0.0.4:")]
    must(
        "restore",
        root + "/backup",
        "--config",
        new.file,
        "--name",
        ",".join(n for n in restored if "engine" not in n),
    )
    new.start(*restored)
    wanted = [f"new{n}" for n in range(5)]
    try:
        given(serving(new), "the restored cluster doesn't serve")
        print("new history", epochs(new), [(s["primary"], s["replicas"]) for s in new.status()["shards"]])
        for name in wanted:
            for tag in TAGS:
                new.put(tag, name, b"NEW-HISTORY", timeout=3)
    except SetupFailed:
        if CONTROL or not new.halted():
            raise
        return True, f"the restored nodes halt: {new.halted()}"
    rebuilt = until(
        lambda: all(sum(r["healthy"] for r in s["replica_status"]) >= 3 for s in new.status()["shards"]),
        35,
        0.5,
    )
    print("old node:", old.halted() or "not halted", new.cli("status")[1], sep="\n")
    old.stop()
    mixed = new.nodes_with(b"OLD-HISTORY")

    wrong, stores = {}, [name for name in restored if "storage" in name]
    for down in [None, *stores, *stores] if rebuilt else [None]:
        down and new.stop(down, how=signal.SIGTERM)
        for tag in TAGS:
            if (found := until(lambda tag=tag: new.ids(tag, after=cut))) != wanted:
                wrong.setdefault(tag, (down, found))
        down and new.start(down)
        if wrong:
            break
        until(
            lambda: all(sum(r["healthy"] for r in s["replica_status"]) >= 3 for s in new.status()["shards"]),
            10,
        )
    ended = {name: p.poll() for name, p in new.processes.items() if p.poll() is not None}
    given(rebuilt or wrong or mixed, "the replicas weren't rebuilt")
    return not wrong and not mixed, (
        f"{len(wrong)} of {len(TAGS)} tags read wrongly {list(wrong.items())[:1]}; restored nodes with "
        f"the old history's data: {mixed}; "
        f"rebuilt: {bool(rebuilt)}; ended: {ended}"
    )


verdict(*case(scratch()))
