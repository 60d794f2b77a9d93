"""After a backup, the leading sequencer is cut off from the other two while a job erases tags, and its host
then dies with the job. The new leader acknowledges `erase person/7 --wait`. The backup is later restored on
the same three hosts, two of which say that they had the whole list. docs/backups.md: "Erasures that came
after the backup stay in force". Right: person/7 stays erased. --control: the job sends nothing.
"""

import glob
import re
import shutil

from kit.case import BIN, CONTROL, given, in_time, must_run, until, verdict
from kit.network import Net
from metalog import request

with Net(shards=1, routed=True) as net:
    client = net.client("engine1", timeout=30)
    seq = client.append("person/7", "1 Park Row").seq
    client.gather(request.append(f"visitor/{n}", "seen") for n in range(200))
    backup = net.path("backup")
    must_run(BIN, "backup", backup, "--config", net.file)

    job, old = net.client("engine0"), net.leader()
    tail = job.tail()
    others = [name for name in net.of("sequencer") if name != old]
    net.cut([old], others)
    if not CONTROL:
        job.gather(request.erase(f"visitor/{n}", tail, timeout=0.1) for n in range(200))
    net.stop("engine0")
    net.stop(old)
    job.close()
    net.heal([old], others)
    given(until(lambda: net.cli("erase", "person/7", "--wait").returncode == 0, 60), "the erasure failed")
    given(not client.by_seq(seq).data, "the erasure had no effect")

    for name in set(net.names) - {old, "engine0"}:
        net.stop(name)
    join, found, whole = [], {}, 0
    for n in range(3):
        nodes = f"sequencer{n},storage{n}"
        said = must_run(BIN, "restore", backup, "--config", net.file, "--name", nodes, *join)
        join = join or ["--join", re.search(r"--join (\w+)", said)[1]]
        found[f"sequencer{n}"] = int(re.search(r"stay in force: (\d+)", said)[1])
        whole += f"sequencer{n}" in others and "1 here had the whole list" in said
    given(whole == 2, "the hosts don't make up a majority")
    in_time(CONTROL or found[old] > found[others[0]], f"the old leader had stepped down too soon: {found}")
    for folder in glob.glob(net.dir + "/*/replaced-*"):
        shutil.rmtree(folder)
    for name in net.names:
        net.start(name)
    given(until(lambda: net.cli("status", "--check").returncode == 0, 60), "it didn't start")
    data = net.client("engine1", timeout=30).by_seq(seq).data
    verdict(not data, f"person/7 has {data}. The hosts found so many erasures: {found}, and {old} had led")
