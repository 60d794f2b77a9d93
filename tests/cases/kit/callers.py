"""Callers in each language, and in the background."""

import os
import subprocess
import sys
import threading
import time
from pathlib import Path

import metalog

from kit.case import BIN, given, must_run


def summary(seen):
    """Of {client: (wrong, saw)}."""
    return any(w for w, _ in seen.values()), "; ".join(
        f"{k}{' (wrong)' if w else ''}: {s}" for k, (w, s) in seen.items()
    )


def _start(words, stdout=subprocess.PIPE, stdin=subprocess.PIPE):
    return subprocess.Popen(words, stdin=stdin, stdout=stdout, stderr=subprocess.STDOUT, text=True)


def python(endpoints, code):
    """A process that runs `code` with the client `c`. A MetalogError prints as "error CODE OUTCOME"."""
    body = "\n".join("    " + line for line in code.strip("\n").splitlines())
    return _start(
        [
            sys.executable,
            "-u",
            "-c",
            f"import metalog, sys, time\nc = metalog.Client({endpoints!r})\ntry:\n{body}\n"
            "except metalog.MetalogError as e:\n    print('error', e.code, e.outcome)",
        ]
    )


def typescript(endpoints, code):
    sdk = os.path.abspath("clients/typescript/dist/index.js")
    given(os.path.exists(sdk), "run `make typescript` first")
    return _start(
        [
            "node",
            "--input-type=module",
            "-e",
            f"import {{ Client }} from {sdk!r}; const c = new Client({{ endpoints: {endpoints!r} }});"
            "const line = () => new Promise(r => process.stdin.once('data', () => { "
            "process.stdin.pause(); r(); }));"
            f"try {{ {code} }} catch (e) "
            f"{{ if (!e.outcome) throw e; console.log('error', e.code, e.outcome); }}"
            "process.exit(0);",
        ]
    )


def cli(endpoints, *words, **streams):
    """The command line, which is the C++ client."""
    return _start(
        [BIN, *map(str, words), "--endpoint", endpoints], **{"stdin": subprocess.DEVNULL, **streams}
    )


def output(process, seconds=40):
    try:
        return process.communicate(timeout=seconds)[0].strip()
    except subprocess.TimeoutExpired:
        process.kill()
        return (process.communicate()[0] + " [still running]").strip()


def ids_of(client, tag, after=0):
    """The IDs of a tag's records, or the error's code."""
    try:
        return [r.id if isinstance(r.id, str) else r.id.decode() for r in client.records(tag, after=after)]
    except metalog.MetalogError as error:
        return code_of(error)


def code_of(error):
    return str(getattr(error.code, "value", error.code))


def send_all(client, requests):
    results = client.gather(requests)
    failed = [r for r in results if isinstance(r, Exception)]
    given(not failed, f"{len(failed)} calls failed: {failed[:1]}")
    return results


class Background(threading.Thread):
    def __init__(self, call):
        super().__init__(daemon=True)
        self.call, self.value = call, None
        self.start()

    def run(self):
        try:
            self.value = self.call()
        except Exception as error:
            self.value = error

    def result(self, timeout=30):
        self.join(timeout)
        return self.value


class Prober(threading.Thread):
    """Repeats a call, and keeps how long each took."""

    def __init__(self, call, gap=0.005):
        super().__init__(daemon=True)
        self.call, self.gap, self.times, self.failures, self.stopped = call, gap, [], 0, False
        self.start()

    def run(self):
        while not self.stopped:
            began = time.monotonic()
            try:
                self.call()
            except metalog.MetalogError:
                self.failures += 1
            self.times.append(time.monotonic() - began)
            time.sleep(self.gap)

    def stop(self):
        self.stopped = True
        self.join()
        self.times.sort()
        return self.times[len(self.times) // 2], self.times[-1]


class Bystander:
    """Repeats `call`, which returns whether it worked, in a thread. Keeps the failures and the longest
    wait.
    """

    def __init__(self, call):
        self.calls = self.failures = self.longest = 0
        self.stop, self.thread = (
            threading.Event(),
            threading.Thread(target=self.run, args=[call], daemon=True),
        )

    def run(self, call):
        while not self.stop.wait(0.02):
            began = time.monotonic()
            self.failures += not call()
            self.calls, self.longest = self.calls + 1, max(self.longest, time.monotonic() - began)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.stop.set()
        self.thread.join()

    def __str__(self):
        return (
            f"another tenant made {self.calls} calls, of which {self.failures} failed, and the "
            f"longest took {self.longest:.1f} s"
        )


def is_stopped(process):
    return open(f"/proc/{process.pid}/stat").read().rsplit(")", 1)[1].split()[0] == "T"


def compiled(folder, source):
    """A program that is built against the C++ client's libraries."""
    build, program = Path(BIN).parents[1], f"{folder}/program"
    libraries = [
        f"{build}/src/{part}/libmetalog_{Path(part).name}.a"
        for part in ("client", "common/wire", "common/base")
    ]
    flags = [
        "-std=c++20",
        "-O1",
        "-Iinclude",
        "-xc++",
        "-",
        "-xnone",
        *libraries,
        "-lssl",
        "-lcrypto",
        "-pthread",
    ]
    must_run("g++", *flags, "-o", program, input=source.encode(), timeout=300)
    return program
