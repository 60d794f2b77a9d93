"""What a token may do with the dispatchers' tags, and with the keys of functions."""

import json

import test_calls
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

    def test_tokens_with_the_same_rights_differ_and_have_just_those(self):
        tokens = {self.cluster.token("--append", "a/") for _ in range(2)}
        self.assertEqual(len(tokens), 2)
        for token in tokens:
            self.cluster.run("append", "a/1", "x", "--token", token)
            self.assertIn("forbidden", self.refusal("append", "b/1", "x", "--token", token))

    def test_a_token_gets_no_key_that_outlasts_it(self):
        old = self.flags[1]
        keys = self.function_keys("payroll/", old)
        urls = [node["http"] for node in self.cluster.nodes("engine")]
        for step in "--add", "--promote":
            advice = metalog("secret", self.cluster.secret, step)
            eventually(
                step,
                lambda advice=advice: all(
                    f" {metrics([url])['secrets_fingerprint']:.0f}," in advice for url in urls
                ),
            )
            self.assertEqual(self.function_keys("payroll/", old), keys)
            both = self.function_keys("payroll/", self.cluster.token("--all"))
            self.assertEqual((len(both), both.index(keys[0])), (2, step == "--promote"))
