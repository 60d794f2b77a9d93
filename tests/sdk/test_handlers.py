"""The handlers behind what WSGI, ASGI and Node's platforms allow a server to do."""

import asyncio
import hmac
import inspect
import io
import json
import os
import subprocess
import unittest
import unittest.mock
import wsgiref.util
import wsgiref.validate

import metalog
from conformance_cluster import ConformanceCluster
from metalog import workflow
from test_conformance import HERE


class Trickle(io.BytesIO):
    def read(self, size):
        return super().read(min(size, 7))


class Handlers(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cluster = ConformanceCluster()
        cls.addClassCleanup(cluster.close)
        cls.endpoint = cluster.names["engine0"]
        cls.client = cls.enterClassContext(metalog.Client(cls.endpoint, timeout=60))

    def setUp(self):
        workflow.start(self.client, self.id())
        self.body = json.dumps({"id": self.id(), "prefix": "", "time": 0, "timeout_ms": 60_000}).encode()
        key = self.client.call(metalog.request.function_keys(""))[0]
        self.signature = "v1=" + hmac.digest(key, self.body, "sha256").hex()

    def wsgi(self, variables):
        environ = {"REQUEST_METHOD": "POST", "QUERY_STRING": "", "HTTP_METALOG_SIGNATURE": self.signature}
        environ |= {"wsgi.input": Trickle(self.body)} | variables
        wsgiref.util.setup_testing_defaults(environ)
        app, heads = wsgiref.validate.validator(workflow.wsgi_app(self.client, {"": lambda *_: "done"})), []
        parts = app(environ, lambda status, headers: heads.append((int(status[:3]), dict(headers))))
        body = b"".join(parts)
        parts.close()
        return *heads[0], body

    def asgi(self, scope, *messages):
        async def serve():
            received, sent = asyncio.Queue(), asyncio.Queue()
            for message in messages:
                received.put_nowait(message)
            async with metalog.AsyncClient(self.endpoint, timeout=60) as client:
                app = workflow.asgi_app(client, {"": lambda *_: asyncio.sleep(0)})
                self.assertFalse(inspect.isfunction(app))  # A router would call it with a request object.
                await app(scope, received.get, sent.put)
            return [sent.get_nowait() for _ in range(sent.qsize())]

        return asyncio.run(serve())

    def test_wsgi_reads_a_body_that_comes_in_parts(self):
        self.assertEqual(self.wsgi({"CONTENT_LENGTH": str(len(self.body))})[0], 200)
        self.assertEqual(workflow.show(self.client, self.id()).result, "done")

    def test_wsgi_reads_chunks_only_where_the_input_ends(self):
        chunked = {"HTTP_TRANSFER_ENCODING": "chunked", "CONTENT_LENGTH": ""}
        self.assertEqual(self.wsgi(chunked)[0], 411)
        self.assertEqual(self.wsgi(chunked | {"wsgi.input_terminated": True})[0], 200)
        endless = {"wsgi.input_terminated": True, "wsgi.input": io.BytesIO(b" " * (1 << 20))}
        self.assertEqual(self.wsgi(chunked | endless)[0], 413)

    def test_a_refusal_has_the_headers_that_http_asks_for(self):
        status, headers, body = self.wsgi({"REQUEST_METHOD": "HEAD"})
        self.assertEqual((status, headers["allow"], body), (405, "POST", b""))
        status, headers, _ = self.wsgi({"CONTENT_LENGTH": str(len(self.body)), "HTTP_METALOG_SIGNATURE": ""})
        self.assertEqual((status, "www-authenticate" in headers), (401, True))

    def test_asgi_takes_a_header_in_any_case_and_answers_nobody_who_has_left(self):
        scope = {
            "type": "http",
            "method": "POST",
            "headers": [[b"Metalog-Signature", self.signature.encode()]],
        }
        request = {"type": "http.request", "body": self.body}
        self.assertEqual(self.asgi(scope, request | {"more_body": True}, {"type": "http.disconnect"}), [])
        self.assertEqual(self.asgi(scope, request)[0]["status"], 200)

    def test_asgi_follows_its_servers_lifespan(self):
        events = ["lifespan.startup", "lifespan.shutdown"]
        sent = self.asgi({"type": "lifespan"}, *({"type": it} for it in events))
        self.assertEqual(sent, [{"type": f"{it}.complete"} for it in events])

    def test_a_call_adds_no_run_to_one_that_has_timed_out_and_still_reads(self):
        body = json.dumps({"id": self.id(), "prefix": "", "time": 0, "timeout_ms": 0}).encode()
        key = self.client.call(metalog.request.function_keys(""))[0]
        signature, statuses, interruptions = "v1=" + hmac.digest(key, body, "sha256").hex(), [], []

        def post():
            environ = {"REQUEST_METHOD": "POST", "HTTP_METALOG_SIGNATURE": signature}
            environ |= {"CONTENT_LENGTH": str(len(body)), "wsgi.input": io.BytesIO(body)}
            app(environ, lambda status, _: statuses.append(int(status[:3])))

        class Interrupted(metalog.Client):
            def call(self, request):
                if request.kind == metalog.request.date().kind and interruptions:
                    interruptions.pop()()
                return super().call(request)

        client = self.enterContext(Interrupted(self.endpoint, timeout=60))
        app = workflow.wsgi_app(client, {"": lambda *_: "done"})
        interruptions.append(post)
        post()
        post()
        self.assertEqual(statuses, [502, 200, 200])

    def test_a_run_that_has_replayed_past_its_timeout_works_alone_for_as_long_again(self):
        clock, statuses = self.enterContext(unittest.mock.patch("metalog.workflow._dispatch.time")), []
        clock.monotonic.return_value = 0

        def post():
            environ = {"REQUEST_METHOD": "POST", "HTTP_METALOG_SIGNATURE": self.signature}
            environ |= {"CONTENT_LENGTH": str(len(self.body)), "wsgi.input": io.BytesIO(self.body)}
            app(environ, lambda status, _: statuses.append(int(status[:3])))

        def work(_):
            if not statuses:
                statuses.append("twin")
                post()
            clock.monotonic.return_value += 30

        def body(context, _):
            clock.monotonic.return_value += 100
            for n in range(9):
                context.step(str(n), work)

        app = workflow.wsgi_app(self.client, {"": body})
        post()
        self.assertEqual(
            (statuses, len(workflow.show(self.client, self.id()).steps)), (["twin", 502, 200], 4)
        )

    def test_a_run_behind_api_gateway_ends_before_that_gives_up(self):
        clock = self.enterContext(unittest.mock.patch("metalog.workflow._dispatch.time"))
        clock.monotonic.return_value, steps = 0, []

        def work(_):
            clock.monotonic.return_value += 4

        handle = workflow.lambda_handler(
            self.client, {"": lambda context, _: [context.step(str(n), work) for n in range(99)]}
        )
        post = {"http": {"method": "POST"}}
        for origin in (
            {"httpMethod": "POST", "requestContext": {}},
            {"requestContext": post | {"domainName": "a.execute-api.example"}},
            {"httpMethod": "POST", "requestContext": {"elb": {}}},
            {"requestContext": post | {"domainName": "a.lambda-url.example"}},
        ):
            handle({"headers": {"metalog-signature": self.signature}, "body": self.body.decode(), **origin})
            steps.append(len(workflow.show(self.client, self.id()).steps) - sum(steps))
        self.assertEqual(steps, [4, 4, 8, 8])

    def test_a_call_that_fails_before_its_history_is_read_cannot_say_that_its_places_are_free(self):
        call = json.loads(self.body) | {"call": 7, "report": True, "admitted": 1, "places": 1}
        event = {"httpMethod": "POST", "body": json.dumps(call)}
        with metalog.Client(self.endpoint) as closed:
            pass
        for client, prefix in (self.client, "other/"), (closed, ""):
            with unittest.mock.patch("metalog.workflow._functions.log"):
                answer = workflow.lambda_handler(client, {prefix: print})(event)
            self.assertTrue(json.loads(answer["body"])["busy"], answer)

    def test_node(self):
        environment = {**os.environ, "METALOG_ENDPOINT": self.endpoint}
        command = ["node", HERE / "node_handlers.js"]
        done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=300)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
