"""Each client's attempt at each route that changes something is held up past a contrary call."""

import itertools
import re
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlencode

import metalog
from gate import Gate
from late_stories import STORIES
from local_cluster import METALOG, ROOT, LocalCluster
from metalog import request
from watching import PATIENCE_S

NODE_PROGRAM = """
const [sdk, endpoint, method, target, body] = process.argv.slice(1);
const { Client } = await import(sdk);
const client = new Client({ endpoints: [endpoint], timeoutMs: 120e3, silenceLimitMs: 120e3 });
console.log(await client.api(method, target, { body }).then(() => "ok", (error) => error.code));
"""


def declared_routes():
    """What makes a late attempt harmless, by route. None but a GET compiles without that."""
    sources = "".join(path.read_text() for path in (ROOT / "src/server").rglob("*.cc"))
    found = re.findall(r'\{"(\w+)",\s*Late::k(\w+)\},\s*"/v1/([^"]+)"', sources)
    found.remove(("POST", "HasToken", "clock/advance"))  # Only a sandbox has it.
    return {f"{method} {path}": late for method, late, path in found}


def python(endpoint, method, target, body):
    with metalog.Client(endpoint, timeout=PATIENCE_S, silence_limit=PATIENCE_S) as client:
        try:
            client.call(request.api(method, target, body=body))
        except metalog.MetalogError as error:
            return error.code
    return "ok"


def program(*command):
    return lambda *call: subprocess.check_output([*command, *call], text=True).strip()


CLIENTS = {
    "python": python,
    "typescript": program(
        "node", "--input-type=module", "--eval", NODE_PROGRAM, ROOT / "clients/typescript/dist/index.js"
    ),
    "c++": program(Path(METALOG).with_name("api_caller")),
}


class LateRoutes(unittest.TestCase):
    routes = declared_routes()

    def setUp(self):
        cluster = LocalCluster("--engines", "1", "--shards", "2", "--set", "retention.ids=1s")
        self.addCleanup(cluster.close)
        self.engine = cluster.nodes("engine")[0]["address"]
        self.log = self.enterContext(
            metalog.Client(self.engine, timeout=PATIENCE_S, silence_limit=PATIENCE_S)
        )
        self.pool = self.enterContext(ThreadPoolExecutor(1))

    def strand(self, client, route, retry, name):
        """Returns the gate that has the attempt, and the story's read."""
        method, path = route.split()
        story = STORIES[route][0](self.log, name)
        parameters, body = next(story)
        # A call that replaces is first told its `upto`, by an attempt that can do nothing.
        sign = b"upto=" if self.routes[route] == "Replaces" or path == "quotas" else b"/v1/"
        gate = Gate(self.engine, lambda message: sign in message)
        self.addCleanup(gate.close)
        call = self.pool.submit(
            CLIENTS[client], gate.endpoint, method, f"/v1/{path}?{urlencode(parameters)}".rstrip("?"), body
        )
        gate.await_held()
        gate.strand_held(retry)
        self.assertEqual(call.result(), "ok" if retry else "forbidden", (client, route))
        return gate, next(story)

    def check_all(self, pass_time):
        cases = [
            (client, route, retry)
            for client, route, retry in itertools.product(CLIENTS, self.routes, (True, False))
            if retry or STORIES[route][1]
        ]
        stranded = {case: self.strand(*case, f"late{number}/") for number, case in enumerate(cases)}
        pass_time()
        for case, (gate, read) in stranded.items():
            with self.subTest(case):
                before = read()
                gate.open()
                gate.await_answers()
                self.assertEqual(read(), before)

    def test_no_late_attempt_changes_anything(self):
        self.assertCountEqual(STORIES, self.routes)
        self.check_all(lambda: None)

    def test_nor_after_a_trim_the_window_of_ids_and_a_forgetting(self):
        def forget():
            for _ in range(2):
                self.log.trim(self.log.append("filler", "").seq + 1, forget=True, wait=True)

        self.check_all(forget)
