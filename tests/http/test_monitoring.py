import json
import os
import re
import signal
import socket
import subprocess
import sys
import unittest

from api import Api
from local_cluster import METALOG, ROOT, LocalCluster
from watching import PATIENCE_S, eventually, metrics, pause

PROMETHEUS = ROOT / ".tools/prometheus/usr/bin/prometheus"
PROMTOOL = PROMETHEUS.with_name("promtool")


class Monitoring(unittest.TestCase):
    def setUp(self):
        self.cluster = LocalCluster("--relays", "1", "--storage-loops", "2", "--shards", "2")
        self.addCleanup(self.cluster.close)
        self.nodes = self.cluster.nodes()

    def test_promtool_accepts_every_roles_metrics(self):
        for node in self.nodes:
            status, text = Api(node["http"]).raw("GET", "/metrics")
            self.assertEqual(status, 200)
            self.assertIn(f"metalog_{node['role']}_".encode(), text)
            checked = subprocess.run([PROMTOOL, "check", "metrics"], input=text, capture_output=True)
            self.assertEqual(checked.returncode, 0, checked)

    def test_no_role_tells_a_web_page_anything(self):
        for node in self.nodes:
            for path in "/metrics", "/trace", "/healthz":
                for headers in {"Origin": "http://page.example"}, {"Host": "page.example"}:
                    self.assertEqual(Api(node["http"]).raw("GET", path, None, headers)[0], 403)

    def test_a_crowd_that_asks_for_the_metrics_at_once_is_bounded(self):
        engine = next(node for node in self.nodes if node["role"] == "engine")
        host, port = Api(engine["http"]).address.split(":")
        crowd = [
            self.enterContext(socket.create_connection((host, int(port)), PATIENCE_S)) for _ in range(800)
        ]
        eventually("all are in", lambda: metrics([engine["http"]])["http_connections"] > len(crowd))
        pause(engine["pid"])
        for connection in crowd:
            connection.sendall(b"GET /metrics HTTP/1.1\r\n\r\n")
        os.kill(engine["pid"], signal.SIGCONT)
        self.assertEqual({it.recv(12, socket.MSG_WAITALL)[9:] for it in crowd}, {b"200", b"429"})

    def test_a_node_that_may_open_too_few_files_says_so(self):
        config = ["--config", self.cluster.dir / "cluster.toml"]
        command = ["prlimit", "--nofile=15", METALOG, "node", *config, "--name", "engine0"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        self.assertIn("limit on open files is 15", result.stderr)

    def test_an_engine_counts_its_latencies_and_traces_show_an_appends_way(self):
        urls = [f"http://{Api(node['http']).address}" for node in self.nodes]
        legs = ["to replica", "to fenced", "to synced", "to committed", "to at relay"]

        # Only one operation in 2,048 is traced, and most reads need no replica.
        def all_legs_show():
            self.cluster.run("bench", "--functions", "50", "--warmup", "0", "--seconds", "1")
            ways = subprocess.check_output([sys.executable, ROOT / "bench/scale/ways.py", *urls], text=True)
            return all(leg in ways for leg in legs)

        eventually(f"the traces show {legs}", all_legs_show)
        engine = next(Api(node["http"]) for node in self.nodes if node["role"] == "engine")
        text = engine.raw("GET", "/metrics")[1].decode()
        counts = re.findall(r'(?m)^metalog_engine_append_seconds_bucket\{loop="0",le=".*"\} (\S+)$', text)
        counts = [float(count) for count in counts]
        self.assertEqual(counts, sorted(counts))
        self.assertLess(counts[0], counts[-1])
        self.assertIn(f'metalog_engine_append_seconds_count{{loop="0"}} {counts[-1]:.0f}\n', text)
        # The API has a thread for each loop, and those count as loops too.
        busy = re.findall(r'(?m)^metalog_loop_busy_seconds_total\{loop="(api)?(\d+)"\} [\d.e-]*[1-9]', text)
        self.assertEqual([n for is_api, n in busy if is_api], [n for is_api, n in busy if not is_api])
        self.assertIn(("api", "0"), busy)

    def test_prometheus_scrapes_every_node(self):
        targets = [Api(node["http"]).address for node in self.nodes]
        job = {"job_name": "metalog", "scrape_interval": "1s", "static_configs": [{"targets": targets}]}
        config = self.cluster.dir / "prometheus.yml"
        config.write_text(json.dumps({"scrape_configs": [job]}))
        with socket.create_server(("127.0.0.1", 0)) as probe:
            address = f"127.0.0.1:{probe.getsockname()[1]}"
        flags = [f"--config.file={config}", f"--web.listen-address={address}", "--log.level=error"]
        flags.append(f"--storage.tsdb.path={self.cluster.dir / 'prometheus'}")
        server = subprocess.Popen([PROMETHEUS, *flags])
        self.addCleanup(server.wait)
        self.addCleanup(server.terminate)

        def all_healthy():
            command = [PROMTOOL, "query", "instant", f"http://{address}", "sum(metalog_healthy)"]
            return f"=> {len(targets)} @" in subprocess.run(command, capture_output=True, text=True).stdout

        eventually("Prometheus finds all healthy", all_healthy)

    def test_nodes_without_sequencers_say_that_they_are_unhealthy(self):
        others = [Api(node["http"]) for node in self.nodes if node["role"] != "sequencer"]
        eventually("they are healthy", lambda: all(api.get("/healthz")[0] == 200 for api in others))
        for node in self.nodes:
            if node["role"] == "sequencer":
                os.kill(node["pid"], signal.SIGKILL)
        eventually("they are unhealthy", lambda: all(api.get("/healthz")[0] == 503 for api in others))
        engine = next(Api(node["http"]) for node in self.nodes if node["role"] == "engine")
        self.assertEqual(engine.get("/v1/tail", timeout=0.2)[0], 503)
