"""Slow isn't dead: blocked loops, slow links, slow lookups, and names with a silent address."""

import asyncio
import contextlib
import os
import socket
import subprocess
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import metalog
from conformance_cluster import ConformanceCluster
from local_cluster import METALOG
from test_conformance import COMMANDS, Driver

MEBIBYTE = "x" * 2**20
REAL_LOOKUP = socket.getaddrinfo
# A longer stall rightly fails a call. An engine waits only 10 s for a blocked loop's hello.
SILENCE_S, TIMEOUT_S, BLOCKED_S, MEBIBYTE_S = 3, 5, 6, 10
LIMITS = {"silence_limit": SILENCE_S, "timeout": TIMEOUT_S}


def open_descriptors():
    return len(os.listdir("/proc/self/fd"))


class SlowLink:
    """A proxy that is slow each way. It takes bytes in at once, as a tunnel does."""

    def __init__(self, port):
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.endpoint = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, args=(port,), daemon=True).start()

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self, port):
        with contextlib.suppress(OSError):
            while True:
                near = self._listener.accept()[0]
                threading.Thread(target=self._join, args=(near, port), daemon=True).start()

    def _join(self, near, port):
        with near, socket.create_connection(("127.0.0.1", port)) as far, ThreadPoolExecutor() as threads:
            threads.submit(self._copy, near, far)
            threads.submit(self._copy, far, near)

    @staticmethod
    def _copy(source, sink):
        with ThreadPoolExecutor(1) as wire:
            while data := source.recv(4096):
                wire.submit(
                    lambda data=data: (time.sleep(len(data) * MEBIBYTE_S / 2**20), sink.sendall(data))
                )
        sink.shutdown(socket.SHUT_WR)


class Slowness(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = ConformanceCluster()
        cls.addClassCleanup(cls.cluster.close)
        cls.endpoint = cls.cluster.names["engine0"]
        cls.port = int(cls.endpoint.split(":")[1])

    def through_slow_link(self, call, client, *words):
        """Each SDK's result of the call, and the output of the command, all at once."""
        link = self.enterContext(contextlib.closing(SlowLink(self.port)))
        drivers = [self.enterContext(contextlib.closing(Driver(kind))) for kind in COMMANDS]
        numbers = [
            driver.start({**call, "client": {"endpoints": [link.endpoint], **client}}) for driver in drivers
        ]
        command = [METALOG, *words, "--endpoint", link.endpoint]
        output = subprocess.run(command, input=MEBIBYTE, check=True, stdout=subprocess.PIPE, text=True).stdout
        return [driver.result(number) for driver, number in zip(drivers, numbers, strict=True)], output

    def test_a_long_append_is_sent_once(self):
        call = {"do": "append", "tag": "up", "data": MEBIBYTE}
        results, _ = self.through_slow_link(
            call, LIMITS | {"retry": False, "timeout": 300}, "append", "up", "--timeout=50"
        )
        self.assertEqual([result.get("duplicate", result) for result in results], [False] * 3)

    def test_a_long_read_outlasts_the_timeout_while_its_page_arrives(self):
        with metalog.Client(self.endpoint) as client:
            client.append("down", MEBIBYTE)
        call = {"do": "records", "tag": "down"}
        results, output = self.through_slow_link(call, LIMITS, "read", "down", f"--timeout={TIMEOUT_S}")
        self.assertEqual([str(result).count(MEBIBYTE) for result in [*results, output]], [1] * 4)

    def test_a_single_read_keeps_its_timeout(self):
        with metalog.Client(self.endpoint) as client:
            client.append("single", MEBIBYTE)
        results, _ = self.through_slow_link({"do": "read", "tag": "single"}, {"timeout": 1}, "tail")
        self.assertEqual([result.get("error") for result in results], ["unavailable"] * 3)

    def test_a_blocked_loop_fails_no_call(self):
        async def block(client):
            calls = asyncio.gather(client.append("blocked", ""), client.read("quiet", wait=1))
            await asyncio.sleep(0)
            time.sleep(BLOCKED_S)
            async with client:
                return await calls

        appended, page = asyncio.run(block(metalog.AsyncClient(self.endpoint, **LIMITS, retry=False)))
        self.assertEqual((appended.duplicate, page.records), (False, []))

    def test_a_call_times_out_on_a_loop_that_is_always_busy(self):
        async def stay_busy(client):
            call = asyncio.create_task(client.tail())
            while not call.done():
                time.sleep(0.05)
                await asyncio.sleep(0)
            await client.close()
            return call.exception()

        error = asyncio.run(stay_busy(metalog.AsyncClient(self.silent_endpoint(), timeout=0.5)))
        self.assertIn("timed out", error.message)

    def test_4000_parallel_calls_succeed(self):
        for kind in COMMANDS:
            with self.subTest(kind), contextlib.closing(Driver(kind)) as driver:
                client = {"endpoints": [self.endpoint, self.cluster.names["engine1"]]}
                call = driver.start({"do": "append_many", "tag": "wide", "count": 4000, "client": client})
                self.assertEqual(driver.result(call), {"distinct": 4000})

    def silent_endpoint(self):
        """While its backlog is full, a listener drops whatever dials it."""
        address = ("127.0.0.2", self.port)
        self.enterContext(socket.create_server(address, backlog=0))
        self.enterContext(socket.create_connection(address))
        return f"127.0.0.2:{self.port}"

    def test_names(self):
        self.silent_endpoint()
        stuck = threading.Event()
        self.addCleanup(stuck.set)

        def look_up(host, port, **options):
            if host == "stuck.test":
                stuck.wait()
            time.sleep(2.5 if host == "slow.test" else 0)
            hosts = ["127.0.0.2"] * 5 if host == "silent.test" else []
            return [REAL_LOOKUP(address, port, **options)[0] for address in [*hosts, "127.0.0.1"]]

        def blocking(endpoints, **options):
            with metalog.Client(endpoints, **options) as client:
                return client.tail()

        async def on_a_loop(endpoints, **options):
            async with metalog.AsyncClient(endpoints, **options) as client:
                return await client.tail()

        self.enterContext(mock.patch("socket.getaddrinfo", look_up))
        for tail in (blocking, lambda *words, **options: asyncio.run(on_a_loop(*words, **options))):
            before = open_descriptors()
            tail(f"silent.test:{self.port}", retry=False, silence_limit=SILENCE_S, timeout=60)
            self.assertLessEqual(open_descriptors(), before)
            tail(f"slow.test:{self.port}")
            tail([f"stuck.test:{self.port}", self.endpoint])
            with self.assertRaisesRegex(metalog.MetalogError, "being looked up"):
                tail(f"stuck.test:{self.port}", timeout=3, silence_limit=0.1)

    def test_node(self):
        self.silent_endpoint()
        subprocess.run(["node", Path(__file__).with_name("node_slowness.js"), str(self.port)], check=True)
