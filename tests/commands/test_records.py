import base64
import json
import subprocess
import tomllib

from command_case import CommandCase
from local_cluster import METALOG


class Records(CommandCase):
    def seqs(self, *arguments: str) -> list[int]:
        return [json.loads(line)["seq"] for line in self.output(*arguments, "--json").splitlines()]

    def engine_addresses(self) -> list[str]:
        config = tomllib.loads((self.cluster.dir / "cluster.toml").read_text())
        return [node["address"] for node in config["node"] if node["role"] == "engine"]

    def test_any_bytes_come_back_and_keep_to_their_line(self) -> None:
        data = bytes(range(256))
        self.assertEqual(self.output("append", 'a "b"\n', "--id", "é", "--also", "c", stdin=data), "1\n")
        record = json.loads(self.output("latest", "c", "--json"))
        self.assertEqual((record["tag"], record["id"], record["also"]), ('a "b"\n', "é", ["c"]))
        self.assertEqual(base64.b64decode(record["data"]), data)
        line = self.output("read")
        self.assertEqual((line.count("\n"), line.count("\t"), line.count("\x1b")), (1, 3, 0))

    def test_every_control_character_is_escaped(self) -> None:
        self.output("append", "note", stdin="~\x7f\x80\x9f\xa0".encode())
        self.assertEqual(self.output("read").split("\t")[-1], "~\\u007f\\u0080\\u009f\xa0\n")

    def test_ids_and_conditions(self) -> None:
        for _ in range(2):
            self.assertEqual(self.output("append", "t", "x", "--id", "one", "--if-last", "0"), "1\n")
        self.assertIn("id_reused", self.refusal("append", "t", "y", "--id", "one"))
        self.assertIn("conflict", self.refusal("append", "t", "y", "--if-last", "0"))
        self.assertEqual(self.output("tail"), "1\n")

    def test_bad_input_appends_nothing(self) -> None:
        self.assertIn("1052672", self.refusal("append", "t", stdin=bytes(1052673)))
        self.assertIn("empty", self.refusal("append", "", "x"))
        self.assertIn("empty", self.refusal("append", "t", "x", "--id", ""))
        self.assertIn("whole number", self.refusal("append", "t", "x", "--if-last", ""))
        self.assertIn("whole number", self.refusal("trim", "--before=-1"))
        self.assertIn("empty", self.refusal("read", ""))
        self.assertEqual(self.output("tail"), "0\n")

    def test_an_empty_value_never_takes_the_next_word(self) -> None:
        for option in ("--id=", "--also=", "--if-last=", "--hold="):
            self.assertRegex(self.refusal("append", "t", option, "7"), "empty|whole number|no value")
        self.assertIn("empty", self.refusal("workflows", "signal", "w", "paid", "--id=", "7"))
        self.assertEqual(self.output("tail"), "0\n")
        self.output("append", "t", "--token=", "data", "--id", "--id=")
        self.assertEqual(self.output("read"), "1\tt\t--id=\tdata\n")

    def test_two_plus_signs_are_a_value(self) -> None:
        self.output("append", "t", "++", "--id", "one", "--hold", stdin=b"not this")
        self.output("append", "++", "++", "--id", "++", "--hold")
        self.assertEqual(self.output("read", "t"), "1\tt\tone\t++\n")
        self.assertEqual(self.output("read", "++"), "2\t++\t++\t++\n")
        self.assertRegex(self.output("held", "++"), r"^\+\+\t.*\n$")

    def test_brackets_are_no_list(self) -> None:
        self.output("append", "t", "[1]", "--also", "[a,b]", "--also=[c]")
        record = json.loads(self.output("latest", "t", "--json"))
        self.assertEqual((record["also"], base64.b64decode(record["data"])), (["[a,b]", "[c]"], b"[1]"))

    def test_a_change_whose_answer_cannot_be_printed_is_not_denied(self) -> None:
        for words in ("append", "t", "x"), ("workflows", "start", "w"), ("workflows", "signal", "w", "paid"):
            with open("/dev/full", "w") as full:
                done = subprocess.run(
                    [METALOG, *words, *self.target], stdout=full, stderr=subprocess.PIPE, check=False
                )
            self.assertEqual(done.returncode, 1)
            self.assertRegex(done.stderr.decode(), r"succeeded.*\(it may or may not have taken effect\)\n$")

    def test_only_a_read_is_told_where_to_read_on(self) -> None:
        self.output("append", "t", "x", "--id", "one")
        self.output("erase", "t")
        self.assertIn("--after 1", self.refusal("read", "t"))
        self.assertRegex(self.refusal("append", "t", "x", "--id", "one"), "is erased\n$")

    def test_ranges_and_trims(self) -> None:
        for tag in "ababa":
            self.output("append", tag, "x")
        self.assertEqual(self.seqs("read", "a", "--after", "1"), [3, 5])
        self.assertEqual(self.seqs("read", "--upto", "4", "--backward", "--limit", "3"), [4, 3, 2])
        self.assertEqual(self.seqs("latest", "a", "--upto", "4"), [3])
        self.output("trim", "--before", "5")
        self.assertIn("--after 4", self.refusal("read", "a"))
        self.assertIn("trimmed", self.refusal("latest", "b"))
        self.output("trim", "--before", "5", "--forget", "--wait")
        self.assertEqual(self.output("latest", "b", "--json"), "null\n")

    def test_a_follower_outlasts_a_restart(self) -> None:
        self.output("append", "t", "before")
        command = [METALOG, "read", "t", "--follow", "--limit", "2", *self.target]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as follower:
            self.addCleanup(follower.kill)
            assert follower.stdout is not None
            first = follower.stdout.readline()
            self.cluster.run("down")
            self.cluster.run("up")
            self.output("append", "t", "after")
            self.assertEqual([line.split()[-1] for line in [first, *follower.stdout]], ["before", "after"])

    def test_a_flag_beats_the_environment(self) -> None:
        self.environment["METALOG_ENDPOINT"] = "nonsense"
        self.assertEqual(self.output("tail"), "0\n")
        self.target = []
        self.assertIn("nonsense", self.refusal("tail"))
        self.environment["METALOG_ENDPOINT"] = ",".join(self.engine_addresses())
        self.assertEqual(self.output("tail"), "0\n")

    def test_tls_trusts_only_the_given_authority(self) -> None:
        self.target = []
        for name in ("own", "other"):
            secret = str(self.cluster.dir / f"{name}.secret")
            self.output("secret", secret)
            (self.cluster.dir / f"{name}.pem").write_text(self.output("ca", "--secret-file", secret))
        self.cluster.run("down")
        config = self.cluster.dir / "cluster.toml"
        config.write_text(config.read_text().replace("[cluster]", '[cluster]\nsecret_file = "own.secret"'))
        self.cluster.run("up")
        token = self.output("token", "--config", str(config), "--all").strip()
        self.target = ["--endpoint", f"tls://{self.engine_addresses()[0]}"]
        own, other = (f"--ca={self.cluster.dir / name}.pem" for name in ("own", "other"))
        self.assertEqual(self.output("append", "t", own, "--token", token, stdin=bytes(2**20)), "1\n")
        self.assertEqual(self.seqs("read", own, "--token", token), [1])
        self.assertIn("unauthenticated", self.refusal("tail", own))
        self.assertIn("certificate verify failed", self.refusal("tail", other, "--timeout", "2"))
        self.assertIn("CA file", self.refusal("tail"))
