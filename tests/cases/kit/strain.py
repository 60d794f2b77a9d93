"""A cluster of nine nodes under `metalog bench`, with the servers and the load on separate cores."""

import json
import os
import subprocess
import tempfile

from kit.case import BIN, given, later, needs, sh, spawn
from kit.secured import SecuredCluster

CORES = sorted(os.sched_getaffinity(0))[:9]
TWO_THIRDS = len(CORES) * 2 // 3


class Strained(SecuredCluster):
    """Its data is in memory, which keeps other programs' disk load out of the figures."""

    def __init__(self, settings, server_cores=TWO_THIRDS):
        needs(len(CORES) >= 6, "six cores")
        sh(f"mount -t tmpfs -o size=11g none {tempfile.gettempdir()}")
        super().__init__(3, 3, 3, shards=18, settings={"storage.segment": "64MiB", **settings})
        self.server_cores, self.load_cores = CORES[:server_cores], CORES[server_cores:]
        self.on_server_cores(self.__enter__)
        later(self.__exit__)

    def on_server_cores(self, start):
        os.sched_setaffinity(0, self.server_cores)
        start()
        os.sched_setaffinity(0, self.load_cores)

    def start_bench(self, flags, token=None, engines=None, scheme=""):
        """Returns a function that waits for the report."""
        endpoints = ",".join(scheme + engine.endpoint for engine in engines or self.engines)
        words = [*flags.split(), "--json", "--endpoint", endpoints, "--token", token or self.root]
        process = spawn(BIN, "bench", *words, stdout=subprocess.PIPE)

        def report():
            result = json.loads(process.communicate()[0])
            given(result["wrong_answers"] == 0, result["wrong_examples"])
            return result

        return report

    def bench(self, *words, **more):
        return self.start_bench(*words, **more)()

    def peak(self, flags, warmup=2, seconds=4):
        closed_loop = f"--functions 6000 --threads 3 --warmup {warmup} --seconds {seconds}"
        return self.bench(f"{closed_loop} {flags}")["steps_per_s"]


def rates(report):
    """The steps that ended in each second."""
    ticks = report["timeline"]["steps_per_s"]
    return [sum(ticks[at : at + 10]) // 10 for at in range(0, len(ticks), 10)]


def series(report, kind, figure):
    """By the second in which the calls began."""
    return [round(window[kind][figure] or 0) for window in report["windows"]]
