"""A queue whose consumers compete for its jobs."""

import json
from collections.abc import AsyncIterator, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any

from . import request
from ._cursor import FOLLOW_WAIT_SECONDS, OUTAGE_PAUSE_SECONDS
from ._dialogue import Dialogue, run
from ._handover import json_of
from ._naming import characters_of, spelling_of
from .async_client import AsyncClient
from .client import Client
from .errors import MetalogError, invalid
from .values import Appended


@dataclass(frozen=True)
class QueueSize:
    """`depth` counts the jobs that aren't done. `oldest_age` is in seconds."""

    depth: int
    leased: int
    delayed: int
    oldest_age: float


@dataclass(frozen=True)
class NewJob:
    """The arguments of one `put`, for `put_many`."""

    body: Any
    id: str | None = None
    delay: float = 0


@dataclass(frozen=True)
class Job:
    """One delivery of a job. `attempt` counts from 1."""

    queue: "Queue" = field(repr=False)
    id: str
    body: Any
    attempt: int
    receipt: str

    def ack(self) -> Any:
        """The job is done, and won't be delivered again."""
        return self._settle({"action": "ack"})

    def retry(self, after: float = 0) -> Any:
        """Has it delivered again after so many seconds, or after its last attempt makes it a dead letter."""
        return self._settle({"action": "retry", "delay": after})

    def extend(self, lease: float | None = None) -> Any:
        """Begins the lease anew. It fails with `Conflict` if that has ended."""
        return self._settle({"action": "extend", "lease": self.queue.lease if lease is None else lease})

    def _settle(self, parameters: dict[str, object]) -> Any:
        def dialogue() -> Dialogue[None]:
            yield request.api(
                "POST", "/v1/queues/settle", {"name": self.queue.name, "receipt": self.receipt, **parameters}
            )

        return run(self.queue.client, dialogue())


class Queue:
    """Each job is delivered at least once. With an AsyncClient, await each method, a job's too.

    A job that isn't acknowledged within `lease` seconds is delivered again. After `attempts` deliveries it
    moves to `dead_letters`. Iterating gives jobs for ever, and outlasts any outage once it has begun.
    """

    def __init__(
        self, client: Client | AsyncClient, name: str, *, lease: float = 30, attempts: int = 5
    ) -> None:
        self.client = client
        self.name = spelling_of("a queue's name", name)
        self.lease = lease
        self.attempts = attempts

    def __iter__(self) -> Iterator[Job]:
        yield from self.take()
        while True:
            yield from run(self.client, self._await_job())

    async def __aiter__(self) -> AsyncIterator[Job]:
        jobs = await self.take()
        while True:
            for job in jobs:
                yield job
            jobs = await run(self.client, self._await_job())

    @property
    def dead_letters(self) -> "Queue":
        return Queue(self.client, f"{self.name}/$dead", lease=self.lease, attempts=2**32)

    def put(self, body: Any, *, id: str | None = None, delay: float = 0, timeout: float | None = None) -> Any:
        """Adds a JSON value once for each `id`, to be delivered after `delay` seconds."""
        data = json_of("the job", body)
        put = request.api(
            "POST", "/v1/queues/put", {"name": self.name, "delay": delay}, data, id=id, timeout=timeout
        )

        def dialogue() -> Dialogue[Appended]:
            return Appended(**(yield put))

        return run(self.client, dialogue())

    def put_many(self, jobs: Iterable[NewJob], *, timeout: float | None = None) -> Any:
        """Adds up to 100 jobs, each as `put` does, and returns for each whether it was a duplicate.

        If it fails, some may have been put, so repeat it with the same IDs.
        """
        body = b'{"jobs":[%b]}' % b",".join(map(_json_of_new, jobs))
        put = request.api("POST", "/v1/queues/put-many", {"name": self.name}, body, timeout=timeout)

        def dialogue() -> Dialogue[list[bool]]:
            return list((yield put)["duplicates"])

        return run(self.client, dialogue())

    def ack_many(self, jobs: Iterable[Job], *, timeout: float | None = None) -> Any:
        """Says that up to 100 of this queue's jobs are done. Returns those that had become dead letters."""
        given = list(jobs)
        if not all(isinstance(job, Job) and job.queue.name == self.name for job in given):
            raise invalid(f"a job isn't one of the queue '{self.name}'")
        body = json.dumps({"receipts": [job.receipt for job in given]})

        def dialogue() -> Dialogue[list[Job]]:
            answer = yield request.api(
                "POST", "/v1/queues/ack-many", {"name": self.name}, body, timeout=timeout
            )
            return [job for job in given if job.receipt in answer["dead"]]

        return run(self.client, dialogue())

    def take(self, max: int = 1, *, wait: float = 0, timeout: float | None = None) -> Any:
        """Leases a list of up to `max` jobs. If there is none, it waits up to `wait` seconds."""
        return run(self.client, self._take(max, wait, timeout))

    def size(self, *, timeout: float | None = None) -> Any:
        """Returns a `QueueSize`."""

        def dialogue() -> Dialogue[QueueSize]:
            size = yield request.api("GET", "/v1/queues", {"name": self.name}, timeout=timeout)
            return QueueSize(size["depth"], size["leased"], size["delayed"], size["oldest_age_ms"] / 1000)

        return run(self.client, dialogue())

    def _take(self, most: int, wait: float, timeout: float | None) -> Dialogue[list[Job]]:
        parameters = {"name": self.name, "max": most, "lease": self.lease, "attempts": self.attempts}
        taken = yield request.api("POST", "/v1/queues/take", parameters, wait=wait, timeout=timeout)
        return [Job(self, job["id"], job["body"], job["attempt"], job["receipt"]) for job in taken["jobs"]]

    def _await_job(self) -> Dialogue[list[Job]]:
        try:
            return (yield from self._take(1, FOLLOW_WAIT_SECONDS, None))
        except MetalogError as error:
            if not error.retry:
                raise
        yield OUTAGE_PAUSE_SECONDS
        return []


def _json_of_new(job: NewJob) -> bytes:
    if not isinstance(job, NewJob):
        raise invalid(f"each job must be a NewJob, not {type(job).__name__}")
    text = b'{"body":' + json_of("the job", job.body)
    if job.id is not None:
        request.check_id(job.id)
        text += b',"id":' + json.dumps(characters_of(job.id)).encode()
    if job.delay != 0:
        text += b',"delay":%a' % float(job.delay)
    return text + b"}"
