"""Every route, with each right, over HTTP and as a client's call: what it shows, writes and charges."""

import itertools
import json
import re
import socket
import unittest
from typing import NamedTuple
from urllib.parse import urlencode

import metalog
from api import Api
from local_cluster import ROOT
from metalog import request, workflow
from secure_cluster import SecureCluster
from watching import PATIENCE_S, eventually

OWNER = ["--read", "a/", "--append", "a/"]
TOKENS = {
    "read": ["--read", "a/"],
    "append": ["--append", "a/"],
    "signal": ["--signal", "a/"],
    "admin": ["--admin"],
    "lister": ["--read", "$workflows/"],
    "stranger": ["--read", "b/", "--append", "b/", "--signal", "b/"],
    "owner": OWNER,
    "tenant": [*OWNER, "--tenant", "acme"],
}
ANY, ADMIN, BOTH = set(TOKENS), {"admin"}, {"owner", "tenant"}
READ, APPEND = BOTH | {"read"}, BOTH | {"append"}
# These stand for values that `query_of` makes for each call.
NEW, TAIL, STARTED, FAILED, VERSIONED, TURN, FENCE = (object() for _ in range(7))
COMMIT = '{"states": [1], "operations": [{"id": "c", "op": 1, "answer": 1}]}'
SANDBOX_ONLY = "GET clock", "POST clock/advance"
REGISTRY, SCHEDULES = (
    "$workflows/functions",
    ("$workflows/schedules/a/", "$workflows/scheduling", "$workflows/clock"),
)


class Row(NamedTuple):
    allowed: set[str]
    query: dict
    writes: str | tuple[str, ...] | None = None  # The prefixes of the tags that it may append to.
    body: str = ""


ROWS = {
    "GET records": Row(READ, {"tag": "a/flow"}),
    "GET records/latest": Row(READ, {"tag": "a/key"}),
    "POST records": Row(APPEND, {"tag": NEW}, "a/"),
    "GET held": Row(READ, {"prefix": "a/"}),
    "GET tail": Row(ANY, {}),
    "GET rights": Row(ANY, {}),
    "GET status": Row(ADMIN, {}),
    "POST trim": Row(ADMIN, {"before": 1, "upto": TAIL}),
    "POST release": Row(APPEND, {"tag": NEW, "upto": TAIL}),
    "POST erase": Row(ADMIN, {"tag": NEW, "upto": TAIL}),
    "GET quotas": Row(ADMIN, {}),
    "PUT quotas": Row(ADMIN, {"tenant": "x", "rate": 1}),
    "DELETE quotas": Row(ADMIN, {"tenant": "x"}),
    "GET state": Row(READ, {"key": ["a/key", "a/other"]}),
    # These two only read, and give their caller a turn.
    "POST state/apply": Row(READ, {"key": NEW}, None, "1"),
    "POST state/transact": Row(READ, {"key": ["a/key", "a/other"]}),
    "POST state/commit": Row(BOTH, {"key": NEW, "turn": TURN}, "a/", COMMIT),
    "POST state/clear": Row(BOTH, {"key": NEW, "upto": TAIL}, "a/"),
    "GET queues": Row(READ, {"name": "a/queue"}),
    "POST queues/put": Row(APPEND, {"name": "a/queue"}, "a/", '"SECRET"'),
    "POST queues/put-many": Row(APPEND, {"name": NEW}, "a/", '{"jobs": [{"body": "SECRET"}]}'),
    "POST queues/ack-many": Row(BOTH, {"name": NEW, "receipts": FENCE}, "a/"),
    "POST queues/take": Row(BOTH, {"name": "a/queue", "lease": 3000}, "a/"),
    "POST queues/settle": Row(BOTH, {"name": NEW, "receipt": FENCE, "action": "ack"}, "a/"),
    "GET locks": Row(READ, {"name": NEW}),
    "POST locks/acquire": Row(BOTH, {"name": NEW, "lease": 3000}, "a/"),
    "POST locks/renew": Row(BOTH, {"name": NEW, "fence": FENCE, "lease": 3000}, "a/"),
    "POST locks/release": Row(BOTH, {"name": NEW, "fence": FENCE}, "a/"),
    "GET positions": Row(READ, {"name": NEW}),
    "PUT positions": Row(BOTH, {"name": NEW, "seq": 1}, "a/"),
    "GET workflows": Row(READ, {"prefix": "a/flow"}),
    "GET workflows/show": Row(READ, {"id": "a/flow"}),
    "GET workflows/result": Row(READ, {"id": FAILED}),
    "POST workflows/start": Row(APPEND, {"id": NEW}, "a/"),
    "POST workflows/signal": Row(APPEND | {"signal"}, {"id": "a/flow", "event": "go"}, "a/flow"),
    "POST workflows/retry": Row(BOTH, {"id": "a/flow"}, "a/flow"),
    "POST workflows/retry-all": Row(BOTH, {"prefix": "a/flow", "state": "running", "upto": TAIL}, "a/flow"),
    "POST workflows/cancel": Row(BOTH, {"id": STARTED, "upto": TAIL}, "a/"),
    "POST workflows/close-signals": Row(BOTH, {"id": STARTED, "upto": TAIL}, "a/"),
    "POST workflows/cancel-all": Row(BOTH, {"prefix": STARTED, "upto": TAIL}, "a/"),
    "GET workflows/check": Row(BOTH, {"id": NEW, "to": "1"}),
    "POST workflows/move-all": Row(BOTH, {"prefix": VERSIONED, "to": "1", "upto": TAIL}, "a/"),
    "POST workflows/restart": Row(BOTH, {"id": FAILED}, "a/"),
    "GET schedules": Row(READ, {"prefix": "a/"}),
    "PUT schedules": Row({"owner"}, {"prefix": NEW, "cron": "0 0 29 2 *", "upto": TAIL}, SCHEDULES),
    "DELETE schedules": Row({"owner"}, {"prefix": NEW, "upto": TAIL}, SCHEDULES),
    "POST schedules/pause": Row({"owner"}, {"prefix": "a/report/", "upto": TAIL}, SCHEDULES),
    "POST schedules/resume": Row({"owner"}, {"prefix": "a/report/", "upto": TAIL}, SCHEDULES),
    "GET functions": Row(ADMIN, {}),
    "PUT functions": Row(ADMIN, {"prefix": "c/", "url": "http://127.0.0.1:1/SECRET", "upto": TAIL}, REGISTRY),
    "DELETE functions": Row(ADMIN, {"prefix": "d/", "upto": TAIL}, REGISTRY),
    "POST functions/resume": Row(ADMIN, {"upto": TAIL}, REGISTRY),
    "GET limits": Row(ADMIN, {}),
    "PUT limits": Row(ADMIN, {"name": "x", "concurrency": 1, "upto": TAIL}, REGISTRY),
    "DELETE limits": Row(ADMIN, {"name": "x", "upto": TAIL}, REGISTRY),
}


