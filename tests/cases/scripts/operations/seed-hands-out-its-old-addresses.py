"""Every member gets a new address, one at a time, as docs/operations.md says. The engines aren't members,
keep their addresses and run on. Right: a backup through an engine succeeds, and a new engine that has it as
its seed serves. --control restarts the engines first.
"""

import signal

from kit.case import BIN, CONTROL, given, run, spawn, until, verdict
from kit.network import Net

with Net() as c:
    last = c.fill("engine0", 5)
    for name in c.of("sequencer") + c.of("storage"):
        c.stop(name, signal.SIGTERM)
        c.number[name] += 50
        c.write_file()
        c.start(name)
        done = c.cli("member", "add", name)
        given(done.returncode == 0, f"member add {name}: {done.stderr}")
        given(until(lambda: c.cli("status", "--check").returncode == 0, 20), "status --check fails")
    for name in c.of("engine") if CONTROL else []:
        c.stop(name, signal.SIGTERM)
        c.start(name)
        given(until(lambda name=name: c.healthy(name)), "the engine didn't start")
    last = c.fill("engine0", 5)
    seed = c.address("engine0")
    spawn(BIN, "node", "--seed", seed, "--listen", "127.0.0.1:7900")
    backup = run(BIN, "backup", c.path("backup"), "--endpoint", seed, "--timeout", 15)
    tail = run(BIN, "tail", "--endpoint", "127.0.0.1:7900")
    verdict(backup[0] == 0 and tail == (0, str(last)), f"backup: {backup}; the new engine's tail: {tail}")
