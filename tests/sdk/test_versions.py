"""A workflow stays with the version of its function that began it, on a real cluster with both SDKs."""

import json
import os
import subprocess
import unittest

import metalog
from local_cluster import METALOG, ROOT
from metalog import workflow
from shop import Shop
from watching import PATIENCE_S, eventually

NODE_PROGRAM = """
const [sdk, prefix, second] = process.argv.slice(1);
const { Client, workflow } = await import(sdk);
const client = new Client({ timeoutMs: 120e3 });
await workflow.register(client, prefix, second, { version: "2", share: 0 });
await workflow.setShare(client, prefix, "2", 100);
const answers = [await workflow.move(client, `${prefix}a`, "2")];
answers.push(await workflow.moveAll(client, prefix, { to: "2" }));
await workflow.unregister(client, prefix, { version: "1" });
const functions = (await workflow.functions(client)).filter((it) => it.prefix === prefix);
console.log(JSON.stringify([...answers, (await workflow.show(client, `${prefix}a`)).version, functions]));
client.close();
"""


class Versions(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.shop = cls.enterClassContext(Shop())
        cls.client, cls.do = cls.shop.client, cls.shop.cluster.run

    def prefix(self, kind):
        return f"shop/{kind}/{self._testMethodName}/"

    def begin(self, id, input=None):
        workflow.start(self.client, id, input)
        return self.shop.reaches(id, "waiting").version

    def listed(self, prefix):
        functions = workflow.functions(self.client)
        return {it.version: (it.share, it.workflows) for it in functions if it.prefix == prefix}

    def assert_refused(self, text, call, *arguments, **options):
        with self.assertRaisesRegex(metalog.MetalogError, text):
            call(self.client, *arguments, **options)

    def test_each_workflow_ends_in_the_code_that_began_it(self):
        prefix = self.prefix("renamed")
        workflow.register(self.client, prefix, self.shop.url(1))
        self.assertIsNone(self.begin(prefix + "1"))
        for release in 2, 3:
            self.do("functions", "register", prefix, self.shop.url(release), "--version", str(release))
            self.assertEqual(self.begin(f"{prefix}{release}"), str(release))
        self.assertEqual(self.listed(prefix), {"none": (0, 1), "2": (0, 1), "3": (100, 1)})
        self.assertIn("version 3\t100% of new\t1 unfinished", self.do("functions", "list"))
        self.assertEqual([it.id for it in workflow.list(self.client, prefix, version="2")], [prefix + "2"])
        self.assertIn("\nversion 2\n", self.do("workflows", "show", prefix + "2"))
        for release in 1, 2, 3:
            self.assertEqual(self.shop.finish(id := f"{prefix}{release}"), release)
            self.assertEqual(self.shop.books(id), [f"charge {release}", f"ship {release}"])

    def test_a_moved_workflow_that_does_not_fit_has_no_effect_and_can_be_moved_back(self):
        for old, new in (1, 2), (2, 3):
            prefix = f"{self.prefix('renamed')}{old}/"
            self.shop.deploy(prefix, old)
            self.begin(id := prefix + "a")
            self.shop.deploy(prefix, new)
            self.do("workflows", "move", prefix, "--from", str(old), "--to", str(new))
            workflow.signal(self.client, id, "go")
            self.assertIn("HistoryMismatch", self.shop.reaches(id, "retrying").error)
            self.assertTrue(workflow.move(self.client, id, str(old)))
            self.assertEqual(workflow.result(self.client, id, timeout=PATIENCE_S), old)
            self.assertEqual(self.shop.books(id), [f"charge {old}", f"ship {old}"])

    def test_a_repeated_move_gives_the_same_answer(self):
        self.shop.deploy(prefix := self.prefix("alike"), 1)
        self.begin(id := prefix + "a")
        self.shop.deploy(prefix, 2)
        query = {"prefix": prefix, "to": "2", "upto": self.client.tail()}
        for _ in range(2):
            answer = self.client.call(metalog.request.api("POST", "/v1/workflows/move-all", query))
            self.assertEqual([it["id"] for it in answer["workflows"]], [id])
        self.assertFalse(workflow.move(self.client, id, "2"))

    def test_a_check_names_those_that_a_version_does_not_fit_and_changes_nothing(self):
        prefix = self.prefix("renamed")
        for release in 1, 2:
            self.shop.deploy(prefix, release)
            self.begin(f"{prefix}{release}")
        tail = self.client.tail()

        def check(*flags):
            command = [
                METALOG,
                "workflows",
                "check",
                prefix,
                *flags,
                "--dir",
                self.shop.cluster.dir,
                "--timeout",
                "100",
            ]
            return subprocess.run(command, capture_output=True, text=True)

        for release, other in (1, 2), (2, 1):
            done = check("--to", str(release), "--json")
            self.assertEqual((done.returncode, json.loads(done.stdout)["id"]), (1, f"{prefix}{other}"))
            self.assertIn("HistoryMismatch", done.stdout)
            done = check("--to", str(release), "--from", str(release))
            self.assertEqual((done.returncode, done.stderr), (0, "1 checked, and all fit\n"))
        self.assertIn("has that version", check("--to", "3").stderr)
        workflow.register(self.client, prefix, "http://127.0.0.1:1/", version="2")
        self.assertIn("no verdict", check("--to", "2").stderr)
        self.assertEqual(list(self.client.records(prefix=prefix, after=tail)), [])

    def test_a_checkpoint_goes_on_with_the_current_version(self):
        workflow.register(self.client, prefix := self.prefix("ledger"), self.shop.url(1))
        self.begin(id := prefix + "a", [])
        for rounds, release in enumerate((2, 3, 3, 4), 2):
            self.shop.deploy(prefix, release)
            workflow.signal(self.client, id, "go", True)
            eventually("it has its round", lambda rounds=rounds: len(self.shop.books(id)) == rounds)
            self.assertEqual(self.shop.reaches(id, "waiting").version, str(release))
            self.client.trim(self.client.tail() + 1)
        self.assertEqual(self.listed(prefix)["4"], (100, 1))
        self.assertEqual(self.shop.finish(id), [1, 2, 3, 3, 4])

    def test_a_checkpoint_takes_the_version_of_its_own_time(self):
        for old in 1, 2:
            self.shop.deploy(prefix := f"{self.prefix('slow')}{old}/", old)
            workflow.start(self.client, id := prefix + "a")
            eventually("its run is under way", lambda id=id: self.shop.books(id))
            self.shop.deploy(prefix, 3)
            self.client.append(f"gate/{id}", "", hold=True)
            self.assertEqual(workflow.result(self.client, id, timeout=PATIENCE_S), 3)

    def test_a_restarts_copy_takes_the_current_version_if_that_fits(self):
        for release in 3, 4:
            self.shop.deploy(prefix := f"{self.prefix('alike')}{release}/", 2)
            self.begin(id := prefix + "a", 2)
            self.assertRaises(workflow.TerminalError, self.shop.finish, id)
            self.shop.deploy(prefix, release)
            workflow.unregister(self.client, prefix, version="2")
            copy = workflow.restart(self.client, id)
            self.assertEqual(workflow.result(self.client, copy, timeout=PATIENCE_S), release)
            self.assertEqual(self.shop.books(copy), [f"ship {release}"])

    def test_a_restarts_copy_keeps_its_version_otherwise(self):
        self.shop.deploy(prefix := self.prefix("alike"), 1)
        self.begin(id := prefix + "a", 2)
        self.shop.deploy(prefix, 2)
        workflow.move_all(self.client, prefix, version="1", to="2")
        self.assertRaises(workflow.TerminalError, self.shop.finish, id)
        workflow.register(self.client, prefix, "http://127.0.0.1:1/", version="3")
        copy = workflow.restart(self.client, id)
        self.assertEqual(self.shop.reaches(copy, "failed").version, "2")

    def test_a_moved_workflow_passes_no_wait_by(self):
        for old, new in (1, 4), (2, 3):
            self.shop.deploy(prefix := f"{self.prefix('approved')}{old}/", old)
            self.begin(id := prefix + "a")
            self.shop.deploy(prefix, new)
            self.assertTrue(workflow.move(self.client, id, str(new)))
            self.assertIn("has waited for 'go'", self.shop.reaches(id, "retrying").error)
            self.assertTrue(workflow.move(self.client, id, str(old)))
            self.assertEqual(self.shop.finish(id), old)
            self.assertEqual(self.shop.books(id), ["ask", f"pay {old}"])

    def test_nested_prefixes_may_give_their_versions_the_same_names(self):
        self.shop.deploy(shorter := self.prefix("alike"), 1)
        self.begin(old := f"{shorter}express/old")
        workflow.register(self.client, longer := f"{shorter}express/", self.shop.url(3), version="1")
        self.assertEqual(self.begin(new := longer + "new"), "1")
        self.assertEqual([self.listed(shorter), self.listed(longer)], [{"1": (100, 1)}] * 2)
        self.shop.deploy(shorter, 2)
        workflow.register(self.client, longer, self.shop.url(4), version="2")
        self.do("workflows", "check", shorter, "--to", "2", "--timeout", "100")
        self.assertEqual(workflow.move_all(self.client, shorter, version="1", to="2"), [new, old])
        workflow.unregister(self.client, longer, version="1")
        self.assertEqual([self.shop.finish(old), self.shop.finish(new)], [2, 4])

    def test_a_wrong_prefix_or_version_is_refused_and_matches_not_just_nothing(self):
        self.shop.deploy(prefix := self.prefix("alike"), 1)
        self.shop.deploy(prefix, 2)
        for words, text in (
            (["list", prefix + "*"], "leave the * out"),
            (["cancel", "--prefix", prefix + "*"], "leave the * out"),
            (["check", prefix + "*", "--to", "2"], "leave the * out"),
            (["check", prefix.upper(), "--to", "2"], "has that version"),
            (["check", prefix, "--to", "v2"], "has that version"),
            (["check", prefix, "--from", "v1", "--to", "2"], "has the version v1"),
            (["move", prefix, "--from", "v1", "--to", "2"], "has the version v1"),
        ):
            command = [METALOG, "workflows", *words, "--dir", self.shop.cluster.dir, "--timeout", "100"]
            done = subprocess.run(command, capture_output=True, text=True)
            self.assertNotEqual(done.returncode, 0, words)
            self.assertIn(text, done.stderr)
        workflow.unregister(self.client, prefix, version="1")
        self.assertEqual(workflow.move_all(self.client, prefix, version="1", to="2"), [])

    def test_a_version_goes_only_without_a_share_and_workflows_or_by_force(self):
        self.shop.deploy(prefix := self.prefix("alike"), 1)
        self.begin(id := prefix + "a")
        self.shop.deploy(prefix, 2)
        self.shop.deploy(prefix, 1)
        self.assert_refused("still gets new", workflow.unregister, prefix, version="2")
        self.assert_refused("unfinished workflows", workflow.unregister, prefix, version="1")
        self.assert_refused("name one", workflow.unregister, prefix)
        self.do("functions", "remove", prefix, "--version", "1", "--force")
        workflow.signal(self.client, id, "go")
        self.assertIn("none has its version", self.do("workflows", "show", id))
        self.assertIn("removed\tversion 1\t1 unfinished", self.do("functions", "list"))
        self.do("workflows", "move", "--id", id, "--to", "2")
        self.assertEqual(workflow.result(self.client, id, timeout=PATIENCE_S), 2)

    def test_a_workflow_from_before_the_versions_waits_for_its_function(self):
        workflow.register(self.client, shorter := self.prefix("alike"), self.shop.url(1))
        self.begin(id := f"{shorter}new/a")
        self.shop.deploy(prefix := f"{shorter}new/", 2)
        self.assertEqual(self.listed(shorter), {None: (None, 1)})
        self.assert_refused("unfinished workflows", workflow.unregister, shorter)
        workflow.unregister(self.client, shorter, force=True)
        workflow.signal(self.client, id, "go")
        eventually("it is listed", lambda: "removed\tversion none\t1 unf" in self.do("functions", "list"))
        self.assertEqual(self.shop.books(id), ["charge 1"])
        workflow.move_all(self.client, prefix, version="none", to="2")
        self.assertEqual(workflow.result(self.client, id, timeout=PATIENCE_S), 2)

    def test_one_that_is_handed_over_gets_the_current_version(self):
        self.shop.deploy(prefix := self.prefix("alike"), 1)

        def dies(context, _):
            context.step("charge", lambda _: None)
            raise KeyError

        self.assertRaises(KeyError, workflow.run, self.client, id := prefix + "a", dies)
        self.assertEqual(self.begin(id), "1")

    def test_bad_shares_and_versions_change_nothing(self):
        prefix, url = self.prefix("alike"), self.shop.url(1)
        self.assert_refused("needs all of them", workflow.register, prefix, url, version="1", share=10)
        self.shop.deploy(prefix, 1)
        self.shop.deploy(prefix, 2, share=60)
        self.assert_refused("only 40 percent", workflow.register, prefix, url, version="3", share=50)
        self.assert_refused("from 0 to 100", workflow.set_share, prefix, "2", 101)
        self.assert_refused("what the others leave", workflow.set_share, prefix, "1", 0)
        self.assert_refused("no such version", workflow.set_share, prefix, "3", 1)
        self.assert_refused("letters, digits", workflow.register, prefix, url, version="a b")
        self.assert_refused("without one", workflow.register, prefix, url, version="none")
        self.assert_refused("has that version", workflow.move_all, prefix, to="3")
        self.assertEqual(self.listed(prefix), {"1": (40, 0), "2": (60, 0)})

    def test_typescript_manages_them_too(self):
        self.shop.deploy(prefix := self.prefix("alike"), 1)
        for name in "a", "ab":
            self.begin(prefix + name)
        arguments = ROOT / "clients/typescript/dist/index.js", prefix, self.shop.url(2)
        printed = subprocess.check_output(
            ["node", "--input-type=module", "--eval", NODE_PROGRAM, *arguments],
            env=os.environ | {"METALOG_ENDPOINT": self.shop.endpoint},
        )
        function = {"prefix": prefix, "url": self.shop.url(2), "state": "registered", "version": "2"}
        self.assertEqual(
            json.loads(printed), [True, [prefix + "ab"], "2", [function | {"share": 100, "workflows": 2}]]
        )
