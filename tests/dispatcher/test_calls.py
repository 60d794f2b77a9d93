"""Real dispatchers call a scripted function, which uses nothing but the documented protocol."""

import hashlib
import hmac
import json
import os
import queue
import signal
import socket
import ssl
import struct
import subprocess
import tempfile
import threading
import tomllib
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.request import Request, urlopen

from api import Api
from local_cluster import METALOG, LocalCluster
from secure_cluster import SecureCluster, metalog
from watching import PATIENCE_S, eventually, fetch, metrics


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        answer = self.server.script(json.loads(body))
        self.server.calls.put((self.path, self.headers, body))
        self.wfile.write(answer)
        self.close_connection = b"close" in answer

    def log_message(self, *arguments):
        pass


DONE = b"HTTP/1.1 204 No Content\r\n\r\n"


class FunctionCase(unittest.TestCase):
    def serve(self, script, tls=None):
        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.script, server.calls, server.port = script, queue.Queue(), server.server_address[1]
        server.handle_error = lambda *arguments: None
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return server

    def begin(self, kind, *flags, engines=2):
        self.cluster = kind("--engines", str(engines), "--shards", "4", *flags)
        self.addCleanup(self.cluster.close)
        self.flags = ["--token", self.cluster.token("--all")] if kind is SecureCluster else []

    def do(self, *arguments):
        return self.cluster.run(*arguments, *self.flags)

    def refusal(self, *arguments):
        command = [METALOG, *arguments, "--dir", str(self.cluster.dir)]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        self.assertGreater(result.returncode, 0, result)
        return result.stderr

    def show(self, id):
        return json.loads(self.do("workflows", "show", id, "--json"))

    def listed(self, *flags):
        lines = map(json.loads, self.do("workflows", "list", "--json", *flags).splitlines())
        return {line["id"]: line["state"] for line in lines}

    def wait_once(self, call):
        """A workflow that ends when it has a signal."""
        history = self.show(call["id"])["history"]
        if any(record["id"].startswith("signal/") for record in history):
            self.do("append", call["id"], "{}", "--id", "result", "--end-workflow")
        else:
            last = str(history[-1]["seq"])
            data = '{"events": ["customs"]}'
            self.do("append", call["id"], data, "--id", f"workflow/suspend/{last}", "--if-last", last)
        return DONE

    def await_state(self, id, state):
        eventually(f"{id} is {state}", lambda: self.show(id)["state"] == state)

    def await_error(self, id, part):
        """A $ stands for the error's end."""
        eventually(
            f"{id} has failed with {part}",
            lambda: part in (self.show(id)["last_error"] or {}).get("error", "") + "$",
        )

    def function_keys(self, prefix, token=""):
        """The result of a FunctionKeys request, or None if it is refused."""
        host, port = self.cluster.nodes("engine")[0]["address"].split(":")
        hello = b"\x01MLOG" + struct.pack("<HI", 1, len(token)) + token.encode()
        request = struct.pack("<BQIB", 28, 1, 0, len(prefix)) + prefix.encode()
        with socket.create_connection((host, int(port))) as connection, connection.makefile("rb") as answers:
            connection.sendall(b"".join(struct.pack("<I", len(it)) + it for it in (hello, request)))
            _, answer = (answers.read(*struct.unpack("<I", answers.read(4))) for _ in range(2))
        return [answer[at : at + 32] for at in range(13, len(answer), 32)] if answer[0] == 9 else None

    def is_signed(self, call, keys):
        _, headers, body = call
        return headers["Metalog-Signature"] in (
            "v1=" + hmac.new(key, body, hashlib.sha256).hexdigest() for key in keys
        )


