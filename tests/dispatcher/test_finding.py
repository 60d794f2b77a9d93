"""Tenants list, show, retry and cancel their own workflows, over HTTP and on the command line."""

import json
from concurrent.futures import ThreadPoolExecutor

import test_calls
from api import Api
from secure_cluster import SecureCluster
from watching import eventually

TRACE = b"Error: no \x1b[1mpaper\n    at print"
BROKEN = b"HTTP/1.1 500 x\r\nMetalog-Step: print%%20label\r\nContent-Length: %d\r\n\r\n" % len(TRACE) + TRACE


class Finding(test_calls.FunctionCase):
    def setUp(self):
        server = self.serve(lambda call: BROKEN if "stuck" in call["id"] else self.wait_once(call))
        functions = (f"--function={tenant}/ship/=http://127.0.0.1:{server.port}" for tenant in "ab")
        self.begin(SecureCluster, *functions)
        self.api = Api(self.cluster.nodes("engine")[0]["http"])
        self.token = self.cluster.token("--read", "a/", "--append", "a/")
        for id in "a/ship/1", "a/ship/2", "a/ship/stuck", "b/ship/1", "b/ship/stuck":
            self.do("workflows", "start", id, "--label", "customer=" + ("zeta" if "2" in id else "a&c=me ü"))
            self.await_state(id, "retrying" if "stuck" in id else "waiting")

    def call(self, method, verb="", token=None, **query):
        headers = {"Authorization": f"Bearer {token or self.token}"}
        return self.api.call(method, "/v1/workflows" + verb, None, headers, query)

    def ids(self, method="GET", verb="", **query):
        status, page = self.call(method, verb, limit=1, **query)
        self.assertEqual(status, 200, page)
        rest = self.ids(method, verb, **query | {"cursor": page["cursor"]}) if page["cursor"] else []
        return [row["id"] for row in page["workflows"]] + rest

    def own(self, *arguments):
        return self.cluster.run("workflows", *arguments, "--token", self.token)

    def test_a_tenant_stops_the_steps_and_closes_the_signals_of_its_own(self):
        def with_note(note):
            histories = {id: self.show(id)["history"] for id in sorted(self.listed())}
            return [id for id, records in histories.items() if any(it["id"] == note for it in records)]

        upto, one = int(self.do("tail")), {"id": "a/ship/stuck"}
        self.assertEqual(
            self.call("POST", "/cancel", stop_steps="true", force="true", upto=upto, **one)[0], 400
        )
        self.refusal("workflows", "cancel", "a/ship/stuck", "--stop-steps", "--force", *self.flags)
        self.assertEqual(self.call("POST", "/close-signals", id="b/ship/1", upto=upto)[0], 403)
        self.assertEqual(self.call("POST", "/close-signals", id="a/ship/none", upto=upto)[0], 400)
        for _ in range(2):
            self.assertEqual(self.own("close-signals", "a/ship/1"), "closed\n")
            self.assertEqual(self.call("POST", "/close-signals", upto=upto, **one), (200, {"closed": True}))
        self.assertEqual(with_note("workflow/closed"), ["a/ship/1", "a/ship/stuck"])
        self.refusal("workflows", "signal", "a/ship/1", "customs", *self.flags)

        ids = [f"a/ship/stuck/{way}" for way in ("all", "command", "http")]
        for id in ids:
            self.own("start", id)
        self.own("cancel", ids[0])
        self.assertIn("`--stop-steps` would stop", self.own("show", ids[0]))
        for _ in range(2):
            self.own("cancel", "--prefix", ids[0], "--stop-steps")
            self.assertEqual(self.own("cancel", ids[1], "--stop-steps"), "cancelled\n")
            answer = self.call("POST", "/cancel", id=ids[2], stop_steps="true", upto=int(self.do("tail")))
            self.assertEqual(answer, (200, {"cancelled": True}))
        self.assertEqual([with_note("workflow/cancel"), with_note("workflow/cancel/steps")], [ids, ids])
        self.assertIn("also stops plain steps", self.own("show", ids[0]))
        self.assertIn("refuses further signals", self.own("show", "a/ship/1"))

    def test_a_tenant_finds_and_sees_only_its_own(self):
        self.assertEqual(self.ids(), ["a/ship/1", "a/ship/2", "a/ship/stuck"])
        self.assertEqual(self.ids(label="customer=a&c=me ü"), ["a/ship/1", "a/ship/stuck"])
        self.assertEqual(self.ids(idle_for=86_400), [])
        (row,) = self.call("GET", state="retrying")[1]["workflows"]
        self.assertEqual((row["step"], row["labels"]), ("print label", {"customer": "a&c=me ü"}))
        self.assertEqual(len(self.own("list").splitlines()), 3)
        self.assertEqual(self.own("list", "--idle-for", "1d"), "")
        self.assertRegex(
            self.own("list", "a/ship/s", "--label", "customer=a&c=me ü"),
            r"^a/ship/stuck\tretrying\t.*\tstep print label\tHTTP 500: Error: no \\u001b\[1mpaper\n$",
        )
        self.assertRegex(
            self.own("show", "a/ship/stuck"), r"in the step print label .*:\n  HTTP 500.*\n      at print\n"
        )
        for verb, query in (
            ("", {"prefix": "b/"}),
            ("/show", {"id": "b/ship/1"}),
            ("/result", {"id": "b/ship/1"}),
        ):
            self.assertEqual(self.call("GET", verb, **query)[0], 403)
        self.assertEqual(self.call("GET", token=self.cluster.token("--append", "a/"))[0], 403)
        self.assertEqual(self.call("GET", "/show", id="a/none")[0], 404)
        for bad in {"state": "lost"}, {"label": "x"}, {"limit": 0}, {"state": "failed", "cursor": "a/"}:
            self.assertEqual(self.call("GET", **bad)[0], 400)
        self.assertEqual(self.call("POST", "/start", id="a/x", label=[f"{n}=1" for n in range(9)])[0], 400)

        self.own("start", "a/shp/9")
        self.assertIn("no function serves it", self.own("show", "a/shp/9"))
        self.assertFalse(self.call("GET", "/show", id="a/ship/1")[1]["unserved"])

    def test_results_are_awaited_and_failures_are_listed(self):
        self.assertEqual(self.call("GET", "/result", id="a/ship/1"), (202, {"state": "unfinished"}))
        failure = '{"error": "declined", "step": "charge"}'
        with ThreadPoolExecutor() as pool:
            awaited = pool.submit(self.call, "GET", "/result", id="a/ship/2", wait=50)
            for id, result in (
                ("a/ship/1", failure),
                ("b/ship/1", failure),
                ("a/ship/2", '{"value": ["\\ud83c"]}'),
            ):
                self.do("append", id, result, "--id", "result", "--end-workflow")
            self.assertEqual(awaited.result()[1]["result"], ["\ud83c"])
        self.assertEqual(self.call("GET", "/result", id="a/ship/1")[1]["step"], "charge")
        eventually("it is listed", lambda: self.ids(state="failed") == ["a/ship/1"])
        eventually("by its label too", lambda: self.ids(state="ended", label="customer=zeta") == ["a/ship/2"])
        self.assertEqual(self.ids(state="ended"), ["a/ship/2", "a/ship/1"])
        self.assertEqual(json.loads(self.own("list", "--state", "failed", "--json"))["error"], "declined")
        self.assertEqual(self.show("a/ship/1")["outcome"], "failed")

    def test_bulk_calls_reach_just_what_their_dry_run_lists(self):
        def notes(id):
            return " ".join(record["id"] for record in self.show(id)["history"])

        label = "--label", "customer=a&c=me ü"
        self.assertEqual(len(self.own("cancel", *label, "--force", "--dry-run").splitlines()), 2)
        self.assertEqual(len(self.listed()), 5)
        self.own("retry", "--state", "retrying")
        self.assertEqual([id for id in self.listed() if "workflow/retry/" in notes(id)], ["a/ship/stuck"])

        upto = int(self.do("tail"))
        self.own("start", "a/ship/later", *label)
        self.assertEqual(self.call("POST", "/cancel-all", prefix="a/")[0], 400)
        self.assertEqual(self.call("POST", "/cancel-all", upto=upto)[0], 400)
        reader = self.cluster.token("--read", "*")
        for verb in "/cancel-all", "/retry-all":
            self.assertEqual(self.call("POST", verb, reader, prefix="b/", upto=upto)[0], 403)
        self.assertEqual(self.call("POST", "/retry", id="b/ship/1")[0], 403)
        self.assertEqual(self.call("POST", "/retry", id="a/ship/2"), (200, {"retried": True}))
        for flags in [], ["a/ship/1", "--dry-run"], ["--prefix", ""]:
            self.refusal("workflows", "cancel", *flags, *self.flags)
        cancelled = self.ids("POST", "/cancel-all", label=label[1], force="true", upto=upto)
        self.assertEqual(cancelled, ["a/ship/1", "a/ship/stuck"])
        self.assertEqual(sorted(self.listed()), ["a/ship/2", "a/ship/later", "b/ship/1", "b/ship/stuck"])
        eventually("they are listed", lambda: sorted(self.ids(state="cancelled")) == cancelled)

    def test_a_bulk_call_spares_later_matches_and_its_repeat_names_the_same(self):
        upto = int(self.do("tail"))
        self.do("append", "a/ship/1", '{"attempt": 60000}', "--id", "workflow/failure/x")
        self.assertEqual(self.ids(state="retrying"), ["a/ship/1", "a/ship/stuck"])
        for _ in range(2):
            cancelled = self.ids("POST", "/cancel-all", state="retrying", force="true", upto=upto)
            self.assertEqual(cancelled, ["a/ship/stuck"])
        self.assertEqual(self.ids(), ["a/ship/1", "a/ship/2"])

    def test_idle_times_count_up_to_a_bulk_calls_date(self):
        self.own("start", "a/unserved")
        upto = int(self.do("tail"))
        self.own("start", "a/later")
        active = {row["id"]: row["active"] for row in self.call("GET")[1]["workflows"]}
        query = {"prefix": "a/u", "idle_for": (active["a/later"] - active["a/unserved"] + 500) / 1000}
        eventually("it has been idle for so long", lambda: self.ids(**query))
        self.assertEqual(self.ids("POST", "/cancel-all", **query, upto=upto), [])
        self.assertEqual(self.ids("POST", "/cancel-all", **query, upto=int(self.do("tail"))), ["a/unserved"])

    def test_a_bulk_call_goes_on_past_what_it_cannot_reach_and_then_fails(self):
        token = self.cluster.token("--read", "*", "--append", "b/")
        query, reached = {"state": "waiting", "force": "true", "upto": int(self.do("tail")), "limit": 1}, []
        while (answer := self.call("POST", "/cancel-all", token, **query))[0] == 200:
            reached += [row["id"] for row in answer[1]["workflows"]]
            query["cursor"] = answer[1]["cursor"]
            self.assertIsNotNone(query["cursor"])
        self.assertEqual((reached, answer[0]), (["b/ship/1"], 403))
        self.assertIn("but 2, such as a/ship/1", answer[1]["message"])

    def test_a_result_is_awaited_though_the_first_round_is_trimmed(self):
        seq = int(self.do("append", id := "a/ship/1", '{"round": 1, "started": true}', "--id", "checkpoint"))
        self.do("release", id, "--before", str(seq))
        self.do("trim", "--before", str(seq + 1))
        self.assertEqual(self.call("GET", "/result", id=id, wait=0.1)[0], 202)
        self.do("append", id, '{"value": 5}', "--id", "result", "--end-workflow")
        self.assertEqual(self.call("GET", "/result", id=id)[1]["result"], 5)
