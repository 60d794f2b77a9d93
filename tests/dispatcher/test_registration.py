"""An admin adds, changes and removes functions while the cluster runs."""

import json
import threading
import time

import test_calls
from api import Api
from local_cluster import LocalCluster
from secure_cluster import SecureCluster
from watching import eventually


class Registration(test_calls.FunctionCase):
    def states(self):
        functions = json.loads(self.do("functions", "list", "--json"))["functions"]
        return {it["prefix"]: it["state"] for it in functions}

    def test_the_first_function_outlasts_trims_and_restarts_and_the_last_leaves_nothing_held(self):
        self.begin(LocalCluster)
        url = f"http://127.0.0.1:{self.serve(self.wait_once).port}/"
        for id in "ship/1", "ship/2":
            self.do("workflows", "start", id)
            self.do("functions", "register", "ship/", url)
            self.await_state(id, "waiting")
            self.do("trim", "--before", str(int(self.do("tail")) + 1))
            self.cluster.run("down")
            self.cluster.run("up")
            self.do("workflows", "signal", id, "customs")
            self.await_state(id, "ended")
            self.assertEqual(self.do("functions", "remove", "ship/"), "")
            eventually("nothing is held", lambda: not self.do("held", "$workflows/"))
            self.do("trim", "--before", str(int(self.do("tail")) + 1))

    def test_a_call_keeps_its_place_while_its_function_is_removed_and_registered_again(self):
        admitted, has_ended = [], threading.Event()
        self.addCleanup(has_ended.set)

        def limited(call):
            if call.get("places"):
                admitted.append((call["id"], has_ended.is_set()))
                has_ended.wait()
                self.do("append", call["id"], "{}", "--id", "result", "--end-workflow")
            else:
                last = self.show(call["id"])["history"][-1]["seq"]
                self.do("append", call["id"], '{"limit": "dhl"}', "--id", f"workflow/suspend/{last}")
            return test_calls.DONE

        self.begin(LocalCluster, engines=1)
        url = f"http://127.0.0.1:{self.serve(limited).port}/"
        register = "functions", "register", "ship/", url, "--call-timeout", "600"
        self.do(*register)
        self.do("limits", "set", "ship/", "dhl", "--concurrency", "1")
        self.do("workflows", "start", "ship/1")
        eventually("the first has the place", lambda: admitted)
        self.do("functions", "remove", "ship/")
        time.sleep(2)  # For the dispatcher to see that. On a slow machine the test only proves less.
        self.do(*register)
        self.do("workflows", "start", "ship/2")
        self.await_state("ship/2", "waiting")
        time.sleep(2)
        has_ended.set()
        self.await_state("ship/2", "ended")
        self.assertEqual(admitted, [("ship/1", False), ("ship/2", True)])

    def test_instances_that_register_the_same_share_one_date(self):
        self.begin(LocalCluster)
        api = Api(self.cluster.nodes("engine")[0]["http"])
        path = f"/v1/functions?since=1&upto={int(self.do('tail'))}&timeout={test_calls.PATIENCE_S}"
        path += f"&prefix=ship/&url=http://127.0.0.1:{self.serve(self.wait_once).port}/"
        statuses = [api.raw("PUT", path + version)[0] for version in ("new", "new", "old")]
        self.assertEqual(statuses, [200, 200, 409])

    def test_a_restore_pauses_it_and_no_other_function_gets_its_workflows(self):
        self.begin(LocalCluster)
        own, other = self.serve(self.wait_once), self.serve(self.wait_once)
        self.do("functions", "register", "ship/", f"http://127.0.0.1:{own.port}/")
        backup = str(self.cluster.dir / "backup")
        for command in ("backup", backup), ("down",), ("restore", backup), ("up",), ("down",), ("up",):
            self.do(*command)
        self.assertEqual(self.states(), {"ship/": "paused"})
        for prefix in "ship/", "ship/abroad/":
            self.do("functions", "register", prefix, f"http://127.0.0.1:{own.port}/")
        self.assertEqual(self.states(), {"ship/": "paused", "ship/abroad/": "paused"})
        self.do("workflows", "start", "ship/1")
        self.do("functions", "register", "", f"http://127.0.0.1:{other.port}/")
        self.do("workflows", "start", "bill/1")
        self.await_state("bill/1", "waiting")
        eventually("nothing serves it", lambda: self.show("ship/1")["unserved"])
        self.assertEqual(self.show("ship/1")["state"], "running")
        self.do("functions", "resume")
        self.await_state("ship/1", "waiting")
        self.assertNotIn("ship/1", [json.loads(body)["id"] for _, _, body in list(other.calls.queue)])

    def test_a_workflow_that_starts_right_afterwards_never_gets_a_shorter_prefixs_function(self):
        own, other = (self.serve(lambda _: test_calls.DONE) for _ in range(2))
        self.begin(LocalCluster, "--function", f"=http://127.0.0.1:{other.port}/")
        self.do("workflows", "start", "bill/1")
        other.calls.get(timeout=test_calls.PATIENCE_S)
        ids = {f"ship{n}/1" for n in range(5)}
        for id in ids:
            self.do("functions", "register", id[:-1], f"http://127.0.0.1:{own.port}/")
            self.do("workflows", "start", id)

        def called(server):
            return {json.loads(body)["id"] for _, _, body in list(server.calls.queue)}

        eventually("all are called", lambda: called(own) == ids)
        self.assertEqual(called(other), {"bill/1"})

    def test_workflows_are_found_though_a_trim_took_their_notes_while_there_was_no_function(self):
        self.begin(LocalCluster)
        for id, customer in ("ship/1", "acme"), ("ship/2", "zeta"), ("ship/3", "acme"):
            self.do("workflows", "start", id, "--label", f"customer={customer}")
        self.do("append", "ship/own", '{"workflow_format": 5}', "--id", "input", "--hold")
        self.do("trim", "--before", str(int(self.do("tail")) + 1))
        self.do("workflows", "start", "ship/4", "--label", "customer=acme")
        self.assertEqual(list(self.listed("--long")), ["ship/1", "ship/2", "ship/3", "ship/4", "ship/own"])
        self.assertEqual(list(self.listed("--limit", "2")), ["ship/1", "ship/2"])
        self.do("workflows", "cancel", "--label", "customer=acme", "--force")
        self.assertEqual(sorted(self.listed()), ["ship/2", "ship/own"])

    def test_only_an_admin_registers_and_the_files_headers_go_only_to_their_own_server(self):
        own, other = self.serve(self.wait_once), self.serve(self.wait_once)
        self.begin(SecureCluster, "--function", f"file/=http://127.0.0.1:{own.port}/file")
        self.cluster.run("down")
        file = self.cluster.dir / "cluster.toml"
        file.write_text(file.read_text().replace('"file/"', '"file/"\nheaders.X-Key = "secret"'))
        self.cluster.run("up")
        api = Api(self.cluster.nodes("engine")[0]["http"])

        def call(method, key, token=self.flags[1], path="/v1/functions", **query):
            return api.call(
                method, path, None, {"Authorization": f"Bearer {token}", "Idempotency-Key": key}, query
            )[0]

        url, tenant = f"http://127.0.0.1:{own.port}", self.cluster.token("--read", "*", "--append", "*")
        self.assertEqual(call("PUT", "k", tenant, url=url), 403)
        self.assertEqual([call(method, "k", tenant) for method in ("GET", "DELETE")], [403, 403])
        self.assertEqual(call("POST", "k", tenant, "/v1/functions/resume"), 403)
        for bad in (
            {"prefix": "file/"},
            {"prefix": "a*"},
            {"url": "ftp://a"},
            {"concurrency": 0},
            {"call_timeout": 0},
        ):
            self.assertEqual(call("PUT", "k", **{"url": url} | bad), 400)
        self.assertEqual(self.states(), {"file/": "configured"})

        # The last is a late repeat, and must not bring the first URL back.
        for key, prefix, port in (
            ("1", "b/", own.port),
            ("2", "b/", other.port),
            ("3", "a/", own.port),
            ("1", "b/", own.port),
        ):
            self.assertEqual(call("PUT", key, prefix=prefix, url=f"http://127.0.0.1:{port}/new"), 200)
        self.assertIn(f"b/*\thttp://127.0.0.1:{other.port}/new", self.do("functions", "list"))
        self.do("functions", "register", "c/", f"http://127.0.0.1:{other.port}/new")
        for prefix, server, header in ("a/", own, "secret"), ("c/", other, None):
            self.do("workflows", "start", f"{prefix}1")
            path, headers, _ = server.calls.get(timeout=test_calls.PATIENCE_S)
            self.assertEqual((path, headers["X-Key"]), ("/new", header))
