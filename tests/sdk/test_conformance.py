"""Runs the cases of cases/*.json through each SDK, against real clusters. README.md describes them."""

import contextlib
import functools
import json
import os
import queue
import re
import signal
import subprocess
import sys
import threading
import time
import unittest
from pathlib import Path

import metalog
from conformance_cluster import ConformanceCluster, signal_and_wait
from step_keys import step_key
from trap import Trap
from watching import PATIENCE_S, eventually

HERE = Path(__file__).parent
COMMANDS = {
    "blocking": [sys.executable, HERE / "drivers/driver.py", "blocking"],
    "asyncio": [sys.executable, HERE / "drivers/driver.py", "asyncio"],
    "node": ["node", HERE / "drivers/driver.js"],
}
# Patient, so that a slow machine causes no retry that a case didn't ask for.
DEFAULT_OPTIONS = {"endpoints": ["$engine0", "$engine1"], "silence_limit": 30, "timeout": 60}
OTHER = {"blocking": "node", "asyncio": "node", "node": "blocking"}
SIGNALS = {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP, "thaw": signal.SIGCONT}


class Driver:
    def __init__(self, kind, variables=()):
        environment = {key: value for key, value in os.environ.items() if not key.startswith("METALOG_")}
        environment.update(variables)
        self.process = subprocess.Popen(
            COMMANDS[kind], stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8", env=environment
        )
        self._calls = 0
        self._results = {}
        # A driver whose output nobody reads would stop reading its calls.
        self._lines = queue.SimpleQueue()
        self._reader = threading.Thread(target=self._read)
        self._reader.start()

    def _read(self):
        for line in self.process.stdout:
            self._lines.put(line)
        self._lines.put("")

    def start(self, call):
        self._calls += 1
        try:
            print(json.dumps([self._calls, call]), file=self.process.stdin, flush=True)
        except BrokenPipeError as error:
            raise AssertionError(f"the driver has ended, with status {self.process.wait()}") from error
        return self._calls

    def result(self, number):
        while number not in self._results:
            answered, result = json.loads(self._lines.get())
            self._results[answered] = result
        return self._results[number]

    def close(self):
        self.process.kill()
        self._reader.join()
        self.process.communicate()


def expand(value, names):
    match value:
        case str() if value.startswith("$"):
            return names[value[1:]]
        case {"$repeat": [part, times]}:
            return expand(part, names) * times
        case {"$key": [workflow, step]}:
            return names["step_key"](workflow, step)
        case {"$claim": [workflow, step, number]}:
            return f"call/{names['step_key'](workflow, step)[:16]}/{number}"
        case dict():
            return {key: expand(item, names) for key, item in value.items()}
        case list():
            return [expand(item, names) for item in value]
    return value


def matches(actual, expected):
    match expected, actual:
        case {"$has": text}, str():
            return text in actual
        case dict(), dict():
            return all(key in actual and matches(actual[key], item) for key, item in expected.items())
        case list(), list():
            return len(actual) == len(expected) and all(map(matches, actual, expected))
    return type(actual) is type(expected) and actual == expected


class Conformance(unittest.TestCase):
    def run_case(self, kind, case):
        self.kind = kind
        self.cluster = ConformanceCluster(case.get("secure", False))
        self.addCleanup(self.cluster.close)
        if "$trap" in json.dumps(case):
            pid = self.cluster.pid("engine0")
            self.trap = self.enterContext(contextlib.closing(Trap(self.cluster.names["engine0"], pid)))
            self.addCleanup(thaw, pid)
            self.cluster.names["trap"] = self.trap.endpoint
        if "$key" in json.dumps(case):
            client = self.enterContext(metalog.Client(self.cluster.names["engine1"], timeout=PATIENCE_S))
            self.cluster.names["step_key"] = functools.partial(step_key, client)
        self.drivers, self.started = {}, {}
        options = DEFAULT_OPTIONS | case.get("client", {})
        for index, written in enumerate(case["steps"]):
            step = expand({**written, "client": options | written.get("client", {})}, self.cluster.names)
            if "eventually" in step:
                self.repeat(step, step.pop("eventually"))
                continue
            expected = step.pop("expect", ...)
            actual = self.perform(step)
            failed = isinstance(actual, dict) and "error" in actual
            good = matches(actual, expected) if expected is not ... else not failed
            self.assertTrue(good, f"step {index}: {written}\ngave {actual!r:.2000}")

    def repeat(self, step, expected):
        eventually(f"{step} gives {expected}", lambda: matches(self.perform(dict(step)), expected))

    def driver(self, kind):
        if kind not in self.drivers:
            self.drivers[kind] = Driver(kind)
            self.addCleanup(self.drivers[kind].close)
        return self.drivers[kind]

    def perform(self, step):
        match step["do"]:
            case "kill" | "freeze" | "thaw":
                self.send_signal(step["node"], SIGNALS[step["do"]])
            case "restart":
                self.cluster.run("up")
            case "await_abandoned":
                self.assertTrue(self.trap.abandoned.wait(PATIENCE_S))
            case "await_frozen":
                self.assertTrue(self.trap.frozen.wait(PATIENCE_S))
            case "pause":
                time.sleep(step["seconds"])
            case "join":
                result = self.started[step["of"]]()
                if "same_as" in step:
                    self.assertEqual(result["value"], self.started[step["same_as"]]()["value"])
                return result
            case _:
                driver = self.driver(OTHER[self.kind] if step.pop("by", None) else self.kind)
                name = step.pop("as", None)
                number = driver.start(step)
                self.started[name] = lambda: driver.result(number)
                return None if name else driver.result(number)

    def send_signal(self, node, number):
        pid = self.driver(self.kind).process.pid if node == "driver" else self.cluster.pid(node)
        signal_and_wait(pid, number)
        if number == signal.SIGSTOP:
            self.addCleanup(thaw, pid)


def thaw(pid):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGCONT)


def add_tests():
    for file in sorted(HERE.glob("cases/*.json")):
        for case in json.loads(file.read_text(encoding="utf-8")):
            for kind in COMMANDS:
                name = re.sub(r"\W+", "_", f"test_{kind}_{file.stem}_{case['name']}")
                setattr(Conformance, name, lambda self, kind=kind, case=case: self.run_case(kind, case))


add_tests()
