"""A cluster, and the releases of drivers/releases.py and .js. Python serves the odd ones."""

import contextlib
import os
import socket
import subprocess
import sys
from pathlib import Path

import metalog
from local_cluster import LocalCluster
from metalog import workflow
from watching import PATIENCE_S, eventually

SDK = Path(metalog.__file__).resolve().parents[1]
PROGRAMS = (["node", "releases.js"], [sys.executable, "releases.py"])


class Shop(contextlib.ExitStack):
    def __init__(self, *up_flags):
        super().__init__()
        self.cluster = LocalCluster("--shards", "4", *up_flags)
        self.callback(self.cluster.close)
        self.endpoint = ",".join(it["address"] for it in self.cluster.nodes("engine"))
        self.client = self.enter_context(metalog.Client(self.endpoint, timeout=PATIENCE_S))
        self._listeners = [self.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in PROGRAMS]
        self._processes = {}
        for language in range(len(PROGRAMS)):
            self._serve(language)
            self.callback(self._kill, language)

    def url(self, release):
        return f"http://127.0.0.1:{self._listeners[release % 2].getsockname()[1]}/{release}"

    def deploy(self, prefix, release, **options):
        workflow.register(self.client, prefix, self.url(release), version=str(release), **options)

    def crash_function(self, release):
        self._kill(release % 2)
        self._serve(release % 2)

    def books(self, id):
        return [record.data.decode() for record in self.client.records(f"bank/{id}")]

    def reaches(self, id, state):
        eventually(f"{id} is {state}", lambda: workflow.show(self.client, id).state == state)
        return workflow.show(self.client, id)

    def finish(self, id):
        workflow.signal(self.client, id, "go")
        return workflow.result(self.client, id, timeout=PATIENCE_S)

    def _serve(self, language):
        self._processes[language] = subprocess.Popen(
            PROGRAMS[language],
            stdin=self._listeners[language],
            cwd=Path(__file__).with_name("drivers"),
            env=os.environ | {"METALOG_ENDPOINT": self.endpoint, "PYTHONPATH": str(SDK)},
        )

    def _kill(self, language):
        self._processes[language].kill()
        self._processes[language].wait()
