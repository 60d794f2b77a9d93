"""What a token may do with the dispatchers' tags, and with the keys of functions."""

import json

import test_calls
from api import Api
from secure_cluster import SecureCluster, metalog
from watching import eventually, metrics


class Tenants(test_calls.FunctionCase):
    def setUp(self):
        server = self.serve(self.wait_once)
        self.begin(SecureCluster, "--function", f"payroll/=http://127.0.0.1:{server.port}")

    def note_tags(self):
        tags = (json.loads(line)["tag"] for line in self.do("held", "$workflows/", "--json").splitlines())
        return [tag for tag in tags if not tag.endswith("/table")]

    def test_no_token_writes_to_the_dispatchers_tags_and_only_an_admin_releases_them(self):
        eventually("they hold their tags", self.note_tags)
        tag = self.note_tags()[0]
        self.assertIn("belong to the cluster", self.refusal("append", tag, "x", *self.flags))
        self.assertIn("admin", self.refusal("release", tag, "--token", self.cluster.token("--append", "*")))
        self.do("release", tag)

    def test_the_right_to_list_shows_no_data_of_others(self):
        for id, word in ("payroll/1", "SECRET"), ("payroll/own", "OWN"):
            self.do("workflows", "start", id)
            self.await_state(id, "waiting")
            self.do("append", id, word, "--id", f"workflow/retry/{word}", "--also", f"{id}/{word}")
            self.await_state(id, "waiting")
        self.do("append", "patient/7", "SECRET", "--id", "result")
        token = ["--token", self.cluster.token("--read", "$workflows/", "--read", "payroll/own")]
        for flags, is_allowed in (self.flags, True), (token, False):
            notes = "".join(self.cluster.run("read", tag, *flags) for tag in self.note_tags())
            self.assertIn("OWN", notes)
            self.assertEqual("SECRET" in notes, is_allowed)
        self.do("append", "payroll/1", '{"until": 4102444800000}', "--id", "workflow/suspend/x")
        listed = self.cluster.run("workflows", "list", "--state", "waiting", *token)
        self.assertEqual(
            sorted(listed.splitlines()),
            ["payroll/1\twaiting\tuntil 2100-01-01T00:00:00.000Z", "payroll/own\twaiting"],
        )

    def test_the_right_to_list_shows_no_schedule_or_function(self):
        self.do("functions", "register", "other/", "http://127.0.0.1:1/run?code=SECRET-CODE")
        own = self.caller("--read", "payroll/", "--append", "payroll/")
        own("PUT", "schedules", b'"SECRET-INPUT"', prefix="payroll/poll/", cron="* * * * * *")
        eventually("it has started a workflow", self.listed)
        own("POST", "schedules/pause", prefix="payroll/poll/")
        lister = ["--token", self.cluster.token("--read", "$")]
        tags = [["$workflows/functions"], ["$workflows/schedules/payroll/poll/"]]
        for what in *tags, ["--prefix", "$workflows/schedules/"], ["--prefix", "$"]:
            self.assertIn("SECRET", self.do("read", *what))
            self.assertNotIn("SECRET", self.cluster.run("read", *what, *lister))

    def caller(self, *rights):
        api = Api(self.cluster.nodes("engine")[0]["http"])
        headers = {"Authorization": f"Bearer {self.cluster.token(*rights)}"}
        return lambda method, path, body=None, **query: api.call(
            method, f"/v1/{path}", body, headers, query | {"timeout": 50}
        )

    def test_a_token_sees_and_changes_only_the_schedules_under_its_prefixes(self):
        own, other = (self.caller("--read", it, "--append", it) for it in ("acme/", "zeta/"))
        for call, prefix in (own, "acme/report/"), (other, "zeta/"):
            self.assertEqual(call("PUT", "schedules", b'"secret"', prefix=prefix, cron="@yearly")[0], 200)
        before = own("GET", "schedules")
        self.assertEqual([it["prefix"] for it in before[1]["schedules"]], ["acme/report/"])
        for call in other, self.caller("--read", "acme/"), self.caller("--append", "acme/"):
            self.assertEqual(call("PUT", "schedules", prefix="acme/report/", cron="@daily")[0], 403)
            for method, action in ("DELETE", ""), ("POST", "/pause"), ("POST", "/resume"):
                self.assertEqual(call(method, f"schedules{action}", prefix="acme/report/")[0], 403)
        named = self.caller("--read", "acme/", "--append", "acme/", "--tenant", "acme")
        self.assertEqual(named("PUT", "schedules", prefix="acme/", cron="@daily")[0], 403)
        self.assertEqual(named("GET", "schedules"), before)
        self.assertEqual(other("GET", "schedules", prefix="acme/")[0], 403)
        self.assertEqual(other("PUT", "schedules", prefix="zeta", cron="@daily")[0], 403)
        for bad in {"cron": "0 0 31 4 *"}, {"time_zone": "Mars"}, {"catch_up": 0}, {"prefix": "acme/" * 41}:
            self.assertEqual(
                own("PUT", "schedules", **{"prefix": "acme/report/", "cron": "@daily"} | bad)[0], 400
            )
        for body, status in (b"{", 400), (b'"%s"' % (b"x" * 20_000), 413):
            self.assertEqual(own("PUT", "schedules", body, prefix="acme/report/", cron="@daily")[0], status)
        self.assertEqual(own("GET", "schedules"), before)
        self.assertEqual(self.listed(), {})
        self.assertEqual(own("DELETE", "schedules", prefix="acme/report/"), (200, {}))

    def test_only_an_admin_sets_limits(self):
        admin, tenant = self.caller("--admin"), self.caller("--read", "*", "--append", "*")
        self.assertEqual(tenant("PUT", "limits", name="dhl", concurrency=1)[0], 403)
        self.assertEqual([tenant("GET", "limits")[0], tenant("DELETE", "limits", name="dhl")[0]], [403, 403])
        for bad in {}, {"concurrency": 0}, *({"per_second": it} for it in (0, "nan", "1e9", "fast", "5/m")):
            self.assertEqual(admin("PUT", "limits", name="dhl", **bad)[0], 400, bad)
        limit = {"prefix": "", "name": '"dhl"', "concurrency": None, "per_second": 0.00001}
        self.assertEqual(admin("PUT", "limits", name='"dhl"', per_second=0.00001), (200, {"limits": [limit]}))

    def test_a_restart_stays_within_the_tokens_prefixes(self):
        self.do("append", "acme/1", "{}", "--id", "input")
        self.do("append", "acme/1", '{"step": "step/pay", "run": "1"}', "--id", "call/0123456789abcdef/1")
        self.do("append", "acme/1", '{"error": "no"}', "--id", "step/pay")
        self.do("append", "acme/1", '{"error": "no", "step": "pay"}', "--id", "result")
        own, other = (self.caller("--read", it, "--append", it) for it in ("acme/", "zeta/"))
        for call in own, other, self.caller("--read", "acme/", "--append", "zeta/"):
            self.assertEqual(call("POST", "workflows/restart", id="acme/1", new_id="zeta/1")[0], 403)
        self.assertEqual(own("POST", "workflows/restart", id="acme/1"), (200, {"id": "acme/1~2"}))
        self.assertEqual(list(self.listed()), ["acme/1~2"])

    def test_tokens_with_the_same_rights_differ_and_have_just_those(self):
        tokens = {self.cluster.token("--append", "a/") for _ in range(2)}
        self.assertEqual(len(tokens), 2)
        for token in tokens:
            self.cluster.run("append", "a/1", "x", "--token", token)
            self.assertIn("forbidden", self.refusal("append", "b/1", "x", "--token", token))

    def test_an_http_caller_that_has_gone_is_not_counted_among_the_old_tokens(self):
        self.assertEqual(self.caller("--read", "a/")("GET", "tail")[0], 200)
        urls = [self.cluster.nodes("engine")[0]["http"]]
        advice = metalog("secret", self.cluster.secret, "--add")
        eventually("it has the secret", lambda: f" {metrics(urls)['secrets_fingerprint']:.0f}," in advice)
        eventually("none is left", lambda: metrics(urls)["client_connections_with_old_tokens"] == 0)

    def test_a_token_gets_no_key_that_outlasts_it(self):
        old = self.flags[1]
        urls = [node["http"] for node in self.cluster.nodes("engine")]
        for step in "--add", "--promote":
            advice = metalog("secret", self.cluster.secret, step)
            eventually(
                step,
                lambda advice=advice: all(
                    f" {metrics([url])['secrets_fingerprint']:.0f}," in advice for url in urls
                ),
            )
            new = self.cluster.token("--all")
            # Keys also change with time, so the middle one is compared with two that agree.
            for _ in range(2):
                keys, both, again = (self.function_keys("payroll/", it) for it in (old, new, old))
                if keys == again:
                    break
            self.assertEqual((len(both), set(keys) < set(both)), (2 * len(keys), True))
            self.assertEqual(both[0] in keys, step == "--add")
