"""A seeded fuzzer of the routes on a real cluster, for inputs that are too large for tests/fuzz.

It draws names, texts and bodies at their limits of size, made of characters that JSON escapes. A route gets
them after the routes that store what it shows. `LIMIT_SEEDS=FROM:TO` chooses other seeds.
"""

import json
import os
import random
import unittest
from pathlib import Path
from urllib.parse import urlencode

import metalog
from api import SPEC, Api
from local_cluster import LocalCluster
from metalog import request
from watching import PATIENCE_S

KIB, MIB = 1 << 10, 1 << 20
ESCAPED = '\0\1\x1f\n"\\'
REFUSALS = "invalid", "too_large", "not_found", "conflict", "trimmed"
# The routes that share a name, in the order of their calls, with the limits of that name and of their bodies.
FAMILIES = {
    "POST records, GET records, GET records/latest, GET held, POST release, POST erase": (255, MIB + 4 * KIB),
    "POST state/apply, POST state/commit, POST state/transact, GET state, POST state/clear": (230, 64 * KIB),
    "POST queues/put, POST queues/put-many, POST queues/take, GET queues, POST queues/settle, "
    "POST queues/ack-many": (230, 64 * KIB),
    "POST locks/acquire, GET locks, POST locks/renew, POST locks/release": (230, 0),
    "PUT positions, GET positions": (230, 0),
    "POST workflows/start, POST workflows/signal, GET workflows, POST workflows/retry, "
    "POST workflows/retry-all, POST workflows/cancel, POST workflows/cancel-all, GET workflows/show, "
    "POST workflows/close-signals, GET workflows/result": (255, MIB),
    "GET workflows/check, POST workflows/restart, GET workflows/show, GET workflows/result": (230, MIB),
    "PUT schedules, POST schedules/pause, GET schedules, POST schedules/resume, DELETE schedules": (
        200,
        16 * KIB,
    ),
    "PUT functions, GET functions, POST workflows/move-all, POST functions/resume, DELETE functions": (
        255,
        0,
    ),
    "PUT limits, GET limits, DELETE limits, PUT quotas, GET quotas, GET status, DELETE quotas": (64, 0),
    "GET rights, GET tail, POST trim": (255, 0),
}
REPEATED = {"POST records": 5, "POST queues/put": 100, "POST workflows/signal": 17}
NAMES = "tag", "id", "tenant", "name", "key", "prefix"  # A route's subject is the first that it takes.
TEXTS = {"also": 255, "event": 100, "fair_key": 255, "label": 255, "new_id": 255, "reason": KIB}
FIXED = {
    "action": "ack",
    "before": 1,
    "concurrency": 1,
    "cron": "0 0 29 2 *",
    "force": "true",
    "hold": "true",
    "max": 100,
    "rate": 1000,
    "seq": 1,
    "to": "none",
    "url": "http://127.0.0.1:1/",
}


def operation_of(route):
    method, path = route.split()
    return SPEC["paths"][f"/v1/{path}"][method.lower()]


def parameters_of(route):
    shared = SPEC["components"]["parameters"]
    listed = operation_of(route).get("parameters", [])
    return [shared.get(Path(it.get("$ref", "")).name, it)["name"] for it in listed]


