"""One caller of object_faults.py. It uses keys, a queue and a lock until it is killed, and prints each call
twice, as JSON: when it begins and when it has ended."""

import json
import secrets
import sys
import time
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from os import _exit, write
from pathlib import Path
from random import Random
from traceback import print_exception
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "clients/python/src"))
import metalog

ACCOUNTS = [f"account{n}" for n in range(6)]
INITIAL = {"changes": 0, "by": None, "balance": 0}
THREADS = 3
REFUSALS = {"renew": ["conflict"], "extend": ["conflict"], "ack": ["conflict", "trimmed"]}


class Declined(Exception):
    pass


def changed(state: dict[str, Any], id: str, amount: int = 0) -> dict[str, Any]:
    return {"changes": state["changes"] + 1, "by": id, "balance": state["balance"] + amount}


def touch(state: dict[str, Any], id: str) -> tuple[Any, Any]:
    """Some operations fail on some states, so one that lands after its failure shows."""
    if id < "4" and state["changes"] % 2:
        raise Declined
    return changed(state, id), state


class Caller:
    def __init__(self, client: metalog.Client, seed: int, note: Callable[[dict[str, Any]], object]) -> None:
        self._client = client
        self._random = Random(seed)
        self._note = note
        self._state = metalog.State(client, "state/", touch, initial=INITIAL)
        self._queue = metalog.Queue(client, "jobs", lease=0.5, attempts=3)
        self._lock = metalog.Lock(client, "lock", lease=0.2)

    def run(self) -> None:
        deeds: list[Callable[[], object]] = [
            self.apply,
            self.transfer,
            self.audit,
            self.erase,
            self.put,
            self.consume,
            self.hold_lock,
        ]
        while True:
            self._random.choices(deeds, [12, 2, 3, 0.1, 3, 3, 1])[0]()

    def apply(self) -> None:
        id, key = secrets.token_hex(8), ACCOUNTS[self._random.choice([0, 0, 0, 1, 2])]
        after = self._call("tail", self._client.tail)
        for _ in range(self._random.choice([1, 1, 2]) if after is not None else 0):
            self._call("change", lambda: {key: self._state.apply(key, id, id=id, after=after)}, id=id)

    def transfer(self, home: str | None = None) -> bool:
        id, keys = secrets.token_hex(8), self._random.sample(ACCOUNTS, 3)
        keys[2] = home or keys[2]

        def move(states: list[Any]) -> tuple[Any, Any]:
            news = [changed(state, id, amount) for state, amount in zip(states, [-5, 5, 0], strict=True)]
            return news, dict(zip(keys, states, strict=True))

        return self._call("change", lambda: self._state.transact(keys, move, id=id), id=id) is not None

    def audit(self) -> None:
        keys = self._random.choice([ACCOUNTS, [self._random.choice(ACCOUNTS)]])
        self.read(keys)

    def read(self, keys: list[str], kind: str = "get") -> None:
        self._call(
            kind, lambda: dict(zip(keys, self._state.get_many(keys), strict=True)), is_whole=keys == ACCOUNTS
        )

    def erase(self) -> None:
        """The erased key is the home of a transfer, whose other keys must keep their states."""
        key = "0" + secrets.token_hex(8)

        def erase() -> bool:
            try:
                self._client.erase(f"state/{key}")
            except metalog.MetalogError:
                self._state.erase(key)
            return True

        if self.transfer(key) and self._call("erase", erase):
            self.read([key], "get erased")

    def put(self) -> None:
        id, delay = secrets.token_hex(8), self._random.choice([0, 0, 0.2])
        self._call("put", lambda: self._queue.put(id, id=id, delay=delay), job=id)

    def consume(self) -> None:
        for job in self._take(self._queue, "take"):
            deed = self._random.choice(["ack"] * 3 + ["retry", "extend", "drop"])
            if deed != "drop":
                self._call(deed, getattr(job, deed), job=job.body)

    def drain(self) -> None:
        """A stall can lose the answer to a take. Its jobs then come back only when their lease ends."""
        for queue, kind in (self._queue, "take"), (self._queue.dead_letters, "take dead"):
            queue = metalog.Queue(self._client, queue.name, lease=10, attempts=queue.attempts)
            while queue.size().depth:
                with ThreadPoolExecutor(16) as pool:
                    for job in self._take(queue, kind, 100):
                        pool.submit(self._call, "ack", job.ack, job=job.body)

    def hold_lock(self, wait: float = 0.3) -> None:
        if fence := self._call("acquire", lambda: self._lock.acquire(wait=wait)):
            time.sleep(self._random.choice([0, 0, 0, 0.3]))
            self._call("renew", lambda: self._lock.renew(fence), fence=fence)
            self._call("release", lambda: self._lock.release(fence), fence=fence)

    def _take(self, queue: metalog.Queue, kind: str, most: int = 3) -> list[metalog.Job]:
        jobs: list[metalog.Job] = []

        def take() -> list[Any]:
            jobs.extend(queue.take(most, wait=0.05))
            return [[job.body, job.attempt] for job in jobs]

        self._call(kind, take)
        return jobs

    def _call(self, kind: str, call: Callable[[], Any], **facts: Any) -> Any:
        facts |= {"call": secrets.token_hex(8), "kind": kind, "began": time.time_ns()}
        self._note(facts)
        try:
            facts |= {"result": call(), "outcome": "done"}
        except Declined:
            facts["outcome"] = "not_applied"
        except metalog.MetalogError as error:
            if not error.retry and error.code not in REFUSALS.get(kind, ["trimmed"]):
                raise
            facts |= {"outcome": error.outcome, "error": str(error)}
        self._note(facts | {"ended": time.time_ns()})
        return facts.get("result")


def main() -> None:
    client = metalog.Client(timeout=3)
    pool = ThreadPoolExecutor(THREADS)
    callers = [
        Caller(
            client, int(sys.argv[1]) * THREADS + n, lambda facts: write(1, json.dumps(facts).encode() + b"\n")
        )
        for n in range(THREADS)
    ]
    for broken in wait([pool.submit(caller.run) for caller in callers], return_when=FIRST_COMPLETED).done:
        print_exception(broken.exception())
    _exit(1)


if __name__ == "__main__":
    main()