def with_body(route, query):
    """Receipts are made as parameters are, but go in the body."""
    if "receipts" not in query:
        return query, ROWS[route].body
    return {"name": query["name"]}, json.dumps({"receipts": [query["receipts"]]})


class EveryRoute(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = SecureCluster("--engines", "1", "--engine-loops", "1")
        cls.addClassCleanup(cls.cluster.close)
        cls.engine = cls.cluster.nodes("engine")[0]
        cls.root = cls.connect(cls.cluster.token("--all"))
        cls.numbers = itertools.count()
        workflow.start(cls.root, "a/flow", "SECRET")
        workflow.schedule(cls.root, "a/report/", "0 0 29 2 *", "SECRET")
        # It answers no call, so nothing is appended to its workflows.
        listener = cls.enterClassContext(socket.create_server(("127.0.0.1", 0)))
        url = f"http://127.0.0.1:{listener.getsockname()[1]}/"
        for version in "12":
            workflow.register(
                cls.root, "a/versioned/", url, version=version, call_timeout=3000, concurrency=1
            )
        metalog.State(cls.root, "a/", lambda _, new: (new, None)).apply("key", "SECRET")

    @classmethod
    def connect(cls, token):
        return cls.enterClassContext(metalog.Client(cls.engine["address"], token=token, timeout=PATIENCE_S))

    def query_of(self, row):
        """Makes whatever the row's call needs in order to have an effect."""
        name, root = f"a/{next(self.numbers)}/", self.root

        def value_of(parameter, value):
            if value is STARTED:
                workflow.start(root, name, "SECRET")
            if value is VERSIONED:
                workflow.start(root, id := f"a/versioned/{name}", "SECRET")
                eventually("it has its version", lambda: workflow.show(root, id).version)
                return id
            if value is FAILED:
                root.append(name, '{"value": "SECRET"}', id="input")
                root.append(name, '{"step": "step/pay", "run": "1"}', id="call/0123456789abcdef/1")
                root.append(name, '{"error": "SECRET"}', id="step/pay")
                root.append(name, '{"error": "SECRET", "step": "pay"}', id="result")
            if value is TURN:
                return root.call(request.api("POST", "/v1/state/transact", {"key": name}, id="c"))["turn"]
            if value is FENCE and parameter == "fence":
                return metalog.Lock(root, name, lease=3000).acquire()
            if value is FENCE:
                metalog.Queue(root, name).put("SECRET")
                take = request.api("POST", "/v1/queues/take", {"name": name, "lease": 3000})
                return root.call(take)["jobs"][0]["receipt"]
            return root.tail() if value is TAIL else name if value in (NEW, STARTED, FAILED) else value

        return {parameter: value_of(parameter, value) for parameter, value in row.query.items()}

    def by_http(self, token, route, query, timeout=50):
        method, path = route.split()
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": str(next(self.numbers))}
        query, body = with_body(route, query)
        target = f"/v1/{path}?{urlencode(query | {'timeout': timeout}, doseq=True)}"
        status, text = Api(self.engine["http"]).raw(method, target, body.encode(), headers)
        return json.loads(text)["error"] if status >= 400 else None, text.decode()

    def by_call(self, client, route, query):
        method, path = route.split()
        try:
            return None, str(client.call(request.api(method, f"/v1/{path}", *with_body(route, query))))
        except metalog.MetalogError as error:
            return error.code, str(error)

    def written_since(self, tail):
        tags = {tag for record in self.root.records(after=tail) for tag in (record.tag, *record.also)}
        # The dispatchers write these at their own pace.
        return {tag for tag in tags if not re.match(r"\$workflows/(notes|dispatchers|failed|cancelled)", tag)}

    def test_it_knows_every_route(self):
        source = "".join(file.read_text() for file in (ROOT / "src/server/http").glob("*_routes.cc"))
        routes = re.findall(r'"([A-Z]+)"[^"]*"/v1/([^"]+)"', source)
        self.assertCountEqual(map(" ".join, routes), [*ROWS, *SANDBOX_ONLY])

    def test_each_right_allows_just_its_routes(self):
        for right, flags in TOKENS.items():
            token = self.cluster.token(*flags)
            ways = (self.by_http, token), (self.by_call, self.connect(token))
            for (route, row), (way, caller) in itertools.product(ROWS.items(), ways):
                with self.subTest(right=right, route=route, way=way.__name__):
                    if route == "POST queues/take":
                        metalog.Queue(self.root, "a/queue").put("SECRET")
                    query, tail = self.query_of(row), self.root.tail()
                    error, answer = way(caller, route, query)
                    is_allowed = right in row.allowed
                    self.assertEqual(error, None if is_allowed else "forbidden", answer)
                    if right not in (ADMIN if "functions" in route else READ):
                        self.assertNotIn("SECRET", answer)
                    for tag in self.written_since(tail):
                        self.assertTrue(is_allowed and row.writes and tag.startswith(row.writes), tag)

    def test_escaped_names_at_the_limits_get_a_plain_answer(self):
        token = self.cluster.token("--all")
        for (route, row), size in itertools.product(ROWS.items(), (200, 201, 230, 231, 255, 256, 4000)):
            query = self.query_of(row)
            for name in query.keys() & {"tag", "key", "name", "id", "prefix", "tenant", "event"}:
                query[name] = f'z/{next(self.numbers)}"\\'.ljust(size, "\1")
            error, answer = self.by_http(token, route, query)
            self.assertIsInstance(json.loads(answer), dict)
            self.assertIn(error, (None, "invalid", "too_large", "not_found", "conflict"), (route, size))

    def test_a_tenant_past_its_rate_is_refused_by_name(self):
        for route, row in ROWS.items():
            if route == "GET rights":  # It never reaches the log.
                continue
            tenant = f"slow{next(self.numbers)}"
            token, query = self.cluster.token("--all", "--tenant", tenant), self.query_of(row)
            self.root.call(request.api("PUT", "/v1/quotas", {"tenant": tenant, "rate": 1}))
            with metalog.Client(self.engine["address"], token=token, retry=False) as client:

                def is_refused(client=client, call=(token, route, query)):
                    client.gather([request.append("a/large", bytes(100_000))])
                    return "is over its quota" in self.by_http(*call, timeout=0.05)[1]

                eventually(f"{route} is refused", is_refused)

    def test_a_clients_call_uses_up_its_own_tenants_rate_and_no_others(self):
        def connect(tenant):
            token = self.cluster.token("--all", "--tenant", tenant)
            self.root.call(request.api("PUT", "/v1/quotas", {"tenant": tenant, "rate": 1}))
            return metalog.Client(self.engine["address"], token=token, timeout=0.2, retry=False)

        for route, row in ROWS.items():
            tenant, query = f"caller{next(self.numbers)}", self.query_of(row)
            with connect(tenant) as client, connect(f"idle-{tenant}") as neighbour:
                refusal = f"tenant {tenant} is over its quota"

                def is_refused(call=(client, route, query), refusal=refusal):
                    return any(refusal in self.by_call(*call)[1] for _ in range(3))

                eventually(f"{route} is refused", is_refused)
                self.assertNotIn("quota", str(neighbour.gather([request.tail()])))
