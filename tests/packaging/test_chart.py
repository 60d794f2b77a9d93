"""The Helm chart: what it renders, and its commands and probes in network namespaces. No Kubernetes runs."""

import json
import os
import socket
import subprocess
import tempfile
import tomllib
import unittest
from contextlib import ExitStack
from pathlib import Path

import yaml
from local_cluster import METALOG, ROOT
from pods import Manifest, Pods
from watching import PATIENCE_S, eventually

HELM = ROOT / ".tools/helm/bin/helm"
CHART = ROOT / "packaging/kubernetes"
NEEDED = {"image": "metalog", "id": "1234567890123456", "secretName": "given"}
ZONES = [{"name": f"zone-{name}", "storageClass": f"fast-{name}"} for name in "abc"]
HAS_OWN_NETWORK = os.geteuid() == 0 and [name for _, name in socket.if_nameindex()] == ["lo"]


def output(*command: object) -> str:
    return subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, text=True, check=True).stdout


@unittest.skipUnless(HELM.exists(), "helm needs micromamba")
class Chart(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="metalog-")))

    def helm(self, *words: object, **values: object) -> subprocess.CompletedProcess[str]:
        (self.folder / "values.json").write_text(json.dumps(NEEDED | values))
        command = [HELM, *words, CHART, "--namespace", "prod", "--values", self.folder / "values.json"]
        return subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)

    def render(self, **values: object) -> list[Manifest]:
        for result in (self.helm("lint", "--strict", **values), self.helm("template", "log", **values)):
            self.assertEqual(result.returncode, 0, result)
        return [manifest for manifest in yaml.safe_load_all(result.stdout) if manifest]

    def test_each_pods_domain_is_the_zone_of_its_volume(self) -> None:
        function = {
            "prefix": 'a"<b/',
            "url": "https://a.example/?b&c",
            "concurrency": 8,
            "headers": {"X-Key": "d"},
        }
        settings = {"retention": {"age": "7d"}, "storage": {"index_postings": 2_000_000}}
        manifests = self.render(replicas=5, zones=ZONES, functions=[function], settings=settings)
        text = next(one for one in manifests if one["kind"] == "Secret")["stringData"]["cluster.toml"]
        config = tomllib.loads(text)
        self.assertEqual(config["function"], [function])
        self.assertEqual({table: config[table] for table in settings}, settings)
        claims = {
            one["metadata"]["name"]: one["spec"]["storageClassName"]
            for one in manifests
            if one["kind"] == "PersistentVolumeClaim"
        }
        self.assertEqual(len(config["node"]), 13)
        for node in config["node"]:
            self.assertEqual(
                claims["data-" + node["address"].split(".")[0]], node["domain"].replace("zone", "fast")
            )
        (self.folder / "cluster.toml").write_text(text)
        command = [METALOG, "ca", "--config", str(self.folder / "cluster.toml")]
        self.assertIn(
            "can't read the secret",
            subprocess.run(command, capture_output=True, text=True, check=False).stderr,
        )

    def test_unsafe_values_are_refused(self) -> None:
        for values in ({"id": ""}, {"replicas": 2}, {"zones": ZONES[:2]}, {"f": 2}, {"sequencers": 5}):
            self.assertNotEqual(self.helm("template", "log", **values).returncode, 0, values)

    def test_unknown_keys_and_too_long_a_name_are_refused(self) -> None:
        zones = [zone | {"size": "1Ti"} for zone in ZONES]
        for values, key in (({"volumesize": "1Ti"}, "volumesize"), ({"zones": zones}, "size")):
            self.assertRegex(self.helm("template", "log", **values).stderr, rf"\b{key}\b.* not allowed")
        self.assertEqual(self.helm("template", "a" * 52).returncode, 0)
        self.assertIn("52 letters", self.helm("template", "a" * 53).stderr)

    def test_a_changed_setting_leaves_the_old_pods_their_file(self) -> None:
        names = set()
        for settings in ({}, {"retention": {"size": "50Gi"}}):
            by_kind = {one["kind"]: one for one in self.render(settings=settings)}
            secret = by_kind["Secret"]["metadata"]
            volume = by_kind["StatefulSet"]["spec"]["template"]["spec"]["volumes"][0]
            self.assertEqual(volume["secret"]["secretName"], secret["name"])
            self.assertEqual(secret["annotations"], {"helm.sh/resource-policy": "keep"})
            names.add(secret["name"])
        self.assertEqual(len(names), 2)

    def test_storage_borrows_memory_only_within_a_limit(self) -> None:
        self.assertIn("METALOG_LOOP_MEMORY", str(self.render()))
        self.assertNotIn("METALOG_LOOP_MEMORY", str(self.render(resources={"limits": {"memory": "8Gi"}})))

    def test_maintenance_runs_no_node(self) -> None:
        (pods,) = (one for one in self.render(maintenance=True) if one["kind"] == "StatefulSet")
        self.assertNotIn("metalog host", str(pods))

    @unittest.skipUnless(HAS_OWN_NETWORK, "it needs root, and a network of its own")
    def test_a_rolling_update_keeps_the_promises_and_waits_until_a_stop_is_safe(self) -> None:
        secret = self.folder / "secret"
        output(METALOG, "secret", secret)
        (self.folder / "ca.pem").write_text(output(METALOG, "ca", "--secret-file", secret))
        token = output(METALOG, "token", "--secret-file", secret, "--all").strip()
        small = {"storage": {"segment": "1MiB", "recent": "8MiB"}, "sequencer": {"file": "1MiB"}}
        pods = Pods(self.render(shards=4, settings=small), self.folder, secret, "log.prod.svc")
        self.addCleanup(pods.close)
        reach = ["--endpoint", "tls://log.prod.svc:7404", "--ca", self.folder / "ca.pem", "--token", token]

        def await_appends() -> None:
            tail = pods.with_names(METALOG, "tail", *reach, "--timeout", PATIENCE_S)
            before = int(output(*tail))
            eventually("the load has gone on", lambda: int(output(*tail)) > before + 20)

        pods.start(0)
        self.assertFalse(pods.has_started(0))
        for pod in (1, 2):
            pods.start(pod)
        for pod in range(3):
            pods.await_ready(pod)
        history = self.folder / "history"
        load = pods.with_names(
            METALOG, "record", history, *reach, "--seconds", "1e6", "--rate", "200", "--seed", "1"
        )
        with subprocess.Popen(load, stdout=subprocess.DEVNULL) as recorder, ExitStack() as ending:
            ending.callback(recorder.kill)
            await_appends()
            # A machine fails just as the update begins.
            pods.end(0)
            await_appends()
            for pod in (2, 1, 0):
                with pods.begin_stop(pod) as hook:
                    if 0 not in pods.running:
                        assert hook.stdout
                        self.assertTrue(any(b"can't do without" in line for line in hook.stdout))
                        pods.start(0)
                    hook.communicate(timeout=PATIENCE_S)
                self.assertEqual(hook.returncode, 0)
                self.assertEqual(pods.end(pod), 0)
                await_appends()
                pods.start(pod)
                pods.await_ready(pod)
            await_appends()
            recorder.terminate()
            self.assertEqual(recorder.wait(PATIENCE_S), 0)
        output(METALOG, "check", history)

        for pod in range(3):
            pods.end(pod)
        for pod in range(3):
            pods.start(pod)
        for pod in range(3):
            pods.await_ready(pod)
        output(
            *pods.with_names(METALOG, "append", "after", "all have moved", *reach, "--timeout", PATIENCE_S)
        )
