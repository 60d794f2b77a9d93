"""While the storage nodes are down, the cluster's sequencers are killed and started 1,030 times. No disk
is touched, and nothing is restored. The storage nodes must come back, and the acknowledged record must be
read. `--control` makes it 1,000 times.
"""

import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import metalog
from kit.case import BIN, CONTROL
from kit.local import Restartable

starts, folder, c = 1000 if CONTROL else 1030, tempfile.mkdtemp(prefix="core-"), None


def start_sequencers_and_kill_them():
    command = [BIN, "node", "--config", folder + "/cluster.toml", "--name"]
    nodes = [
        subprocess.Popen([*command, name], stderr=subprocess.PIPE, text=True) for name in c.nodes("sequencer")
    ]
    admitted = any("admitted as a voter" in line for line in nodes[0].stderr)
    for node in nodes:
        node.kill()
    for node in nodes:
        node.communicate()
    assert admitted, "the sequencers didn't start"


def main():
    global c
    try:
        c = Restartable(
            folder,
            "--engines",
            1,
            "--shards",
            2,
            "--set",
            "sequencer.file=256KiB",
            "--set",
            "storage.segment=4MiB",
        )
        engines, storage = [n["address"] for n in c.nodes("engine").values()], list(c.nodes("storage"))
        with metalog.Client(engines) as client:
            client.append("parcel/7", b"booked", id="book")
        time.sleep(2)
        c.kill(*c.nodes())
        for _ in range(starts):
            start_sequencers_and_kill_them()
        for name in c.nodes():
            c.start(name)
    except Exception as error:
        print(f"the setup failed: {error!r}")
        return 2
    try:
        with metalog.Client(engines, timeout=10) as client:
            ids = [record.id for record in client.records("parcel/7")]
    except metalog.MetalogError as error:
        ended = {name: c.children[name].poll() for name in storage}
        said = [
            line.strip()
            for line in Path(f"{folder}/logs/storage0.log").read_text().splitlines()
            if "halted" in line
        ]
        print(f"the read fails ({error.code}). Exit statuses: {ended}. {said[-1:]}")
        return 1
    print(f"the cluster serves, and the tag has {ids}")
    return int(ids != ["book"])


try:
    status = main()
finally:
    c and c.close()
    shutil.rmtree(folder, ignore_errors=True)
sys.exit(status)
