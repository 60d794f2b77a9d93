"""A cluster with two engines, and a client of each."""

import unittest
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import metalog
from local_cluster import LocalCluster
from watching import PATIENCE_S, eventually

# No test lasts as long.
FOR_EVER = 3000


class ObjectCase(unittest.TestCase):
    cluster: LocalCluster
    engines: list[dict[str, Any]]
    clients: list[metalog.Client]
    client: metalog.Client

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = LocalCluster("--engines", "2", "--set", "engine.http_threads=2")
        cls.addClassCleanup(cls.cluster.close)
        cls.engines = cls.cluster.nodes("engine")
        cls.clients = [
            cls.enterClassContext(
                metalog.Client(engine["address"], timeout=PATIENCE_S, silence_limit=PATIENCE_S)
            )
            for engine in cls.engines
        ]
        cls.client = cls.clients[0]

    def assert_refused(self, code: str, call: Callable[..., object], *arguments: Any, **options: Any) -> None:
        with self.assertRaises(metalog.MetalogError) as raised:
            call(*arguments, **options)
        self.assertEqual(
            (raised.exception.code, raised.exception.outcome), (code, "not_applied"), raised.exception
        )

    def trim_all(self) -> None:
        self.client.trim(self.client.tail() + 1)

    def await_held_bytes(self, prefix: str, most: int) -> None:
        def is_small() -> bool:
            self.trim_all()
            return sum(held.bytes for held in self.client.held(prefix)) <= most

        eventually("its space is given back", is_small)


def together(work: Callable[[Any], Any], items: Iterable[Any], threads: int = 16) -> list[Any]:
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))
