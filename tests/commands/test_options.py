"""Options and words that a shell script may get wrong."""

import subprocess
import tempfile
import tomllib
import unittest
from pathlib import Path
from typing import Any

from command_case import CommandCase
from local_cluster import METALOG


class Config(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.folder = Path(folder.name)

    def attempt(self, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [METALOG, *words], input="a\nb\nc\n", cwd=self.folder, capture_output=True, text=True, check=False
        )

    def written(self, *flags: str) -> dict[str, Any]:
        self.assertEqual(self.attempt("config", "-", *flags).returncode, 0)
        return tomllib.loads((self.folder / "cluster.toml").read_text())

    def test_a_leading_zero_makes_no_number_octal(self) -> None:
        config = self.written("--shards", "010", "--engines", "010", "--port", "07400")
        self.assertEqual(config["cluster"]["shards"], 10)
        self.assertEqual(sum(node["role"] == "engine" for node in config["node"]), 10)
        self.assertEqual(config["node"][0]["address"], "a:7400")

    def test_one_storage_node_means_that_none_may_fail(self) -> None:
        self.assertEqual(self.written("--storage", "1")["cluster"]["f"], 0)

    def test_an_empty_path_is_refused(self) -> None:
        for words in (
            ("config", "-", "--data-dir", ""),
            ("config", "-", "--secret-file", ""),
            ("secret", ""),
            ("down", "--dir", ""),
        ):
            with self.subTest(words):
                self.assertIn("must not be empty", self.attempt(*words).stderr)
                self.assertEqual(list(self.folder.iterdir()), [])

    def test_a_url_is_refused_as_a_path(self) -> None:
        for words in (
            "backup",
            "backup there --config",
            "restore",
            "restore there --dir",
            "up --dir",
            "tail --ca",
            "secret",
            "record",
            "bench --out",
            "bench --history",
            "config - --out",
            "config - --data-dir",
            "config - --secret-file",
        ):
            store = "gs" if words in ("backup", "restore") else "s3"  # Those two take S3's URLs.
            for url in (f"{store}://bucket/log", f"{store}:bucket/log", "me@host:/backups", "host01:2027"):
                with self.subTest(words, url=url):
                    result = self.attempt(*words.split(), url)
                    self.assertNotEqual(result.returncode, 0)
                    self.assertIn("is a URL", result.stderr)
                    self.assertEqual(list(self.folder.iterdir()), [])

    def test_a_time_of_day_is_no_url(self) -> None:
        self.written("--data-dir", "data-2027-01-08T12:30:00+01:00")
        self.assertEqual(self.attempt("ca").returncode, 0)

    def test_a_url_is_refused_as_a_path_in_the_file(self) -> None:
        self.written("--data-dir", "./s3://data")
        file = self.folder / "cluster.toml"
        sound = file.read_text()
        self.assertEqual(self.attempt("ca").returncode, 0)
        for key in ("dir", "secret_file"):
            with self.subTest(key):
                file.write_text(sound.replace(f'\n{key} = "', f'\n{key} = "gs://'))
                self.assertIn("is a URL", self.attempt("ca").stderr)


class Workflows(CommandCase):
    def test_an_empty_value_is_no_json(self) -> None:
        for words in (("start", "w", ""), ("signal", "w", "paid", ""), ("signal", "w", "paid", "-")):
            with self.subTest(words):
                self.assertIn("empty", self.refusal("workflows", *words))
        self.assertEqual(self.output("read", "w"), "")
        self.output("workflows", "signal", "w", "paid")
        self.assertIn('"value":null', self.output("read", "w"))


class Status(CommandCase):
    def test_an_error_begins_with_its_code(self) -> None:
        self.target = ["--endpoint", f"unix:{self.cluster.dir}/missing.sock", "--timeout", "0.1"]
        self.assertRegex(self.refusal("status"), "^metalog: unavailable: ")
