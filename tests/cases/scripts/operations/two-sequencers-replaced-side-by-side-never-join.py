"""Two of five sequencers are dead. docs/operations.md says of `member replace`: "If several are dead, run
their commands side by side". Both must finish. The control runs one after the other.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from kit.case import BIN, CONTROL, run, verdict
from kit.network import Net

PAIRS = {"sequencer3": "sequencer5", "sequencer4": "sequencer6"}

with Net(sequencers=5, engines=1, shards=2) as c:
    c.fill("engine0", 10)
    for old, new in PAIRS.items():
        c.stop(old)
        c.names.append(new)
        c.prepare(new)
    c.write_file()
    for new in PAIRS.values():
        c.start(new)
    c.fill("engine0", 10)

    def replace(old):
        time.sleep(0.1 * list(PAIRS).index(old))  # Nobody starts two commands in the same millisecond.
        words = ("member", "replace", old, PAIRS[old], "--config", c.file)
        status, out = run(BIN, *words, "--endpoint", c.address("engine0"), timeout=25)
        return status, out.split("\n")[-1]

    with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
        results = list(pool.map(replace, PAIRS))
    members = [n["name"] for n in c.status()["nodes"] if n["role"] == "sequencer"]
    verdict(all(status == 0 for status, _ in results), f"the commands gave {results}; members: {members}")
