import asyncio
import contextlib
import decimal
import functools
import json
import random
import unittest.mock
from concurrent.futures import ThreadPoolExecutor

import metalog
from metalog import State, request
from metalog._turn import Turn
from object_case import ObjectCase, together
from watching import PATIENCE_S


def add(total, amount):
    if total + amount < 0:
        raise LookupError("out of stock")
    return total + amount, total + amount


def move(amount):
    return lambda states: ([states[0] - amount, *states[1:-1], states[-1] + amount], states[0] - amount)


class Keys(ObjectCase):
    def setUp(self):
        self.prefix = f"{self._testMethodName}/"
        self.states = [State(client, self.prefix, add, initial=0) for client in self.clients]
        self.state = self.states[0]

    def post(self, verb, body, engine=0, id=None, **parameters):
        parameters["key"] = self.prefix + "k"
        return self.clients[engine].call(
            request.api("POST", f"/v1/state/{verb}", parameters, json.dumps(body), id=id)
        )

    def test_a_transaction_has_room_for_the_most_keys_of_the_largest_size(self):
        keys, states = list(map(str, range(32))), ["x" * 65_534] * 32
        for _ in range(2):
            self.state.transact(keys, lambda _: (states, states[0]))
        self.assertTrue(self.state.get_many(keys) == states)

    def test_a_repeat_whose_record_is_gone_is_not_told_the_reducers_failure(self):
        def trim(key):
            self.client.release(self.prefix + key, before=self.client.latest(self.prefix + key).seq)
            self.trim_all()

        for key, lose in ("trimmed", trim), ("erased", self.state.erase):
            self.state.apply(key, 5)
            self.state.apply(key, -5, id="order")
            lose(key)
            self.assertRaises(metalog.Trimmed, self.state.apply, key, -5, id="order")
            self.assertRaises(LookupError, self.state.apply, key, -5, id="another")

    def test_no_request_id_makes_a_tag_unerasable(self):
        for id in "$op/1", "$mark/1", "$priority/1", "$fence/1", "$state/1":
            own, further = (f"{self.prefix}{id}/{it}" for it in ("own", "further"))
            seqs = [self.client.append(tag, "address").seq for tag in (own, further)]
            self.client.append(own, "paid", id=id, also=[further])
            self.client.erase(further)
            (State(self.client, "") if id == "$state/1" else self.client).erase(own)
            self.assertEqual([self.client.by_seq(seq).data for seq in seqs], [b"", b""])

    def test_others_operations_run_in_the_callers_context(self):
        turn = Turn([[]], lambda states, _: ([[*states[0], decimal.getcontext().rounding]], None))
        with decimal.localcontext(rounding=decimal.ROUND_UP):
            turn.run({"id": "own", "op": 0})
            with unittest.mock.patch("metalog._turn._SECONDS_FOR_OTHERS", PATIENCE_S):
                turn.run_for_others([{"id": "other", "op": 0}])
        self.assertEqual(json.loads(turn.commit())["states"], [[decimal.ROUND_UP] * 2])

    def test_each_writer_through_either_engine_gets_its_own_answer_also_when_it_repeats(self):
        answers = together(lambda n: self.states[n % 2].apply("k", 1, id=str(n // 2)), range(600))
        self.assertEqual(answers[::2], answers[1::2])
        self.assertCountEqual(answers[::2], range(1, 301))
        self.assertEqual([state.get("k") for state in self.states], [300, 300])
        self.assertEqual(self.state.get("unused"), 0)
        self.assertEqual(
            self.cluster.run("state", self.prefix + "k", self.prefix + "un&used"),
            f"{self.prefix}k\tversion 1\t300\n{self.prefix}un&used\tno state\n",
        )

    def test_a_repeat_gets_its_answer_although_the_reducer_would_now_fail(self):
        self.state.apply("k", 1)
        self.assertEqual([self.state.apply("k", -1, id="last") for _ in range(2)], [0, 0])
        self.assertRaises(LookupError, self.state.apply, "k", -1, id="another")
        self.assert_refused("id_reused", self.state.apply, "k", 5, id="last")
        self.assertEqual(self.state.apply("k", 2, id="another"), 2)

    def test_a_reducer_that_fails_halfway_harms_no_other_caller(self):
        def reducer(items, n):
            items.append(n)
            if n % 3 == 0:
                raise LookupError(n)
            # Only the engine refuses this answer.
            return items, json.loads("[" * 101 + "]" * 101) if n == 50 else n

        def call(n):
            try:
                return State(self.clients[n % 2], self.prefix, reducer, initial=[]).apply("k", n)
            except (LookupError, metalog.MetalogError) as error:
                # A stall can cost an attempt its answer, and a failure is then in doubt.
                if isinstance(error.__cause__, LookupError):
                    return call(n)
                return getattr(error, "code", error.args)

        expected = [(n,) if n % 3 == 0 else "too_large" if n == 50 else n for n in range(100)]
        self.assertEqual(together(call, range(100)), expected)
        self.assertCountEqual(self.state.get("k"), [n for n in expected if isinstance(n, int)])

    def test_an_operation_that_hangs_others_reducers_is_left_to_its_own_caller(self):
        hangs = []

        def old_reducer(total, amount):
            while amount == 100:
                hangs[:] = [True]
            return add(total, amount)

        async def main():
            async with metalog.AsyncClient(self.engines[0]["address"], timeout=PATIENCE_S) as client:
                old, new = (
                    State(client, self.prefix, it, initial=0, reducer_id="one") for it in (old_reducer, add)
                )
                rounds = 0
                while not hangs:
                    await asyncio.gather(old.apply("k", 1), old.apply("k", 1), new.apply("k", 100))
                    rounds += 1
                self.assertEqual(await old.get("k"), 102 * rounds)

        asyncio.run(main())

    def test_no_reducer_runs_the_operations_that_are_meant_for_another(self):
        async def main():
            async with metalog.AsyncClient(self.engines[0]["address"], timeout=PATIENCE_S) as client:
                old = State(client, self.prefix, lambda total, _: (total, "ignored"), initial=0)
                new = State(client, self.prefix, add, initial=0)
                await asyncio.gather(*(it.apply("k", 1) for _ in range(50) for it in (old, new)))
                self.assertEqual(await new.get("k"), 50)

        asyncio.run(main())

    def test_calls_that_name_no_reducer_are_combined_only_within_their_connection(self):
        async def main():
            async with contextlib.AsyncExitStack() as stack:
                address, key = self.engines[0]["address"], {"key": self.prefix + "k"}
                clients = [metalog.AsyncClient(address, timeout=PATIENCE_S) for _ in range(2)]
                for client in clients:
                    await stack.enter_async_context(client)

                async def apply(side, id):
                    ask = request.api("POST", "/v1/state/apply", key, str(side), id=id)
                    if "turn" not in (given := await clients[side].call(ask)):
                        return []
                    done = [it | {"answer": None} for it in given["operations"]]
                    body = json.dumps({"states": [0], "operations": done})
                    commit = request.api("POST", "/v1/state/commit", key | {"turn": given["turn"]}, body)
                    with contextlib.suppress(metalog.Conflict):
                        await clients[side].call(commit)
                    return [it["op"] for it in done]

                turns = []
                while not any(len(it) > 1 for it in turns):
                    turns += await asyncio.gather(*(apply(n % 2, f"{len(turns)}/{n}") for n in range(40)))
                self.assertEqual([it for it in turns if len(set(it)) > 1], [])

        asyncio.run(main())

    def test_a_caller_that_freezes_in_its_turn_only_delays_the_others(self):
        turn = self.post("apply", 5, id="frozen")
        self.assertCountEqual(together(lambda _: self.state.apply("k", 1), range(8)), range(1, 9))
        commit = {"states": [5], "operations": [{"id": "frozen", "op": 5, "answer": 5}]}
        self.assert_refused("conflict", self.post, "commit", commit, turn=turn["turn"])
        self.assertEqual(self.state.get("k"), 8)

    def test_a_turn_can_be_committed_through_another_engine(self):
        turn = self.post("apply", 5, id="moved")
        self.post(
            "commit",
            {"states": [5], "operations": [{"id": "moved", "op": 5, "answer": "ok"}]},
            1,
            turn=turn["turn"],
        )
        self.assertEqual((self.state.apply("k", 5, id="moved"), self.state.apply("k", 1)), ("ok", 6))

    def test_an_operation_that_has_failed_cannot_land_with_a_lapsed_turn(self):
        turn = self.post("apply", 5, id="frozen")
        # A lapse gives the others turns like this one, which nobody waits for.
        own = self.post("transact", {}, id="failed")
        self.post("commit", {"states": [], "operations": []}, turn=own["turn"])
        done = [{"id": "frozen", "op": 5, "answer": 5}, {"id": "failed", "op": -1, "answer": 4}]
        self.assert_refused(
            "conflict", self.post, "commit", {"states": [4], "operations": done}, turn=turn["turn"]
        )

    def test_a_new_version_upgrades_the_state_and_keeps_older_callers_out(self):
        self.state.apply("k", 3, id="first")

        def reducer(state, amount):
            return {"total": state["total"] + amount}, None

        self.assert_refused("invalid", State(self.client, self.prefix, reducer, version=2).apply, "k", 1)
        newer = State(self.client, self.prefix, reducer, version=2, upgrade=lambda total, _: {"total": total})
        self.assertEqual(newer.get("k"), {"total": 3})
        newer.apply("k", 1)
        self.assert_refused("invalid", self.state.apply, "k", 1)
        self.assert_refused("invalid", self.state.transact, ["k", "l"], move(1))
        self.assert_refused("invalid", self.state.get, "k")
        self.assertEqual((newer.get("k"), self.state.apply("k", 3, id="first")), ({"total": 4}, 3))

    def test_input_past_the_limits_changes_nothing(self):
        replace = State(self.client, self.prefix, lambda _, size: ("x" * size, None))
        replace.apply("k" * (230 - len(self.prefix)), 65_534, id="i" * 120)
        self.assert_refused("too_large", replace.apply, "k", 65_535)
        self.assert_refused("too_large", replace.apply, "k" * 230, 1)
        self.assert_refused("too_large", replace.apply, "k", 1, id="i" * 121)
        self.assert_refused("too_large", self.state.transact, list(map(str, range(33))), move(1))
        self.assert_refused("invalid", self.state.transact, ["k", "k"], move(1))
        self.assertRaises(TypeError, State(self.client, self.prefix, lambda *_: ({1: 2}, None)).apply, "k", 1)
        self.assertIsNone(replace.get("k"))

    def test_a_tag_of_another_use_is_refused_and_a_stray_record_is_passed_over(self):
        self.client.append(self.prefix + "events", "hello")
        self.assert_refused("invalid", self.state.apply, "events", 1)
        self.state.apply("k", 1)
        self.client.append(self.prefix + "events", "hello", also=[self.prefix + "k"])
        self.client.append(self.prefix + "k", "hello")
        self.assertEqual(self.state.apply("k", 1), 2)

    def test_a_trim_takes_the_history_and_leaves_the_state(self):
        before = self.client.tail()

        async def main():
            async with metalog.AsyncClient(self.engines[0]["address"], timeout=PATIENCE_S) as client:
                await asyncio.gather(
                    *(self.state.through(client).apply("k", 1, id=str(n)) for n in range(5000))
                )

        asyncio.run(main())
        self.await_held_bytes(self.prefix, 16_000)
        self.assertEqual((self.state.get("k"), self.state.apply("k", 1)), (5000, 5001))
        self.assertRaises(metalog.Trimmed, self.state.apply, "k", 1, id="0", after=before)
        self.assertEqual(self.state.apply("k", 1, after=self.client.tail()), 5002)

    def test_a_key_that_is_erased_or_released_and_trimmed_begins_anew(self):
        self.state.transact(["k", "released", "spared"], lambda _: ([7, 7, 7], None))
        turn = self.post("apply", 1, id="late")
        for key in "k", "spared":
            self.assert_refused("invalid", self.client.erase, self.prefix + key)
        self.state.erase("k")
        self.client.release(self.prefix + "released")
        self.assertEqual(self.state.get_many(["k", "spared"]), [0, 7])
        commit = {"states": [8], "operations": [{"id": "late", "op": 1, "answer": 8}]}
        self.assert_refused("conflict", self.post, "commit", commit, 1, turn=turn["turn"])
        self.client.append("filler", "")
        self.trim_all()
        self.assertEqual(self.state.get_many(["k", "released", "spared"]), [0, 0, 7])
        self.assertEqual([self.state.apply(key, 1) for key in ("k", "released", "spared")], [1, 1, 8])

    def test_a_late_erasure_of_a_key_whose_old_record_is_trimmed_is_refused(self):
        self.state.apply("k", 7)
        upto = self.client.tail()
        self.state.apply("k", 1)
        self.client.release(self.prefix + "k", before=upto + 1)
        self.client.trim(upto + 1)
        self.assert_refused("invalid", self.client.erase, self.prefix + "k", upto=upto)

    def test_erasing_a_busy_key_takes_the_old_state_and_nothing_newer(self):
        old, erased = 10**9, set()
        erasers = {
            "sdk": lambda key: self.state.erase(key, wait=True),
            "command": lambda key: self.cluster.run(
                "erase", "--key", self.prefix + key, f"--timeout={PATIENCE_S}"
            ),
        }

        def work(key, n):
            answers = []
            while key not in erased:
                with contextlib.suppress(metalog.Trimmed):  # Its answer was erased before it came.
                    answers.append(self.states[n % 2].apply(key, 1))
                if n == 0:
                    try:
                        erasers[key](key)
                    finally:
                        erased.add(key)
            return [answer for answer in answers if answer < old]

        for key in erasers:
            self.state.apply(key, old)
            newer = [it for answers in together(functools.partial(work, key), range(8)) for it in answers]
            self.assertEqual(self.state.get(key), len(newer))
            self.assertCountEqual(newer, range(1, len(newer) + 1))
            self.assertRaisesRegex(metalog.Trimmed, "erased", self.client.read, self.prefix + key)

    def test_a_repeat_whose_answer_was_erased_is_not_told_that_it_had_no_effect(self):
        self.state.apply("k", 1, id="first")
        self.state.erase("k")
        with self.assertRaises(metalog.Trimmed) as raised:
            self.state.apply("k", 1, id="first")
        self.assertEqual((raised.exception.outcome, self.state.get("k")), ("unknown", 0))

    def test_transfers_keep_their_sum_in_every_snapshot(self):
        keys, draw = list("abcde"), random.Random(1)
        plan = [(draw.sample(keys, draw.randint(2, 3)), draw.randint(1, 9)) for _ in range(60)]

        def transfer(n):
            some, amount = plan[n // 2]
            self.assertEqual(sum(self.state.get_many(keys)), 0)
            return self.states[n % 2].transact(some, move(amount), id=str(n // 2))

        answers = together(transfer, range(2 * len(plan)), 6)
        self.assertEqual(answers[::2], answers[1::2])
        expected = [
            sum(amount * ((some[-1] == key) - (some[0] == key)) for some, amount in plan) for key in keys
        ]
        self.assertEqual(self.state.get_many(keys), expected)

    def test_the_largest_transaction_and_one_that_fails(self):
        keys = [str(n) for n in range(32)]
        self.state.transact(keys, lambda _: (list(range(32)), None))
        self.assertRaises(LookupError, self.state.transact, keys, lambda states: add(states[0], -1))
        self.assertEqual(self.state.get_many(keys), list(range(32)))

    def test_a_transaction_gets_through_on_a_key_that_is_always_busy(self):
        stop = []

        def keep_busy():
            count = 0
            while not stop:
                count += bool(self.states[1].apply("k", 1))
            return count

        with ThreadPoolExecutor(4) as pool:
            writers = [pool.submit(keep_busy) for _ in range(4)]
            try:
                for _ in range(5):
                    self.state.transact(["j", "k"], move(1))
            finally:
                stop.append(True)
        self.assertEqual(self.state.get_many(["j", "k"]), [-5, 5 + sum(it.result() for it in writers)])
