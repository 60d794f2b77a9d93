"""An engine is frozen from before a backup until after its restore. An HTTP erase, dated with `upto` as
docs/promises.md asks, waits in it, and its retry succeeds at another engine. After the restore a new record
of that tag is acknowledged. When the engine wakes it must halt, as docs/backups.md says, or at least leave
that record alone. `--mark` also sends the mark. `--copy` backs up by copying the folders.
 `--control` restarts that engine too.
"""

import json
import shutil
import signal
import sys
import time

from kit.case import CONTROL, given, option, scratch, verdict
from kit.nodes import must, nodes_from_up


def copy_folders(c, source, target):
    c.stop(*(name for name in c.nodes if name != "engine1"))
    for name in c.named("sequencer") + c.named("storage"):
        shutil.rmtree(f"{target}/{name}", ignore_errors=True)
        shutil.copytree(f"{source}/{name}", f"{target}/{name}")


def case(root):
    c = nodes_from_up(root + "/c", "--storage", 3, "--shards", 2, "--engines", 2)
    live, slow = c.engine("engine0"), c.engine("engine1", 1)
    c.put("other", "first", b"")
    given(slow.get("/v1/tail")[0] == 200, "engine1 doesn't serve")
    c.send(signal.SIGSTOP, "engine1")
    time.sleep(option("--gap", 12.0))  # Its peers hang up, so no later entry waits in its sockets.
    others = [name for name in c.nodes if CONTROL or name != "engine1"]
    if "--copy" in sys.argv:
        copy_folders(c, c.dir, root + "/backup")
        c.start(*(name for name in c.nodes if name != "engine1"))
    else:
        must("backup", root + "/backup", "--config", c.file)
    for n in range(30):
        c.put("person/7", f"old{n}", b"old address", live)
    live.conn.request("GET", "/v1/tail")
    reply = live.conn.getresponse()
    date = {
        "upto": json.loads(reply.read())["seq"],
        "mark": reply.getheader("Metalog-Mark") if "--mark" in sys.argv else None,
    }
    slow.conn.request(
        "POST", "/v1/erase?" + "&".join(f"{k}={v}" for k, v in {"tag": "person/7", **date}.items() if v)
    )
    given(live.call("POST", "/v1/erase", tag="person/7", **date)[0] == 200, "the retry failed")

    c.stop(*others)
    if "--copy" in sys.argv:
        copy_folders(c, root + "/backup", c.dir)
    else:
        must("restore", root + "/backup", "--config", c.file)
    c.start(*others)
    seq = c.put("person/7", "new", b"new address")
    for n in range(40):
        c.put("other", f"new{n}", b"")
    c.send(signal.SIGCONT, "engine1")
    time.sleep(4)
    try:
        reply = slow.conn.getresponse()
        answer = (reply.status, reply.read()[:110])
    except OSError as error:
        answer = repr(error)
    status, page = c.engine().get(tag="person/7")
    kept = status == 200 and [r["id"] for r in page["records"]] == ["new"]
    return kept, (
        f"record {seq} of the new history is {'kept' if kept else f'gone ({status} {page})'}; the old "
        f"erase (upto {date['upto']}) got {answer}; "
        f"engine1 {'halted' if c.halted() else 'runs'}"
    )


verdict(*case(scratch()))