class Draws:
    """The inputs of one family's calls."""

    def __init__(self, seed, name_limit, body_limit):
        self.random, self.body_limit = random.Random(seed), body_limit
        self.name = self.text(name_limit, f"{seed}/")[:-1] + "/"
        self.given = {"turn": "1-0", "fence": 1, "receipt": "1-1"}

    def size(self, limit):
        return limit + self.random.choice([0, 0, 0, 0, -1, -20, 1])

    def text(self, limit, start="a="):
        return start.ljust(self.size(limit), self.random.choice(ESCAPED))

    def query(self, route, tail):
        taken = parameters_of(route)
        query = {name: value for name, value in (FIXED | self.given).items() if name in taken}
        for name, limit in TEXTS.items():
            if name in taken and (name == "event" or self.random.random() < 0.5):
                query[name] = self.text(limit)
        if "upto" in taken and route != "POST records":
            query["upto"] = tail
        if route == "GET records":
            query["limit"] = 100_000
        if "locks/" in route and "lease" in taken:
            query["lease"] = 3000
        if route.endswith("limits") and "name" in taken:
            query["name"] = self.name
        return query | dict.fromkeys([name for name in taken if name in NAMES][:1], self.name)

    def body(self, route):
        if "requestBody" not in operation_of(route) or route.endswith("-all"):
            return ""
        if route == "POST records":
            return self.text(self.body_limit)
        room, spelling = self.size(self.body_limit) - 2, json.dumps(self.random.choice(ESCAPED))[1:-1]
        value = '"' + (spelling * (room // len(spelling))).ljust(room, "a") + '"'
        if route == "POST queues/put-many":
            return '{"jobs":[' + ",".join([f'{{"body":{value}}}'] * 15) + "]}"
        if route == "POST queues/ack-many":
            return json.dumps({"receipts": [self.given["receipt"]] * self.size(100)})
        if route == "POST state/commit":
            return f'{{"states":[{value}],"operations":[{{"id":"0","op":{value},"answer":{value}}}]}}'
        return value

    def learn(self, answer):
        for source in answer, *answer.get("jobs", [])[:1]:
            self.given |= {name: source[name] for name in self.given if source.get(name)}


class FuzzedLimits(unittest.TestCase):
    def setUp(self):
        self.cluster = LocalCluster("--engines", "1")
        self.addCleanup(self.cluster.close)
        engine = self.cluster.nodes("engine")[0]
        self.client = self.enterContext(metalog.Client(engine["address"], timeout=PATIENCE_S))
        self.api = Api(engine["http"])

    def by_http(self, method, path, query, body, id):
        target = f"/v1/{path}?{urlencode(query | {'timeout': 50})}"
        status, text = self.api.raw(method, target, body.encode(), {"Idempotency-Key": id})
        return json.loads(text)["error"] if status >= 400 else None, json.loads(text)

    def by_call(self, method, path, query, body, id):
        try:
            return None, self.client.call(request.api(method, f"/v1/{path}", query, body, id=id))
        except metalog.MetalogError as error:
            return error.code, {"message": str(error)}

    def set_scene(self, draws, route):
        """Writes what only a client or a workflow's run can."""
        if route == "GET records" and len(draws.name) <= 255:
            for batch in range(draws.random.choice([0, 12])):
                entries = [metalog.Entry("", draws.text(127, f"{batch}/{n}/")) for n in range(1000)]
                self.client.append_batch(draws.name, entries)
        if route == "POST workflows/restart":
            error = draws.text(MIB // 6 - 10)
            failure = {"error": error, "step": "pay"}
            history = {"input": {"value": error}, "call/0123456789abcdef/1": {"step": "step/pay", "run": "1"}}
            for id, data in (history | {"step/pay": failure, "result": failure}).items():
                self.client.append(draws.name, json.dumps(data), id=id)

    def served_routes(self, draws, routes):
        way = draws.random.choice([self.by_http, self.by_call])
        for route in routes.split(", "):
            self.set_scene(draws, route)
            for number in range(draws.random.choice([1, REPEATED.get(route, 1)])):
                id = (
                    "0" if route.endswith(("apply", "commit")) else f"{draws.random.getrandbits(64)}-{number}"
                )
                error, answer = way(
                    *route.split(), draws.query(route, self.client.tail()), draws.body(route), id
                )
                self.assertIn(error, (None, *REFUSALS), (route, draws.name, answer))
                if error is None:
                    draws.learn(answer)
                    yield route

    def test_every_route_answers_or_refuses_plainly_and_serves_some_input_at_its_limits(self):
        served = set()
        for seed in range(*map(int, os.environ.get("LIMIT_SEEDS", "0:24").split(":"))):
            for number, (routes, limits) in enumerate(FAMILIES.items()):
                served.update(self.served_routes(Draws(f"{seed}-{number}", *limits), routes))
        paths = {path: methods for path, methods in SPEC["paths"].items() if path.startswith("/v1/")}
        self.assertEqual(served, {f"{it.upper()} {path[4:]}" for path in paths for it in paths[path]})
