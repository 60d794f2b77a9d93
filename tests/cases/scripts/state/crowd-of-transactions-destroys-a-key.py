"""24,000 callers run a transaction on one key at once. They may be slow, time out or be refused. Right:
afterwards the key can be read, has every confirmed change, and can be changed. --control: there are 200
callers.
"""

import json
import os
import subprocess
from pathlib import Path

import metalog
from kit.case import CONTROL, TS_SDK, scratch, spawn, until, verdict
from kit.local import client_of, small_cluster

CALLERS = """
import { Client, State } from %s;
const states = Array.from({ length: 60 }, () => new State(new Client(), "stock/", undefined, { initial: 0 }));
const take = (_, n) =>
  states[n %% 60].transact(["leeds"], ([left]) => [[left - 1], "done"],
      { timeoutMs: 80_000 }).then(console.log);
await Promise.allSettled(Array.from({ length: %d }, take));
"""
STOCK, COUNT = 1_000_000, 200 if CONTROL else 24_000


def outcome(call):
    try:
        return call()
    except metalog.MetalogError as error:
        return str(error)


with small_cluster(engines=1) as c:
    stock = metalog.State(client_of(c), "stock/", lambda left, more: (left + more, left), initial=0)
    stock.apply("leeds", STOCK)
    script = Path(scratch(), "callers.mjs")
    script.write_text(CALLERS % (json.dumps(TS_SDK), COUNT // 2))
    env = os.environ | {"METALOG_ENDPOINT": c.nodes("engine")[0]["address"]}
    callers = [spawn("node", script, env=env, stdout=subprocess.PIPE) for _ in range(2)]

    def is_over():
        have_ended = all(it.poll() is not None for it in callers)
        return have_ended or str(outcome(lambda: stock.get("leeds"))).startswith("invalid")

    until(is_over, 85, gap=1)
    confirmed = sum(it.kill() or len(it.communicate()[0].split()) for it in callers)
    c.run("down")
    c.run("up")
    stock = stock.through(client_of(c))
    read, changed = outcome(lambda: stock.get("leeds")), outcome(lambda: stock.apply("leeds", 1))
    erased = outcome(lambda: stock.erase("leeds") or "no error")
    verdict(
        isinstance(read, int) and STOCK - COUNT <= read <= STOCK - confirmed and changed == read,
        f"after {confirmed} transactions and a restart, get gave {read!r}, apply {changed!r}, and "
        f"erase {erased!r}",
    )
