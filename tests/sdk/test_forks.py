"""A forked child gets its own answers, however it was forked, and the parent goes on."""

import asyncio
import ctypes
import os
import signal
import socket
import threading
import traceback
import unittest
from unittest import mock

import metalog
from conformance_cluster import ConformanceCluster

# A fork by C code, as in uWSGI, runs none of Python's hooks.
FORKS = {"os.fork": os.fork, "by C code": ctypes.PyDLL(None).fork}


class Forks(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = ConformanceCluster()
        cls.addClassCleanup(cls.cluster.close)

    def start_child(self, fork, work):
        if child := fork():
            return child
        try:
            signal.alarm(120)
            work()
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)

    def check_own_answers(self, call):
        mine = str(os.getpid())
        for _ in range(100):
            appended = call("append", "a", mine)
            self.assertFalse(appended.duplicate)
            self.assertEqual(call("by_seq", appended.seq).data, mine.encode())

    def check_family(self, fork, call):
        call("tail")
        children = [self.start_child(fork, lambda: self.check_own_answers(call)) for _ in range(3)]
        self.check_own_answers(call)
        self.assertEqual([os.waitpid(child, 0)[1] for child in children], [0] * 3)

    def options(self):
        return {"endpoints": self.cluster.names["named0"], "retry": False, "silence_limit": 8, "timeout": 60}

    def loop_and_client(self):
        loop = asyncio.new_event_loop()
        client = metalog.AsyncClient(**self.options())
        self.addCleanup(loop.close)
        self.addCleanup(lambda: loop.run_until_complete(client.close()))
        return loop, client

    def test_a_fork_waits_until_the_thread_of_a_lookup_is_gone(self):
        """The resolver cleans up under its lock after Python has finished with the thread."""
        libc, key, threads, look_up = ctypes.CDLL(None), ctypes.c_uint(), [], socket.getaddrinfo
        self.assertEqual(libc.pthread_key_create(ctypes.byref(key), libc.sleep), 0)

        def with_a_slow_exit(*arguments, **options):
            libc.pthread_setspecific(key, ctypes.c_void_p(1))
            threads.append(threading.get_native_id())
            return look_up(*arguments, **options)

        self.enterContext(mock.patch("socket.getaddrinfo", with_a_slow_exit))
        self.enterContext(mock.patch("metalog._fork_delay._LONGEST_EXIT_SECONDS", 600))
        with metalog.Client(**self.options() | {"retry": True}) as client:
            client.tail()
            child = self.start_child(os.fork, lambda: None)
            self.assertEqual({os.path.exists(f"/proc/self/task/{it}") for it in threads}, {False})
            os.waitpid(child, 0)

    def test_a_blocking_client(self):
        for how, fork in FORKS.items():
            with self.subTest(how), metalog.Client(**self.options()) as client:
                self.check_family(fork, lambda name, *arguments: getattr(client, name)(*arguments))

    def test_an_inherited_loop(self):
        loop, client = self.loop_and_client()
        for how, fork in FORKS.items():
            with self.subTest(how):
                self.check_family(
                    fork, lambda name, *arguments: loop.run_until_complete(getattr(client, name)(*arguments))
                )

    def test_a_pending_call_stays_with_the_parent(self):
        loop, client = self.loop_and_client()

        def check(fork, tag):
            waiting = loop.create_task(client.read(tag, wait=600))
            loop.run_until_complete(client.tail())

            def in_child():
                with metalog.Client(**self.options()) as other:
                    other.append(tag, "news")
                with self.assertRaisesRegex(metalog.MetalogError, "before a fork"):
                    loop.run_until_complete(waiting)

            self.assertEqual(os.waitpid(self.start_child(fork, in_child), 0)[1], 0)
            self.assertEqual(loop.run_until_complete(asyncio.wait_for(waiting, 20)).records[0].data, b"news")

        for how, fork in FORKS.items():
            with self.subTest(how):
                check(fork, how)

    def test_a_loop_with_no_calls_watches_no_connection(self):
        """Its children would spin on the shared epoll set once the engine closed that connection."""
        loop, client = self.loop_and_client()
        before = set(loop._selector.get_map())
        loop.run_until_complete(client.tail())
        self.assertEqual(set(loop._selector.get_map()), before)