class Calls(FunctionCase):
    def test_a_workflow_is_started_waits_and_is_woken_by_a_plain_append(self):
        server = self.serve(self.wait_once)
        self.begin(LocalCluster, "--function", f"ship/=http://localhost:{server.port}/run?a=b")
        id = 'ship/"ü"\n'
        self.assertEqual(self.do("workflows", "start", id, '{"price": 10}'), "started\n")
        self.assertEqual(self.do("workflows", "start", id, "11"), "it was started before\n")
        call = server.calls.get(timeout=PATIENCE_S)
        self.assertEqual((call[0], call[1]["Host"]), ("/run?a=b", f"localhost:{server.port}"))
        body = json.loads(call[2])
        self.assertEqual((body["id"], body["prefix"], body["timeout_ms"]), (id, "ship/", 60_000))
        self.assertIs(body["alone"], False)
        self.assertIn(body["call"], range(1, 2**53))
        self.assertTrue(self.is_signed(call, self.function_keys("ship/")))
        self.assertFalse(self.is_signed(call, self.function_keys("ship")))
        eventually("it waits", lambda: self.listed() == {id: "waiting"})
        eventually(
            "it is shown so", lambda: "waits for the event customs" in self.do("workflows", "show", id)
        )

        self.do("append", id, '{"event": "customs"}', "--id", "signal/1")
        self.await_state(id, "ended")
        self.assertEqual(self.listed(), {})
        self.assertEqual(self.do("workflows", "cancel", id), "it had ended before\n")
        self.assertIn("has ended", self.refusal("workflows", "signal", id, "customs"))
        api = Api(self.cluster.nodes("engine")[0]["http"])
        status, error = api.call("POST", "/v1/workflows/signal", b"", None, {"id": id, "event": "customs"})
        self.assertEqual((status, error["error"], error["outcome"]), (409, "ended", "not_applied"))

    def test_signals_that_nobody_takes_are_listed_and_shown(self):
        self.begin(LocalCluster)
        for id in "ship/typo", "ship/started", "ship/own":
            self.do("workflows", "signal", id, "paid", "--id", "first")
        self.do("workflows", "start", "ship/started")
        seen = self.do("append", "ship/own", "{}", "--id", "input").strip()
        self.do("append", "ship/plain", "x", "--hold")
        running = {"ship/started": "running", "ship/own": "running"}
        self.assertEqual(self.listed(), {"ship/typo": "unstarted"} | running)
        self.assertEqual(self.listed("--state", "unstarted"), {"ship/typo": "unstarted"})
        self.assertEqual(self.listed("--state", "running"), running)
        self.assertEqual(self.listed("other/"), {})
        self.do("release", "ship/typo")
        self.assertEqual(self.listed("--state", "unstarted"), {})

        self.do("workflows", "signal", "ship/own", "late", "--id", "second")
        first = {"id": "first", "event": "paid"}
        untaken = json.dumps({"count": 3, "signals": [first], "seen": int(seen)})
        self.do("append", "ship/own", untaken, "--id", "untaken")
        self.do("append", "ship/own", "{}", "--id", "result", "--end-workflow")
        shown = self.show("ship/own")
        self.assertEqual(shown["untaken"], [first, {"id": "second", "event": "late"}])
        self.assertEqual(shown["untaken_count"], 4)
        self.assertIn(
            "never took the signal second, of the event late", self.do("workflows", "show", "ship/own")
        )

    def test_a_forced_end_lists_the_signals_that_no_run_has_accounted_for(self):
        self.begin(LocalCluster)
        counts = {
            "workflow/suspend/1": '{"untaken": 2}',
            "checkpoint": '{"workflow_format": 3, "round": 1, "backlog": {"count": 2}}',
        }
        for note, data in counts.items():
            id = f"ship/{note}"
            self.do("workflows", "start", id)
            for name in "taken", "first", "second":
                self.do("workflows", "signal", id, "paid", "--id", name)
            self.do("append", id, data, "--id", note)
            self.do("workflows", "signal", id, "paid", "--id", "third")
            self.do("workflows", "cancel", id, "--force")
            shown = self.show(id)
            self.assertEqual(shown["untaken"], [{"id": "third", "event": "paid"}])
            self.assertEqual(shown["untaken_count"], 3)

    def test_the_other_engine_takes_over_and_up_changes_a_url(self):
        old, new = self.serve(self.wait_once), self.serve(self.wait_once)
        self.begin(LocalCluster)
        ids = [f"ship/{number}" for number in range(8)]
        for id in ids:
            self.do("workflows", "start", id)
        self.do("up", "--function", f"ship/=http://127.0.0.1:{old.port}")
        eventually("all wait", lambda: self.listed() == dict.fromkeys(ids, "waiting"))
        self.do("up", "--function", f"ship/=http://127.0.0.1:{new.port}")
        first, second = self.cluster.nodes("engine")
        eventually("both work", lambda: metrics([first["http"]])["dispatcher_partitions"] == 2)
        expected = "Workflows: 0 running, 8 waiting, 0 retrying, dispatched by engine0, engine1.\n"
        eventually("the status counts them", lambda: expected in self.do("status"))
        eventually(
            "so does its JSON", lambda: '"waiting": 8' in json.dumps(json.loads(self.do("status", "--json")))
        )
        os.kill(first["pid"], signal.SIGKILL)
        for id in ids:
            self.do("workflows", "signal", id, "customs", "--id", "1")
        eventually("all have ended", lambda: not self.listed())
        eventually("the new URL has had the calls", lambda: new.calls.qsize() >= len(ids))
        eventually("it has them all", lambda: metrics([second["http"]])["dispatcher_partitions"] == 4)

    def test_each_call_has_the_starts_trace_and_is_counted_for_its_function(self):
        trace = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
        server = self.serve(self.wait_once)
        self.begin(LocalCluster, "--function", f"ship/=http://localhost:{server.port}", engines=1)
        url = self.cluster.nodes("engine")[0]["http"]
        self.do("workflows", "start", "ship/flag", "--traceparent", trace)
        self.assertIn("W3C", self.refusal("workflows", "start", "ship/bad", "--traceparent", "00-1"))
        for id, header in ("ship/header", trace), ("ship/unreadable", trace[:-1] + "x"):
            start = Request(f"{url}/v1/workflows/start?id={id}", b"", {"traceparent": header})
            urlopen(start, timeout=PATIENCE_S).close()
        for id in (expected := {"ship/flag": trace, "ship/header": trace, "ship/unreadable": None}):
            self.await_state(id, "waiting")
            self.do("workflows", "signal", id, "customs")
            self.await_state(id, "ended")
        for _, headers, body in (server.calls.get(timeout=PATIENCE_S) for _ in range(6)):
            self.assertEqual(headers["traceparent"], expected[json.loads(body)["id"]])
        self.assertRegex(
            fetch(f"{url}/metrics")[1], r'function_calls_total{function="ship/",version=""} [1-9]'
        )

    def test_each_way_to_fail_is_recorded_and_no_redirect_is_followed(self):
        elsewhere = self.serve(self.wait_once)
        over = threading.Event()
        self.addCleanup(over.set)
        answers = {
            "ship/error": b"HTTP/1.1 500 x\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nno\xff\n\r\n0\r\n\r\n",
            "ship/long": b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 503 x\r\nConnection: close\r\n\r\n"
            + b"y" * 99_999,
            "ship/moved": b"HTTP/1.1 307 x\r\nContent-Length: 0\r\nLocation: http://127.0.0.1:%d\r\n\r\n"
            % elsewhere.port,
            "ship/page": b"HTTP/1.1 410 Gone\r\nContent-Length: 0\r\n\r\n",
            "ship/gone": b"HTTP/1.1 410 Gone\r\nContent-Length: 0\r\nMetalog-Workflow: gone\r\n\r\n",
            "ship/garbage": b"not HTTP, close\r\n\r\n",
            "ship/idle": DONE,
        }
        server = self.serve(lambda call: answers.get(call["id"]) or (over.wait() and b"close"))
        unused = socket.socket()
        self.addCleanup(unused.close)
        unused.bind(("127.0.0.1", 0))
        self.begin(
            LocalCluster,
            *("--function", f"ship/=http://127.0.0.1:{server.port}"),
            *("--function", f"ship/down=http://127.0.0.1:{unused.getsockname()[1]}"),
            *("--set", "dispatcher.timeout=2s"),
        )
        errors = {
            "ship/error": "HTTP 500: no\ufffd$",
            "ship/long": "HTTP 503: " + "y" * 1000 + "$",
            "ship/moved": f"HTTP 307 (redirects aren't followed) to http://127.0.0.1:{elsewhere.port}",
            "ship/page": "HTTP 410",
            "ship/garbage": "no answer from 127.0.0.1",
            "ship/gone": "does its client use this cluster?",
            "ship/idle": "neither suspended nor ended",
            "ship/hangs": "no answer within 2 s",
            "ship/down": "Connection refused",
        }
        for id in errors:
            self.do("workflows", "start", id)
        for id, error in errors.items():
            self.await_error(id, error)
        eventually("only those are left", lambda: self.listed() == dict.fromkeys(errors, "retrying"))
        self.assertTrue(elsewhere.calls.empty())
        self.assertEqual(self.do("workflows", "retry", "ship/down"), "retried\n")
        self.assertEqual(self.do("workflows", "cancel", "ship/down", "--force"), "cancelled\n")
        self.assertNotIn("ship/down", self.listed())

    def test_a_restore_brings_a_waiting_workflow_back_also_under_engines_that_were_left_running(self):
        server = self.serve(self.wait_once)
        self.begin(LocalCluster, "--function", f"ship/=http://127.0.0.1:{server.port}")
        self.do("workflows", "start", "ship/1")
        self.await_state("ship/1", "waiting")
        self.do("backup", str(self.cluster.dir / "backup"))
        self.do("workflows", "signal", "ship/1", "customs")
        self.await_state("ship/1", "ended")
        eventually("the dispatchers know", lambda: "0 running, 0 waiting" in self.do("status"))
        # Without their files, these count as engines of another host.
        pid_files = list(self.cluster.dir.glob("run/engine*.pid"))
        for file in pid_files:
            file.rename(file.with_suffix(".hidden"))
        try:
            self.do("down")
            self.do("restore", str(self.cluster.dir / "backup"))
        finally:
            for file in pid_files:
                file.with_suffix(".hidden").rename(file)
        self.do("up")
        self.assertEqual(self.listed(), {"ship/1": "waiting"})
        self.do("workflows", "signal", "ship/1", "customs")
        self.assertIn("paused", self.do("functions", "list"))
        eventually("nothing serves it", lambda: self.show("ship/1")["unserved"])
        self.do("functions", "resume")
        self.await_state("ship/1", "ended")
        self.do("trim", "--before", str(int(self.do("tail")) + 1))
        self.assertIn("configured", self.do("functions", "list"))

    def add_functions(self, functions):
        """Each prefix's further lines."""
        self.do("down")
        with (self.cluster.dir / "cluster.toml").open("a") as config:
            for prefix, lines in functions.items():
                config.write(f'[[function]]\nprefix = "{prefix}"\n{lines}\n')

    def certify(self, name, extension, issuer=None):
        key, certificate = self.cluster.dir / f"{name}.key", self.cluster.dir / f"{name}.pem"
        request = f"openssl req -x509 -newkey ed25519 -nodes -subj /CN={name} -addext {extension}".split()
        request += ["-CA", issuer[0], "-CAkey", issuer[1]] if issuer else []
        subprocess.run([*request, "-keyout", key, "-out", certificate], check=True, capture_output=True)
        return certificate, key

    def test_https_checks_the_authority_and_the_name_and_says_which_is_wrong(self):
        self.begin(LocalCluster)
        issuer = self.certify("issuer", "keyUsage=keyCertSign", self.certify("root", "keyUsage=keyCertSign"))
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(*self.certify("function", "subjectAltName=DNS:ship.localhost", issuer))
        port = self.serve(self.wait_once, tls).port
        trust = 'ca_file = "issuer.pem"'
        self.add_functions(
            {
                "good": f'url = "https://ship.localhost:{port}"\n{trust}',
                "name": f'url = "https://localhost:{port}"\n{trust}',
                "address": f'url = "https://127.0.0.1:{port}"\n{trust}',
                "who": f'url = "https://ship.localhost:{port}"',
            }
        )
        self.do("up")
        for id in "good", "name", "address", "who":
            self.do("workflows", "start", id)
        self.await_state("good", "waiting")
        self.do("workflows", "signal", "good", "customs")
        self.await_state("good", "ended")
        self.await_error("name", "hostname mismatch")
        self.await_error("address", "IP address mismatch")
        self.await_error("who", "unable to get local issuer certificate")

    def test_calls_carry_the_configured_headers_which_outlast_a_change_of_the_url(self):
        server = self.serve(self.wait_once)
        self.begin(LocalCluster)
        headers = r'headers = { "X-Key.1" = "a \"b\" \\", host = "ship.test", Empty = "" }'
        self.add_functions({"ship/": f'url = "http://127.0.0.1:1"\n{headers}'})
        file = self.cluster.dir / "cluster.toml"
        file.chmod(0o600)
        self.do("up", "--function", f"ship/=http://127.0.0.1:{server.port}")
        self.assertEqual(file.stat().st_mode & 0o777, 0o600)
        self.do("workflows", "start", "ship/1")
        got = server.calls.get(timeout=PATIENCE_S)[1]
        self.assertEqual((got["X-Key.1"], got.get_all("Host"), got["Empty"]), ('a "b" \\', ["ship.test"], ""))

        self.do("down")
        sound = file.read_text()
        self.addCleanup(file.write_text, sound)
        for line, cause in (
            (r'headers.X = "a\r\nY: b"', "line break"),
            ('headers."X Y" = "a"', "name"),
            ('headers.content-length = "1"', "can't be set"),
            ('headers.HOST = "a"', "twice"),
            ("headers.X = 1", "text"),
        ):
            file.write_text(sound.replace('prefix = "ship/"', f'prefix = "ship/"\n{line}'))
            self.assertIn(cause, self.refusal("up"))

    def test_a_function_that_answers_with_retry_after_is_left_alone(self):
        answers = [b"HTTP/1.1 429 x\r\nRetry-After: 3600\r\nContent-Length: 0\r\n\r\n"]
        server = self.serve(lambda call: answers.pop() if answers else self.wait_once(call))
        self.begin(
            LocalCluster,
            "--function",
            f"ship/=http://127.0.0.1:{server.port}",
            engines=1,
        )
        engines = [node["http"] for node in self.cluster.nodes("engine")]
        eventually("the first has them all", lambda: metrics(engines[:1])["dispatcher_partitions"] == 4)
        self.do("workflows", "start", "ship/1")
        self.await_error("ship/1", "HTTP 429")
        self.do("workflows", "start", "ship/2")
        eventually("both are queued", lambda: metrics(engines[:1])["dispatcher_backlog"] == 2)
        self.assertEqual(server.calls.qsize(), 1)
        self.do("workflows", "retry", "ship/1")
        self.await_state("ship/1", "waiting")

    def test_a_call_that_crosses_the_close_of_an_idle_connection_is_sent_again(self):
        answers = [None, b"HTTP/1.1 408 x\r\nConnection: close\r\n\r\n", None]
        server = self.serve(lambda call: answers.pop() or self.wait_once(call))
        self.begin(
            LocalCluster,
            "--function",
            f"ship/=http://127.0.0.1:{server.port}",
            engines=1,
        )
        engine = self.cluster.nodes("engine")[0]["http"]
        eventually("the first has them all", lambda: metrics([engine])["dispatcher_partitions"] == 4)
        self.do("workflows", "start", "ship/1")
        self.await_state("ship/1", "waiting")
        self.do("workflows", "signal", "ship/1", "customs")
        self.await_state("ship/1", "ended")
        self.assertIsNone(self.show("ship/1")["last_error"])

    def test_removing_the_last_function_releases_the_dispatchers_tags(self):
        self.begin(SecureCluster, "--function", "ship/=http://127.0.0.1:1")
        eventually("they hold their tags", lambda: len(self.do("held", "$workflows/").splitlines()) == 8)
        self.assertNotIn("$workflows/", self.do("held"))
        self.cluster.run("down")
        file = self.cluster.dir / "cluster.toml"
        file.write_text(
            file.read_text().replace('[[function]]\nprefix = "ship/"\nurl = "http://127.0.0.1:1"\n', "")
        )
        self.cluster.run("up")
        eventually("they are released", lambda: not self.do("held", "$workflows/"))

    def test_workflows_are_listed_though_their_notes_were_trimmed_before_any_dispatcher_ran(self):
        self.begin(LocalCluster, "--set", "retention.ids=0")
        expected = {}
        for flags in [], ["--forget"]:
            for state, note in ("running", "signal/1"), ("waiting", "workflow/suspend/1"), (None, "result"):
                id = f"ship/{state}{len(flags)}"
                self.do("workflows", "start", id)
                last = int(
                    self.do("append", id, "{}", "--id", note, *["--end-workflow"] * (note == "result"))
                )
                expected |= {id: state} if state else {}
            self.do("trim", "--before", str(last + 1), *flags)
            self.assertEqual(self.listed(), expected)
            self.assertEqual(len(self.listed("--state", "waiting")), len(expected) / 2)

    def test_an_error_is_shown_only_until_a_run_has_got_past_it(self):
        self.begin(LocalCluster)
        self.do("workflows", "start", "ship/1")
        waiting = "ship/1 is waiting\nno function serves it: none has its prefix, or that one is paused"
        for note, shown in ("workflow/suspend/1", waiting), ("result", "ship/1 has ended"):
            self.do("append", "ship/1", '{"error": "no paper"}', "--id", f"workflow/failure/{note}")
            self.do("append", "ship/1", "{}", "--id", f"signal/{note}")
            self.assertEqual(self.show("ship/1")["last_error"]["error"], "no paper")
            self.do("append", "ship/1", "{}", "--id", note, *["--end-workflow"] * (note == "result"))
            self.assertIsNone(self.show("ship/1")["last_error"])
            self.assertEqual(self.do("workflows", "show", "ship/1").split("\n\n")[0], shown)

    def test_the_checker_takes_the_dispatchers_records_for_no_breach_but_a_strangers(self):
        self.begin(LocalCluster, "--function", "ship/=http://127.0.0.1:1")
        eventually("they hold their tags", lambda: self.do("held", "$workflows/"))
        history = self.cluster.dir / "history"
        self.do("record", str(history), "--seconds", "1")
        self.assertIn("$workflows/", history.read_text())
        check = [METALOG, "check", history]
        self.assertIn(b"No breach", subprocess.run(check, capture_output=True, check=True).stdout)
        history.write_text(history.read_text().replace("$workflows/dispatchers", "stranger"))
        self.assertIn(b"no one appended", subprocess.run(check, capture_output=True, check=False).stdout)

    def test_config_takes_functions_as_up_does(self):
        with tempfile.TemporaryDirectory() as folder:
            hosts, out = Path(folder, "hosts"), Path(folder, "cluster.toml")
            hosts.write_text("a.test\nb.test\nc.test\n")
            command = [METALOG, "config", hosts, "--out", out, "--function"]
            for flag in "ship/", "ship/*=http://ship.test":
                self.assertGreater(
                    subprocess.run([*command, flag], capture_output=True, check=False).returncode, 0
                )
            subprocess.run([*command, "ship/=https://ship.test/?a=b"], capture_output=True, check=True)
            functions = tomllib.loads(out.read_text())["function"]
        self.assertEqual(functions, [{"prefix": "ship/", "url": "https://ship.test/?a=b"}])

    def test_http_and_the_command_line_refuse_what_a_run_could_not_read(self):
        self.begin(LocalCluster)
        api = Api(self.cluster.nodes("engine")[0]["http"])

        def post(verb, body=b"", key=None, **query):
            query |= {"upto": api.get("/v1/tail")[1]["seq"]} if verb == "cancel" else {}
            return api.call("POST", f"/v1/workflows/{verb}", body, key and {"Idempotency-Key": key}, query)

        for bad in (
            b"cleared",
            b"1 2",
            b"1\0",
            b"1e999",
            b"[" * 500 + b"]" * 500,
            "7".encode("utf-16"),
            b'"\xff"',
        ):
            self.assertEqual(post("start", bad, id="ship/1")[0], 400, bad)
            self.assertEqual(post("signal", bad, id="ship/1", event="e")[0], 400, bad)
        self.assertEqual([post(verb)[0] for verb in ("start", "signal", "cancel")], [400] * 3)
        self.assertEqual((post("signal", id="ship/1")[0], post("cancel", id="ship/1")[0]), (400, 400))
        self.assertIn("double quotes", self.refusal("workflows", "signal", "ship/1", "customs", "cleared"))
        self.assertIn("no workflow", self.refusal("workflows", "show", "ship/1"))
        self.assertEqual(self.do("tail"), "0\n")

        deep = b"[" * 498 + b"{}," * 300_000 + rb'"\"[[[", []' + b"]" * 498
        self.assertEqual([post("signal", deep, "k", id="ship/1", event="e")[0] for _ in range(2)], [201, 200])
        self.assertEqual(self.show("ship/1")["state"], "unstarted")
        big = b"\xef\xbb\xbf123456789012345678901234567890\r\n"
        self.assertEqual(post("start", big, id="ship/1", name="ship"), (201, {"started": True}))
        self.assertEqual(post("start", id="ship/1"), (200, {"started": False}))
        self.assertIn('{"value":123456789012345678901234567890', self.do("read", "ship/1", "--id", "input"))
        self.assertEqual(post("cancel", id="ship/1", reason="late"), (200, {"cancelled": True}))
        self.assertTrue(self.show("ship/1")["cancelled"])

        for flag, cause in (
            ("ship/", "PREFIX=URL"),
            ("a=ftp://localhost", "isn't a URL"),
            ("a=https://.localhost", "isn't a URL"),
            ("a*=http://localhost", "*"),
        ):
            self.assertIn(cause, self.refusal("up", "--function", flag))

    def test_tokens_and_a_change_of_the_secret(self):
        server = self.serve(self.wait_once)
        self.begin(SecureCluster, "--function", f"ship/=http://127.0.0.1:{server.port}")
        broker = self.cluster.token("--signal", "ship/")
        self.do("workflows", "start", "ship/1")
        self.await_state("ship/1", "waiting")
        keys = self.function_keys("ship/", self.cluster.token("--read", "ship/", "--append", "ship/"))
        self.assertTrue(self.is_signed(server.calls.get(timeout=PATIENCE_S), keys))
        self.assertIsNone(self.function_keys("ship/", broker))
        for forged in ("append", "ship/1", "{}", "--id", "step/charge"), ("workflows", "start", "ship/2"):
            self.assertIn("may only signal", self.refusal(*forged, "--token", broker))
        self.cluster.run("workflows", "signal", "ship/1", "customs", "--token", broker)
        self.await_state("ship/1", "ended")
        self.assertIn("has ended", self.refusal("workflows", "signal", "ship/1", "e", "--token", broker))

        urls = [node["http"] for node in self.cluster.nodes()]
        for step in "--add", "--promote", "--retire":
            advice = metalog("secret", self.cluster.secret, step)
            for url in urls:
                eventually(
                    step,
                    lambda url=url, advice=advice: f" {metrics([url])['secrets_fingerprint']:.0f}," in advice,
                )
            self.flags = ["--token", self.cluster.token("--all")]
        self.do("workflows", "start", "ship/3")
        while b"ship/3" not in (call := server.calls.get(timeout=PATIENCE_S))[2]:
            pass
        self.assertFalse(self.is_signed(call, keys))
        self.assertTrue(self.is_signed(call, self.function_keys("ship/", self.flags[1])))
