"""State that functions share: a JSON value for each key, which a reducer changes."""

import copy
import json
import random
import time
from collections.abc import Callable, Sequence
from typing import Any

from . import request
from ._dates import REDATING_SECONDS
from ._dialogue import Dialogue, run
from ._drawn_ids import drawn_id
from ._handover import as_it_is, json_of
from ._naming import spelling_of
from ._reducer_ids import id_in_this_process
from ._turn import Transition, Turn
from .async_client import AsyncClient
from .client import Client
from .errors import Conflict, MetalogError, Trimmed, in_doubt, invalid

_LONGEST_PAUSE_SECONDS = 0.05
_random = random.SystemRandom()


class State:
    """The keys that begin with `prefix`. With an AsyncClient, await each method.

    `reducer(state, op)` returns the new state and the answer. It may run more than once, and for other
    callers of the key, so it must have no side effects. A key begins as `initial`.
    `upgrade(state, version)` brings a state of an earlier `version` to this one.

    Callers run each other's operations only within one process, unless they give the same `reducer_id`, such
    as their build's hash. Change it whenever the reducer, `initial` or `upgrade` may do something else.
    """

    def __init__(
        self,
        client: Client | AsyncClient,
        prefix: str,
        reducer: Callable[[Any, Any], tuple[Any, Any]] | None = None,
        *,
        initial: Any = None,
        version: int = 1,
        upgrade: Callable[[Any, int], Any] | None = None,
        reducer_id: str | None = None,
    ) -> None:
        self._client = client
        self._prefix = prefix
        self._reducer = reducer
        self._initial = json_of("the initial state", initial)
        self._version = request.checked_number("version", version)
        self._upgrade = upgrade
        self._reducer_id = None if reducer_id is None else spelling_of("`reducer_id`", reducer_id)

    def through(self, client: Client | AsyncClient) -> "State":
        """The same keys, through another client."""
        twin = copy.copy(self)
        twin._client = client
        return twin

    def get(self, key: str, *, timeout: float | None = None) -> Any:
        """The state after every operation that was answered before this call."""
        return run(self._client, self._get([key], timeout, lambda states: states[0]))

    def get_many(self, keys: Sequence[str], *, timeout: float | None = None) -> Any:
        """A list of these keys' states, all of one moment."""
        return run(self._client, self._get(as_it_is(keys), timeout, list))

    def apply(
        self,
        key: str,
        op: Any,
        *,
        id: str | None = None,
        after: int | None = None,
        timeout: float | None = None,
    ) -> Any:
        """Applies the operation once for each (key, id), and returns the reducer's answer.

        `after` is the log's tail from before the ID's first use. With it, a repeat that comes after its
        record was trimmed fails with `Trimmed`, in place of being applied again.
        """
        if self._reducer is None:
            raise invalid("`apply` needs a State with a reducer")
        reducer = self._reducer

        def transition(states: list[Any], op: Any) -> tuple[list[Any], Any]:
            state, answer = _pair(reducer(states[0], op))
            return [state], answer

        body = json_of("the operation", op)
        return run(self._client, self._change("apply", [key], body, transition, id, after, timeout))

    def transact(
        self,
        keys: Sequence[str],
        function: Callable[[list[Any]], tuple[Sequence[Any], Any]],
        *,
        id: str | None = None,
        after: int | None = None,
        timeout: float | None = None,
    ) -> Any:
        """Changes all these keys or none, once for each (keys, id), and returns the answer.

        `function(states)` returns the list of new states and the answer. It may run more than once.
        """
        keys = as_it_is(keys)

        def transition(states: list[Any], _: Any) -> tuple[list[Any], Any]:
            changed, answer = _pair(function(states))
            if not isinstance(changed, list | tuple) or len(changed) != len(keys):
                raise TypeError("a transaction must return a list with one state for each key, and an answer")
            return list(changed), answer

        return run(self._client, self._change("transact", keys, b"", transition, id, after, timeout))

    def erase(self, key: str, *, wait: bool = False, timeout: float | None = None) -> Any:
        """Sets the key back to `initial`, and erases its records so far. It also needs the admin right.

        Others may write the key meanwhile. `wait` is as in `Client.erase`.
        """
        (tag,) = self._tags([key])

        def dialogue() -> Dialogue[None]:
            yield request.erase(tag, 0, timeout=timeout)  # A token that may not erase must change nothing.
            cleared = yield request.api("POST", "/v1/state/clear", {"key": tag}, timeout=timeout)
            erasing = request.Erasing(tag, cleared["upto"], wait, self._timeout(timeout))
            try:
                while not erasing.is_over((yield erasing.request)):
                    yield request.PURGE_PAUSE_SECONDS
            except MetalogError as error:
                raise in_doubt(error) from None

        return run(self._client, dialogue())

    def _timeout(self, given: float | None) -> float:
        return self._client._settings.timeout if given is None else request.checked_seconds("timeout", given)

    def _get(
        self, keys: Sequence[str], timeout: float | None, shape: Callable[[list[Any]], Any]
    ) -> Dialogue[Any]:
        answer = yield request.api("GET", "/v1/state", {"key": self._tags(keys)}, timeout=timeout)
        return shape([self._current(stored) for stored in answer["states"]])

    def _change(
        self,
        verb: str,
        keys: Sequence[str],
        body: bytes,
        transition: Transition,
        id: str | None,
        after: int | None,
        timeout: float | None,
    ) -> Dialogue[Any]:
        id = drawn_id() if id is None else id
        target: dict[str, Any] = {"key": self._tags(keys), "version": self._version}
        began, since = time.monotonic(), None
        deadline = began + self._timeout(timeout)
        turns, has_lost_attempt, has_lost_commit = 0, False, False
        try:
            while True:
                own: dict[str, Any] = (
                    {"conflicts": turns} if verb == "transact" else {"reducer": self._name_reducer()}
                )
                parameters = {**target, **own, "after": after, "since": since}
                ask = request.api(
                    "POST", f"/v1/state/{verb}", parameters, body, id=id, timeout=_left(deadline)
                )
                given = yield ask
                if "turn" not in given:
                    return given["answer"]
                turns, since = turns + 1, given.get("since")
                has_lost_attempt |= ask.open_attempts > 1
                turn, failure = self._take_turn(given, transition)
                parameters = {**target, "turn": given["turn"]}
                try:
                    yield request.api(
                        "POST", "/v1/state/commit", parameters, turn.commit(), id=id, timeout=_left(deadline)
                    )
                    break
                except Conflict as conflict:
                    has_lost_commit |= conflict.outcome == "unknown"
                except Trimmed as outdated:
                    # As an append does, it takes a new date only if it can't have made a record.
                    has_doubt = has_lost_attempt or has_lost_commit or outdated.outcome == "unknown"
                    if has_doubt or time.monotonic() >= began + REDATING_SECONDS:
                        raise in_doubt(outdated) from None
                    since = None
                if verb == "transact":
                    yield _random.random() * min(0.001 * 2 ** min(turns, 10), _LONGEST_PAUSE_SECONDS)
        except MetalogError as error:
            # After a turn, another caller's turn may still have the operation.
            if has_lost_attempt or has_lost_commit or (turns and error.retry):
                raise in_doubt(error) from None
            raise
        if failure is None:
            return turn.first_answer()
        if not has_lost_attempt or verb == "transact":
            raise failure
        problem = (
            "the reducer failed, but an earlier attempt got no answer, and may yet succeed on a later state"
        )
        raise MetalogError("unavailable", problem, "unknown", retry=True) from failure

    def _name_reducer(self) -> str:
        return self._reducer_id or id_in_this_process(self._reducer, self._upgrade, self._initial)

    def _take_turn(self, given: dict[str, Any], transition: Transition) -> tuple[Turn, Exception | None]:
        own, *others = given["operations"]
        try:
            turn = Turn([self._current(stored) for stored in given["states"]], transition)
        except Exception as error:
            return Turn([], transition), error
        failure = None
        try:
            turn.run(own)
        except Exception as error:
            failure = error
        if others:
            turn.run_for_others(others)
        return turn, failure

    def _tags(self, keys: Sequence[str]) -> list[str]:
        if isinstance(keys, str) or not all(isinstance(key, str) for key in keys):
            raise invalid("a key must be a string, and several must be a list of strings")
        return [self._prefix + key for key in keys]

    def _current(self, stored: dict[str, Any]) -> Any:
        version = stored["version"]
        if version == self._version:
            return stored["state"]
        if version == 0:
            return json.loads(self._initial)
        if version < self._version and self._upgrade:
            return self._upgrade(stored["state"], version)
        lack = "has no `upgrade`" if version < self._version else f"knows only {self._version}"
        raise invalid(f"the state of '{stored['key']}' has version {version}, and this caller {lack}")


def _pair(result: object) -> tuple[Any, Any]:
    if not isinstance(result, tuple) or len(result) != 2:
        raise TypeError(f"the function must return a tuple (state, answer), not {result!r:.80}")
    return result[0], result[1]


def _left(deadline: float) -> float:
    if (left := deadline - time.monotonic()) <= 0:
        raise MetalogError(
            "unavailable", "timed out: the reducer is slow, or others keep changing the key", retry=True
        )
    return left
