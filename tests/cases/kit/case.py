"""What every case needs: its verdict, waiting, and programs that it runs."""

import contextlib
import os
import random
import runpy
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BIN = os.path.abspath(os.environ.get("METALOG_BINARY", "build/bin/metalog"))
PYTHON_SDK = os.path.abspath("clients/python/src")
TS_SDK = os.path.abspath("clients/typescript/dist/index.js")
CONTROL = "--control" in sys.argv
SAFE = "--safe" in sys.argv  # The case of a limit takes the way that the manual advises.
MIB = 1 << 20
# The kit outwaits the product's own timeouts. This only keeps a broken case from hanging.
PATIENCE_S = 60

cleanups = []
_given_ports = set()


class SetupFailed(BaseException):
    """The case didn't get as far as its question. No `except Exception` may take that for an answer."""


class Skipped(BaseException):
    """This machine can't ask the case's question, which says nothing about the product."""


def given(holds, why):
    """A step of the scene that the product must take. The case fails without it."""
    if not holds:
        raise SetupFailed(why)


def needs(thing, name):
    """A tool, a right or cores. The case is skipped without them."""
    if not thing:
        raise Skipped(f"it needs {name}")
    return thing


def in_time(holds, why):
    """A race that the case itself must win to set its scene. It is skipped if it has lost."""
    if not holds:
        raise Skipped(f"the machine is too slow: {why}")


def old_binary(release):
    path = needs(os.environ.get("METALOG_OLD_BINARY"), f"a build of {release}, as METALOG_OLD_BINARY")
    return os.path.abspath(path)


def python_from(minor):
    found = filter(None, (shutil.which(f"python3.{it}") for it in range(19, minor - 1, -1)))
    return needs(next((it for it in found if run(it, "--version")[0] == 0), None), f"Python 3.{minor}")


def verdict(right, saw):
    print(("right: " if right else "WRONG: ") + " ".join(str(saw).split()))
    sys.exit(0 if right else 1)


def finish(findings):
    """The verdict on several findings, each (label, is it right, what was seen)."""
    for label, right, seen in findings:
        print(f"{label}: {'right' if right else 'WRONG'}: {seen}")
    wrong = [it for it in findings if not it[1]]
    shown = wrong or findings
    verdict(not wrong, f"in {', '.join(it[0] for it in shown)}: {shown[0][2]}")


def option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def until(test, seconds=15, gap=0.1):
    """The first true value, or the last false one."""
    end = time.monotonic() + seconds
    while not (value := test()) and time.monotonic() < end:
        time.sleep(gap)
    return value


class Stopwatch:
    """For a question that makes sense only if the case has been quick. It starts when it is made."""

    def __init__(self):
        self._seconds = 0
        self.resume()

    def pause(self):
        self._seconds += time.monotonic() - self._since

    def resume(self):
        self._since = time.monotonic()

    def given_under(self, seconds):
        taken = self._seconds + time.monotonic() - self._since
        in_time(taken < seconds, f"{taken:.1f} s have passed, of {seconds}")


def later(action):
    cleanups.append(action)


def scratch():
    """A new folder, which goes when the case ends."""
    return tempfile.mkdtemp()


def free_port():
    """Above those that `metalog up` and the kernel choose, so that it stays free."""
    while True:
        port = random.randrange(61000, 65536)
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        if port not in _given_ports:
            _given_ports.add(port)
            return port


def run(*words, timeout=60, **more):
    """Returns the exit status, or None after the timeout, and all output."""
    try:
        done = subprocess.run(
            list(map(str, words)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=timeout, **more
        )
        return done.returncode, done.stdout.decode().strip()
    except subprocess.TimeoutExpired as late:
        return None, (late.stdout or b"").decode().strip()


def must_run(*words, **more):
    status, out = run(*words, **more)
    given(status == 0, f"{' '.join(map(str, words[:3]))}: {status} {out[-300:]}")
    return out


def sh(line):
    return must_run("sh", "-c", line)


def spawn(*words, **more):
    process = subprocess.Popen(list(map(str, words)), **more)
    later(lambda: (process.kill(), process.wait()))
    return process


def cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def _thread_states(pid):
    states = set()
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                states.add(Path(f"/proc/{pid}/task/{thread}/stat").read_text().rpartition(") ")[2][:1])
    return states


def await_stop(*pids):
    """After SIGSTOP, a process serves on until the thread that takes the signal has got a core."""
    stopped = until(lambda: not any(_thread_states(pid) & {"R", "S"} for pid in pids), gap=0.001)
    given(stopped, f"{pids} didn't stop")


def send_signal(number, *processes):
    for process in processes:
        process.send_signal(number)
    if number == signal.SIGSTOP:
        await_stop(*(process.pid for process in processes))


def vary(case, *flags):
    """Runs another case's script with these flags."""
    sys.argv += flags
    [script] = Path(sys.argv[0]).parents[1].glob(f"*/{case}.py")
    runpy.run_path(str(script), run_name="__main__")
