"""The protocol, without I/O: attempts, retries, failover, deadlines and outcomes.

A driver owns the sockets and the clock. It sets `clock` before each call, calls `flush` before it sleeps,
and calls `tick` at `alarm`.
"""

import heapq
import math
from collections import deque
from collections.abc import Callable
from typing import Any

from . import _wire, request
from ._clock import Clock
from ._connection import PING, TRIAL, Connection, Operation, Transport, Waiter
from ._dates import REDATING_SECONDS, CallDate
from ._engines import Engine, backoff, choose
from ._interruption import raise_if_interruption
from ._overload import Backlog, RetryBudget, needs_budget
from ._settings import Settings
from ._window import Window
from .errors import MetalogError, error_for
from .request import Request

# A name's next address is dialled after this part of the silence limit: 250 ms by default, as in RFC 8305.
_DIAL_STAGGER = 0.25
_DATE_REQUEST = request.date()
_PING_REQUEST = request.read(upto=0, limit=0)  # Needs no other node.
_WITHDRAWAL = Request(_wire.ENVELOPE, _wire.WITHDRAW, _wire.done_of)
_TRIAL_REQUEST = request.tail()  # Needs the quorum.


class Session:
    def __init__(self, settings: Settings, window: int, connect: Callable[[Connection], Transport]) -> None:
        """`connect` only begins. It reports later, through the methods whose names start with `on_`."""
        self.clock = Clock()
        self.alarm = math.inf
        self._settings = settings
        self._connect = connect
        self._engines = [Engine(index) for index in range(len(settings.endpoints))]
        self._fails_over = settings.retry and len(self._engines) > 1
        self._last_number = TRIAL
        self._resting: list[tuple[float, int, int, Operation]] = []  # Time, number, next engine.
        self._queued = Backlog()
        self._refused: deque[Operation] = deque()  # They have rested, and wait for the budget.
        self._budget = RetryBudget()
        self._window = Window(window)  # Blocking reads don't count, since they may take any time.
        self._first_deadline = math.inf
        self._dates = settings.dates
        self._pending: set[Operation] = set()
        self._pending_bytes = 0
        self._last_failure = MetalogError("unavailable", "no engine could be reached", retry=True)

    def has_room(self) -> bool:
        settings = self._settings
        return len(self._pending) < settings.max_pending and self._pending_bytes < settings.max_pending_bytes

    def has_place(self) -> bool:
        """Whether a further operation would go out at once."""
        if self._window.has_place(self.clock.now):
            return True
        self._ring_by(self._window.opens_by())
        return False

    def submit(self, request: Request[Any], waiter: Waiter, spent: float = 0) -> Operation:
        """`spent` is the time that its call has taken so far."""
        timeout = self._settings.timeout if request.timeout is None else request.timeout
        operation = Operation(request, waiter, self.clock.now + request.wait + timeout - spent)
        if request.only_asks_date() and self.clock.real < self._dates.fresh_until:
            self._succeed(operation, self._dates.trimmed_before)
            return operation
        if not self.has_room():
            self._fail(operation, MetalogError("overloaded", "the client has too much pending", retry=True))
            return operation
        self._pending.add(operation)
        self._pending_bytes += operation.size_bytes
        if operation.deadline < self._first_deadline:
            self._first_deadline = operation.deadline
            self._ring_by(self.clock.halfway_to(operation.deadline))
        operation.wait_until = self.clock.real + request.wait
        if request.wait:
            self._attempt(operation, 0)
        elif self._queued or not self.has_place():
            operation.queued_at = self.clock.now
            self._queued.append(operation)
        else:
            self._admit(operation)
        return operation

    def withdraw(self, operation: Operation) -> None:
        """Nobody waits for it any more."""
        connection, request = operation.connection, operation.request
        was_waiting = connection and connection.operations.pop(operation.number, None) and request.wait
        if connection and was_waiting and connection.established and not connection.closed:
            # The engine would otherwise still give it a job or a lock, or keep its read.
            connection.send(_WITHDRAWAL, PING, 0, _wire.WITHDRAW + _wire.SINCE.pack(operation.number))
        self._release(operation)

    def flush(self) -> None:
        while self._queued and self.has_place():
            self._admit(self._queued.take_next(self.clock.now))
        if self._refused:
            self._repeat_refused()
        for engine in self._engines:
            if engine.connection:
                engine.connection.flush()

    def abandon(self, error: MetalogError) -> None:
        """Fails what is pending, wherever the session was interrupted. It can't be used afterwards.

        If the error's outcome is unknown, so is that of every operation that would change the log.
        """
        for operation in list(self._pending):
            operation.request.open_attempts += error.outcome == "unknown" and operation.request.changes_log()
            self._fail(operation, error)

    def on_progress(self, connection: Connection) -> None:
        """It has come one step nearer to being established."""
        connection.note_activity(self.clock.now)
        self._ring_by(self.clock.now + self._settings.silence_limit * _DIAL_STAGGER)

    def on_established(self, connection: Connection) -> None:
        connection.established = True
        connection.note_activity(self.clock.now)
        for operation in list(connection.operations.values()):
            if operation.waiter.done():
                self.withdraw(operation)
            else:
                self._send(connection, operation)

    def on_data(self, connection: Connection, data: bytes) -> None:
        connection.note_activity(self.clock.now)
        try:
            for message in connection.messages(data):
                if connection.closed:
                    return
                if connection.welcomed:
                    self._on_answer(connection, message)
                else:
                    self._on_greeting(connection, message)
        except _wire.MALFORMED as error:
            raise_if_interruption(error)
            self.on_lost(connection, "the peer doesn't speak Metalog's binary protocol")
        if connection.is_receiving():
            self._window.note_transfer(self.clock.now)

    def on_lost(self, connection: Connection, reason: str) -> None:
        what = "lost the connection to" if connection.established else "cannot connect to"
        error = MetalogError("unavailable", f"{what} {connection.endpoint.name}: {reason}", retry=True)
        self._drop(connection, error, maybe_applied=connection.established)

    def tick(self) -> None:
        self.alarm = math.inf
        if self.clock.now >= self._first_deadline:
            self._expire()
        while self._resting and self._resting[0][0] <= self.clock.now:
            _, _, first, operation = heapq.heappop(self._resting)
            if self.clock.now >= operation.deadline:
                self._time_out(operation, "")
            elif needs_budget(operation):
                self._refused.append(operation)
            else:
                self._attempt(operation, first)
        for connection in self._connections():
            self._watch(connection)
        if not self._pending:
            self._first_deadline = math.inf
        self._ring_by(self.clock.halfway_to(self._first_deadline))
        if self._resting:
            self._ring_by(self._resting[0][0])

    def _ring_by(self, time: float) -> None:
        if time < self.alarm:
            self.alarm = time

    def _connections(self) -> list[Connection]:
        return [engine.connection for engine in self._engines if engine.connection]

    def _repeat_refused(self) -> None:
        while self._refused and (self._refused[0].waiter.done() or self._budget.take(self.clock.now)):
            operation = self._refused.popleft()
            self._attempt(operation, self._next_engine(operation))
        if self._refused:
            self._ring_by(self._budget.next_time())

    def _admit(self, operation: Operation) -> None:
        self._window.enter(operation, self.clock.now)
        self._attempt(operation, 0)

    def _attempt(self, operation: Operation, first: int) -> None:
        if operation.waiter.done():
            self._release(operation)
            return
        engine: Engine | None = self._engines[0]
        if first or self._engines[0].suspect:
            engine = choose(self._engines, first, self.clock.now, self._try_out)
        if engine is None:
            self._rest(operation, self._last_failure, first)
            return
        connection = engine.connection
        if connection is None or not connection.answers_owed:
            connection = self._connection_for_request(engine)
        self._last_number += 1
        operation.connection, operation.number = connection, self._last_number
        connection.operations[operation.number] = operation
        if connection.established:
            self._send(connection, operation)

    def _connection_for_request(self, engine: Engine) -> Connection:
        connection = engine.connection
        if connection is None:
            endpoint = self._settings.endpoints[engine.index]
            connection = engine.connection = Connection(engine.index, endpoint, engine.rotation)
            connection.resumed_seq = self._settings.mark.seq
            connection.output += self._settings.hello, self._settings.mark.resume()
            connection.transport = self._connect(connection)
            self.on_progress(connection)
        elif not connection.is_awaited():
            connection.note_activity(self.clock.now)
            self._ring_by(self.clock.now + self._settings.silence_limit / 2)
        return connection

    def _send(self, connection: Connection, operation: Operation) -> None:
        request, settings = operation.request, self._settings
        operation.sent_at = self.clock.now
        body, left = request.body, operation.deadline - self.clock.now
        operation.may_apply = request.changes_log()
        if request.wait:
            wait = max(operation.wait_until - self.clock.real, 0)
            body, left = request.body_waiting(wait), left - wait
        if operation.may_apply and request.is_dated():
            if not request.since and self.clock.real < self._dates.fresh_until:
                self._set_date(request, self._dates.trimmed_before)
            if not request.since:
                request, body, operation.may_apply = _DATE_REQUEST, _DATE_REQUEST.body, False
            elif request.call_date:
                body = request.call_date.added_to(body, request.since)
            else:
                body = _wire.SINCE.pack(request.since) + body
        request.open_attempts += operation.may_apply
        # A little short of the deadline, so that the engine's own account of a failure arrives in time. If
        # there are other engines it is shorter still, in case this one is cut off from the cluster. But the
        # log may only be slow, so after three failures it gets as long as the call has been trying.
        left = left - 0.05 if left > 0.5 else max(left * 0.9, 0)
        if self._fails_over:
            tried = self.clock.real - operation.wait_until if operation.failures > 2 else 0
            left = min(left, max(settings.silence_limit * (1 << min(operation.failures, 2)), tried))
        connection.send(request, operation.number, left, body)

    def _try_out(self, engine: Engine) -> None:
        connection = self._connection_for_request(engine)
        connection.on_trial = True
        connection.send(_TRIAL_REQUEST, TRIAL, self._settings.silence_limit, _TRIAL_REQUEST.body)

    def _on_greeting(self, connection: Connection, message: bytes) -> None:
        if message[0] == _wire.ERROR:
            # An engine that refuses the greeting carries out nothing that came after it.
            self._drop(connection, _wire.error_of(message), maybe_applied=False)
        elif self._settings.accepts_cluster(_wire.cluster_of(message)):
            connection.welcomed = True
        else:
            problem = f"{connection.endpoint.name} belongs to another cluster than the one first reached"
            self._drop(connection, MetalogError("invalid", problem), maybe_applied=True)

    def _on_answer(self, connection: Connection, message: bytes) -> None:
        kind = message[0]
        if kind == _wire.CROWDED:
            self._on_crowded(self._engines[connection.index], _wire.queued_seconds_of(message))
            return
        if kind == _wire.PROGRESS:
            self._window.note_transfer(self.clock.now)
            return
        if kind == _wire.NEW_TRIM_POINT:
            connection.trimmed_before = _wire.new_trim_point_of(message)
            return
        if kind == _wire.LAST_RESTORE:
            self._settings.mark.on_last_restore(message)
            return
        if kind == _wire.LIFE:
            if self._settings.mark.is_unjudged(connection.resumed_seq, message):
                self.on_lost(connection, "the log has started again, so the client must show its mark anew")
            else:
                connection.life = self._settings.mark.on_life(connection.life, message)
            return
        _, number = _wire.ANSWER_HEAD.unpack_from(message)
        if not connection.answers_owed:
            raise ValueError("an answer to nothing")
        connection.answers_owed -= 1
        if kind == _wire.ERROR:
            self._on_refusal(connection, number, _wire.error_of(message))
        elif operation := connection.operations.get(number):
            result = operation.request.decode(message)
            self._settings.mark.note(connection.life, _wire.reach_of(message, result))
            del connection.operations[number]
            if operation.request.needs_storage:
                self._engines[connection.index].note_served(self.clock.now)
            if operation.request.needs_quorum and connection.trimmed_before:
                self._dates.renew(connection.trimmed_before, self.clock.real)
            self._window.note_answer(operation, self.clock.now)
            self._budget.on_answer(operation.failures > 0)
            self._succeed(operation, result)
        elif number == TRIAL:
            self._end_trial(connection, None)

    def _on_crowded(self, engine: Engine, queued: float) -> None:
        """Without a queue it is only short of memory, as it also is when it has been cut off."""
        if queued:
            engine.crowded_at = engine.served_at = self.clock.now
        self._window.note_crowded(queued, self.clock.now)

    def _next_engine(self, operation: Operation) -> int:
        """An engine that is crowded works, and in a crowd a new connection adds work."""
        index = operation.connection.index if operation.connection else 0
        return index + (self._engines[index].crowded_at <= operation.sent_at)

    def _on_refusal(self, connection: Connection, number: int, error: MetalogError) -> None:
        engine = self._engines[connection.index]
        if error.code != "conflict" or not error.retry:  # A call's new date needn't be a sequence number.
            # The first number that a trim keeps may be the one after the tail.
            self._settings.mark.note(connection.life, error.seq - (error.code == "trimmed"))
        if operation := connection.operations.pop(number, None):
            # Calls that wait keep their room for long, so a further one must try elsewhere.
            is_passing = error.code == "overloaded" and not operation.request.wait
            if is_passing and engine.has_served_since(self.clock.now - self._settings.silence_limit):
                engine.crowded_at = self.clock.now
                self._on_failed_attempt(connection, operation, error, error.outcome == "unknown")
                return
            # One shard's trouble brings refusals from every engine: keep one that serves the rest.
            stalled = error.code in ("unavailable", "overloaded") and engine.served_at <= operation.sent_at
            if stalled and (len(self._engines) > 1 or engine.rotation.has_others) and not engine.suspect:
                # One that reaches no storage would pass every trial, and its name would stay with it.
                connection.fails_trial = error.code == "unavailable" and engine.failures > 0
                wasted = min(self.clock.now - operation.sent_at, self._settings.silence_limit)
                engine.distrust(self.clock.now, wasted if len(self._engines) > 1 else 0)
            self._on_failed_attempt(connection, operation, error, error.outcome == "unknown")
        elif number == TRIAL:
            self._end_trial(connection, error)
        elif number == 0:
            self.on_lost(connection, error.message)

    def _end_trial(self, connection: Connection, error: MetalogError | None) -> None:
        connection.on_trial = False
        has_others = connection.rotation.has_others and self._settings.retry
        if has_others and connection.fails_trial and self._engines[connection.index].suspect:
            self.on_lost(connection, "it keeps refusing calls")
        elif not error or not error.retry:
            self._engines[connection.index].pass_trial(self.clock.now)
        elif error.code == "unavailable" and has_others:
            self.on_lost(connection, error.message)  # The name's next address may do better.
        else:
            self._engines[connection.index].distrust(self.clock.now)

    def _drop(self, connection: Connection, error: MetalogError, maybe_applied: bool) -> None:
        if connection.closed:
            return
        for engine in self._engines[connection.index + 1 : connection.index + 2]:
            if not connection.welcomed and engine.has_rested(self.clock.now):
                self._try_out(engine)  # So the dials go through the list without a pause.
        connection.closed = True
        connection.transport.close()
        self._engines[connection.index].connection = None
        self._engines[connection.index].distrust(self.clock.now)
        self._last_failure = error
        for operation in connection.operations.values():
            self._on_failed_attempt(connection, operation, error, maybe_applied)

    def _on_failed_attempt(
        self, connection: Connection, operation: Operation, error: MetalogError, doubt: bool
    ) -> None:
        operation.request.open_attempts -= operation.may_apply and not doubt
        operation.may_apply = False
        date = operation.request.call_date
        # A call's other `trimmed` may be of a read, and name an erasure's number in place of the trim point.
        if error.code == "trimmed" and (operation.request.is_append() or (date and error.retry)):
            self._on_trim(connection, operation, error)
        elif date and error.code == "conflict" and error.retry:
            self._on_outdated_call(connection, operation, date, error)
        elif error.code == "conflict" and operation.request.extend_release(error.seq):
            # Its caller still waits, so the hold that overtook it is no later than the call.
            self._attempt(operation, connection.index)
        elif error.retry and self._settings.retry:
            self._rest(operation, error, self._next_engine(operation))
        else:
            self._fail(operation, error)

    def _on_trim(self, connection: Connection, operation: Operation, error: MetalogError) -> None:
        """A refusal that allows a retry knows of no record with the ID, and only wants a newer date."""
        request = operation.request
        if error.seq > request.since:
            self._dates.renew(error.seq, self.clock.real)
        if request.only_asks_date():
            self._succeed(operation, error.seq)
        elif not error.retry or not request.may_advance_to(error.seq):
            self._fail(operation, error_for(error.code, error.message, error.outcome, False, error.seq))
        elif request.since and self.clock.real >= request.first_dated_at + REDATING_SECONDS:
            self._fail(operation, error)
        else:
            self._set_date(request, error.seq)
            self._attempt(operation, connection.index)

    def _on_outdated_call(
        self, connection: Connection, operation: Operation, date: CallDate, error: MetalogError
    ) -> None:
        """Its caller still waits, so all that has happened so far is no later than the call."""
        if date.has_own_upto:
            self._fail(operation, error)
            return
        date.upto = operation.request.tail_seen = error.seq
        operation.request.first_dated_at = math.inf  # From now on `upto` bounds its date, and no clock.
        self._attempt(operation, connection.index)

    def _set_date(self, request: Request[Any], date: int) -> None:
        if not request.open_attempts:
            request.tail_seen = self._settings.mark.seq
        if not request.since:
            request.first_dated_at = self.clock.real
        request.since = date

    def _rest(self, operation: Operation, error: MetalogError, next_engine: int) -> None:
        pause = backoff(0.005 if error.code == "unavailable" else 0.02, operation.failures)
        if error.code == "overloaded":
            pause += max(self._window.limit.crowded_until - self.clock.now, 0)
        until = min(self.clock.now + pause, operation.deadline)
        operation.failures += 1
        operation.last_error = error
        self._last_number += 1
        heapq.heappush(self._resting, (until, self._last_number, next_engine, operation))
        self._ring_by(until)

    def _watch(self, connection: Connection) -> None:
        """Silence alone proves nothing: the work may be a blocking read, or this process may have been
        frozen. So an engine is given up only when a ping has gone unanswered too."""
        if not connection.established:
            self._watch_dial(connection)
            return
        if not connection.is_awaited():
            return
        if connection.measure_backlog(self.clock.now) > 2 * self._settings.max_pending_bytes:
            self.on_lost(connection, "it reads too slowly")
            return
        limit = self._settings.silence_limit
        if connection.pinged_at == math.inf and self.clock.now >= connection.silent_since + limit / 2:
            connection.pinged_at = self.clock.now
            connection.send(_PING_REQUEST, PING, limit, _PING_REQUEST.body)
        due = (
            connection.silent_since if connection.pinged_at == math.inf else connection.pinged_at
        ) + limit / 2
        if self.clock.now >= due:
            self.on_lost(connection, f"it was silent for {limit:g} s")
        else:
            self._ring_by(due)

    def _watch_dial(self, connection: Connection) -> None:
        limit, now = self._settings.silence_limit, self.clock.now
        if now >= connection.silent_since + limit * _DIAL_STAGGER and connection.transport.dial_next():
            connection.note_activity(now)
        elif now >= connection.silent_since + limit:
            if not connection.transport.is_looking_up():
                self.on_lost(connection, f"it was silent for {limit:g} s")
                return
            connection.note_activity(now)
            self._pass_over(connection)
        stagger_at = connection.silent_since + limit * _DIAL_STAGGER
        self._ring_by(stagger_at if now < stagger_at else connection.silent_since + limit)

    def _pass_over(self, connection: Connection) -> None:
        """A slow lookup would be as slow again, so it goes on while its operations try other engines."""
        if not self._settings.retry:
            return
        self._engines[connection.index].distrust(self.clock.now)
        problem = f"cannot connect to {connection.endpoint.name}: its name is still being looked up"
        error = MetalogError("unavailable", problem, retry=True)
        waiting, connection.operations = connection.operations, {}
        for operation in waiting.values():
            self._rest(operation, error, connection.index + 1)

    def _expire(self) -> None:
        for line in self._queued, self._refused:
            waiting = list(line)
            line.clear()
            for operation in waiting:
                if self.clock.now >= operation.deadline:
                    self._time_out(operation, "it was queued behind other operations")
                else:
                    line.append(operation)
        unsent = [*self._queued, *self._refused, *(entry[-1] for entry in self._resting)]
        first = min((operation.deadline for operation in unsent), default=math.inf)
        for connection in self._connections():
            for number, operation in list(connection.operations.items()):
                if (
                    self.clock.now >= operation.deadline
                    and operation.request.paged
                    and connection.is_receiving()
                ):
                    operation.deadline = self.clock.now + self._settings.silence_limit
                if self.clock.now >= operation.deadline:
                    del connection.operations[number]
                    self._time_out(operation, f"no answer from {connection.endpoint.name}")
                else:
                    first = min(first, operation.deadline)
        # This looks at every operation, so the more there are, the rarer it is.
        self._first_deadline = max(first, self.clock.now + 0.005 + len(self._pending) * 2e-6)

    def _time_out(self, operation: Operation, otherwise: str) -> None:
        last = operation.last_error or MetalogError("unavailable", otherwise, retry=True)
        message = last.message if last.message.startswith("timed out") else f"timed out: {last.message}"
        self._fail(operation, MetalogError(last.code, message, retry=last.retry))

    def _succeed(self, operation: Operation, result: object) -> None:
        if not operation.waiter.done():
            operation.waiter.set_result(result)
        self._release(operation)

    def _fail(self, operation: Operation, error: MetalogError) -> None:
        if not operation.waiter.done():
            operation.waiter.set_exception(operation.request.failure(error))
        self._release(operation)

    def _release(self, operation: Operation) -> None:
        """Comes after its waiter's answer, so that an interruption between the two leaves nobody waiting."""
        self._window.leave(operation)
        if operation in self._pending:
            self._pending.remove(operation)
            self._pending_bytes -= operation.size_bytes
