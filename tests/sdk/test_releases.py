"""Ships ten releases under load, with canaries and killed functions and engines, and checks a bank's books.

Run as a program, it is longer, and also fails if a workflow has had no step 10 s after its signal:

    PYTHONPATH=../support:../../clients/python/src python3 test_releases.py --seconds 6 --rate 100
"""

import argparse
import contextlib
import http.client
import http.server
import os
import random
import signal
import threading
import time
import unittest
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from metalog import workflow
from shop import Shop
from watching import PATIENCE_S, eventually

RELEASES = range(2, 12)
ROLLED_BACK, REVERTED = 5, 8
STRANDED_MS = 10_000
AFTERMATH_MS = 1000  # Of a crash.


class Load:
    """Starts workflows at a steady rate, and signals each about two releases later."""

    def __init__(self, shop, prefix, rate, wait):
        self.ids = []
        self._client, self._prefix, self._rate, self._wait = shop.client, prefix, rate, wait
        self._stops = threading.Event()

    def run(self):
        waiting, began = deque(), time.monotonic()
        with ThreadPoolExecutor(16) as threads:
            calls = []
            while not self._stops.wait(began + len(self.ids) / self._rate - time.monotonic()):
                self.ids.append(id := f"{self._prefix}{len(self.ids)}")
                calls.append(threads.submit(workflow.start, self._client, id))
                waiting.append((time.monotonic() + self._wait, id))
                while waiting[0][0] < time.monotonic():
                    calls.append(threads.submit(workflow.signal, self._client, waiting.popleft()[1], "go"))
            for due, id in waiting:
                time.sleep(max(due - time.monotonic(), 0))
                calls.append(threads.submit(workflow.signal, self._client, id, "go"))
            for call in calls:
                call.result()

    @contextlib.contextmanager
    def running(self):
        with ThreadPoolExecutor(1) as thread:
            done = thread.submit(self.run)
            try:
                yield
            finally:
                self._stops.set()
                done.result()


class Balancer(http.server.ThreadingHTTPServer):
    """One URL, behind which each call goes to one of `urls`."""

    request_queue_size = 512

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            url = urlsplit(random.choice(self.server.urls))
            body = self.rfile.read(int(self.headers["Content-Length"]))
            with contextlib.closing(http.client.HTTPConnection(url.netloc)) as function:
                function.request("POST", url.path, body, dict(self.headers))
                answer = function.getresponse()
                content = answer.read()
            self.send_response(answer.status)
            self.end_headers()
            self.wfile.write(content)

        def log_message(self, *_):
            pass

    def __init__(self, url):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.urls = [url]

    def handle_error(self, *_):
        """A function or an engine was killed, and the other side sees a broken connection."""


class Releases(unittest.TestCase):
    seconds, rate, is_timed = 0.5, 40, False

    def setUp(self):
        self.shop = self.enterContext(Shop())
        self.client = self.shop.client

    def ship(self, prefix, begin_canary, end_canary):
        """Gives the workflows' IDs, once all have ended."""
        load = Load(self.shop, prefix, self.rate, 2 * self.seconds)
        crashes = []
        with load.running():
            time.sleep((6 if self.is_timed else 3) * self.seconds)
            calm_until = time.time() * 1000
            for release in RELEASES:
                begin_canary(release)
                time.sleep(self.seconds / 2)
                if release % 3 == 0:
                    crashes.append((time.time() * 1000, "a function's crash"))
                    self.shop.crash_function(release)
                if release % 5 == 0:
                    crashes.append((time.time() * 1000, "an engine's crash"))
                    os.kill(self.shop.cluster.nodes("engine")[release % 2]["pid"], signal.SIGKILL)
                    eventually("it is back", self.restart_engine)
                end_canary(release)
                time.sleep(self.seconds / 2)
        for id in load.ids:
            workflow.result(self.client, id, timeout=PATIENCE_S)
        if self.is_timed:
            self.check_wakes(load.ids, calm_until, crashes)
        return load.ids

    def restart_engine(self):
        self.shop.cluster.run("up")
        return all(it.get("pid") for it in self.shop.cluster.nodes("engine"))

    def check_wakes(self, ids, calm_until, crashes):
        wakes = []
        for id in ids:
            records = list(self.client.records(id))
            sent = next(it for it in records if it.id.startswith("signal/"))
            step = next(it for it in records if it.id.startswith("step/") and it.seq > sent.seq)
            causes = [what for at, what in crashes if at <= step.time and sent.time < at + AFTERMATH_MS]
            phases = ["calm"] if sent.time < calm_until else ["all releases", *(causes or ["no crash"])]
            wakes += [(step.time - sent.time, phase) for phase in phases]
        for name in sorted({phase for _, phase in wakes}):
            times = sorted(ms for ms, phase in wakes if phase == name)
            p50, p90, p99 = (times[len(times) * it // 100] for it in (50, 90, 99))
            print(f"{name}: {len(times)} wakes, p50 {p50}, p90 {p90}, p99 {p99}, most {times[-1]} ms")
        self.assertLess(max(wakes)[0], STRANDED_MS)

    def test_with_versions(self):
        prefix = "shop/renamed/"
        self.shop.deploy(prefix, 1)

        def end_canary(release):
            workflow.set_share(self.client, prefix, str(release), 0 if release == ROLLED_BACK else 100)
            if release == REVERTED:
                time.sleep(self.seconds / 4)
                workflow.register(self.client, prefix, self.shop.url(release - 1), version="revert")

        ids = self.ship(prefix, lambda release: self.shop.deploy(prefix, release, share=30), end_canary)
        for id in ids:
            version = workflow.show(self.client, id).version
            release = REVERTED - 1 if version == "revert" else version
            self.assertEqual(self.shop.books(id), [f"charge {release}", f"ship {release}"], id)
        self.assertEqual({it.workflows for it in workflow.functions(self.client)}, {0})

    def test_with_one_url(self):
        balancer = self.enterContext(Balancer(self.shop.url(1)))
        threading.Thread(target=balancer.serve_forever).start()
        self.addCleanup(balancer.shutdown)
        workflow.register(self.client, prefix := "shop/patched/", f"http://127.0.0.1:{balancer.server_port}/")

        def begin_canary(release):
            balancer.urls = [self.shop.url(release - 1)] * 9 + [self.shop.url(release)]

        def end_canary(release):
            balancer.urls = [self.shop.url(release)]

        for id in self.ship(prefix, begin_canary, end_canary):
            first, *fees, last = self.shop.books(id)
            self.assertEqual(
                (first, fees, last), ("charge", [f"fee {it}" for it in RELEASES[: len(fees)]], "ship"), id
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--seconds", type=float, default=6, help="for each release")
    parser.add_argument("--rate", type=float, default=100, help="workflows a second")
    options, rest = parser.parse_known_args()
    Releases.seconds, Releases.rate, Releases.is_timed = options.seconds, options.rate, True
    unittest.main(argv=[parser.prog, *rest])
