"""What people paste gives the clean result, or a message that names the cause: the same in every client."""

import contextlib
import os
import subprocess
import unittest

from conformance_cluster import ConformanceCluster
from local_cluster import METALOG
from test_conformance import COMMANDS, Driver

VARIABLES = {"endpoints": "METALOG_ENDPOINT", "token": "METALOG_TOKEN", "ca_file": "METALOG_CA"}


class Pasted(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cluster = ConformanceCluster(secure=True)
        cls.addClassCleanup(cluster.close)
        names = cluster.names
        cls.clean = {"endpoints": names["tls0"], "token": names["token"], "ca_file": names["ca"]}
        cls.drivers = [cls.enterClassContext(contextlib.closing(Driver(kind))) for kind in COMMANDS]

    def answers(self, **pasted):
        """The tail, or the error's message, from each SDK and from the command line."""
        options = self.clean | pasted
        results = [driver.result(driver.start({"do": "tail", "client": options})) for driver in self.drivers]
        environment = os.environ | {VARIABLES[name]: value for name, value in options.items()}
        done = subprocess.run([METALOG, "tail"], env=environment, capture_output=True, encoding="utf-8")
        texts = [str(result["message"] if isinstance(result, dict) else result) for result in results]
        return [*texts, (done.stdout + done.stderr).strip()]

    def test_clean_values_work(self):
        self.assertRegex(" ".join(self.answers()), r"^(\d+) \1 \1 \1$")

    def test_an_argument_beats_its_variable_even_if_it_is_empty(self):
        for kind in COMMANDS:
            variables = {VARIABLES[name]: value for name, value in self.clean.items()}
            with contextlib.closing(Driver(kind, variables)) as driver:
                self.assertIsInstance(driver.result(driver.start({"do": "tail", "client": {}})), int)
                for name, cause in (
                    ("endpoints", "no endpoint"),
                    ("token", "needs a token"),
                    ("ca_file", "CA file"),
                ):
                    result = driver.result(driver.start({"do": "tail", "client": {name: ""}}))
                    self.assertIn(cause, result["message"], kind)

    def test_padding_is_dropped(self):
        for name, value in self.clean.items():
            for form in ("{}\n", "{}\r\n", " \t{} ", "\ufeff{}", "\u00a0{}\u200b"):
                with self.subTest(name, form=form):
                    self.assertEqual(self.answers(**{name: form.format(value)}), self.answers())

    def test_lists_may_have_blanks_and_lines(self):
        for form in ("{}, {}", "{},{},", ",{},,{}", "{}\r\n{}\r\n", "{},\n  {}"):
            with self.subTest(form):
                endpoints = form.format("unix:/dev/null/none", self.clean["endpoints"])
                self.assertEqual(self.answers(endpoints=endpoints), self.answers())

    def test_a_bad_endpoint_names_its_cause(self):
        for endpoints, cause in {
            '"localhost:1"': "quotes",
            "localhost:1 localhost:2": "commas",
            "localhost:1;localhost:2": "commas",
            "http://localhost:1": "HTTP URL",
            "::1:1": "brackets",
            "tls://::1:1": "brackets",
            "local\u200bhost:1": "invisible",
            "localhost:\uff11": "isn't ASCII",
            "localhost": "host:port",
            "localhost:65536": "host:port",
            "unix:": "host:port",
            "unix:/" + "x" * 107: "107 bytes",
            " , ": "no endpoint",
        }.items():
            for answer in self.answers(endpoints=endpoints):
                with self.subTest(endpoints):
                    self.assertIn(cause, answer)

    def test_tags_and_ids_stay_as_they_are(self):
        for driver in self.drivers:
            call = {"tag": " a\n", "client": self.clean}
            driver.result(driver.start({"do": "append", "id": "\ufeffb ", "data": "", **call}))
            record = driver.result(driver.start({"do": "latest", **call}))
            self.assertEqual((record["tag"], record["id"]), (" a\n", "\ufeffb "))
