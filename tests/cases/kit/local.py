"""A cluster of `metalog up`, and an engine's HTTP."""

import base64
import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path
from urllib.parse import urlencode, urlsplit

import metalog

from kit.case import BIN, PATIENCE_S, await_stop, given


class Engine:
    """One HTTP connection. A request that gets no answer returns status 0."""

    def __init__(self, url, timeout=PATIENCE_S):
        self.conn = http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout)

    def call(self, method, path, body=None, headers=None, **query):
        query = urlencode({k: v for k, v in query.items() if v is not None}, doseq=True)
        try:
            self.conn.request(method, path + ("?" + query if query else ""), body, headers or {})
            reply = self.conn.getresponse()
            text = reply.read()
            if reply.status == 307:
                self.conn.request(method, path + reply.getheader("Location"), body, headers or {})
                reply = self.conn.getresponse()
                text = reply.read()
        except (OSError, http.client.HTTPException):
            self.conn.close()
            return 0, None
        return reply.status, json.loads(text) if text[:1] == b"{" else text

    def append(self, tag, request_id, data, **query):
        return self.call("POST", "/v1/records", data, {"Idempotency-Key": request_id}, tag=tag, **query)

    def get(self, path="/v1/records", **query):
        return self.call("GET", path, **query)

    def read_all(self, tag=None):
        records, after = [], 0
        while True:
            status, page = self.get(tag=tag, after=after)
            given(status == 200, f"reading {tag or 'the log'} after {after}: {status} {page}")
            records += [{**r, "data": base64.b64decode(r["data"])} for r in page["records"]]
            if not page["more"]:
                return records
            after = page["next"]


class Cluster:
    def __init__(self, **sizes):
        lists = {key: value if isinstance(value, list) else [value] for key, value in sizes.items()}
        self.flags = [
            word for key, values in lists.items() for value in values for word in (f"--{key}", str(value))
        ]

    def __enter__(self):
        given(os.access(BIN, os.X_OK), f"no {BIN}: run `make build` first")
        self.dir, self.paused = tempfile.mkdtemp(prefix="bar-"), set()
        self.run("up", *self.flags)
        return self

    def __exit__(self, *_):
        self.resume()
        subprocess.run([BIN, "down", "--dir", self.dir], capture_output=True)
        shutil.rmtree(self.dir, ignore_errors=True)

    def run(self, command, *words):
        done = subprocess.run(
            [BIN, command, *map(str, words), "--dir", self.dir], capture_output=True, text=True
        )
        given(done.returncode == 0, f"metalog {command} failed: {done.stderr.strip()[-150:]}")
        return done.stdout.strip()

    def status(self):
        return json.loads(self.run("status", "--json"))

    def nodes(self, role=None):
        return [n for n in self.status()["nodes"] if role in (None, n["role"])]

    def urls(self):
        return [n["http"] for n in self.nodes("engine")]

    def bench(self, *words):
        return json.loads(self.run("bench", "--json", *words))

    def kill(self, *nodes):
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(0.3)

    def pause(self, *nodes):
        for node in nodes:
            self.paused.add(node["pid"])
            os.kill(node["pid"], signal.SIGSTOP)
        await_stop(*(node["pid"] for node in nodes))

    def resume(self):
        while self.paused:
            os.kill(self.paused.pop(), signal.SIGCONT)


def client_of(cluster, **options):
    return metalog.Client([n["address"] for n in cluster.nodes("engine")], **options)


def since_of(url):
    """The date for an HTTP append that begins now."""
    conn = Engine(url).conn
    conn.request("GET", "/v1/tail")
    return conn.getresponse().getheader("Metalog-Since")


def configured_engine(cluster):
    """`status` lists the engines that joined through a seed too."""
    return next(node["address"] for node in cluster.nodes("engine") if node["name"] == "engine0")


def small_cluster(**flags):
    return Cluster(**{"shards": 4, "set": ["storage.segment=4MiB", *flags.pop("set", [])], **flags})


def run_metalog(*words, **options):
    return subprocess.run([BIN, *map(str, words)], capture_output=True, text=True, **options)


def give_a_secret(c):
    """Restarts a local cluster with a secret. Returns a function that makes tokens."""
    file = os.path.join(c.dir, "cluster.toml")
    c.run("down")
    given(run_metalog("secret", os.path.join(c.dir, "cluster.secret")).returncode == 0, "no secret was made")
    with open(file) as old:
        text = old.read()
    with open(file, "w") as new:
        new.write(text.replace("[cluster]\n", '[cluster]\nsecret_file = "cluster.secret"\n'))
    c.run("up")
    return lambda *rights: run_metalog("token", "--config", file, *rights).stdout.strip()


class Restartable:
    def __init__(self, folder, *flags):
        self.dir, self.children, self.paused, self.expected = folder, {}, set(), set()
        done = self.cli("up", *flags)
        if done.returncode:
            raise RuntimeError(done.stderr)

    def cli(self, *words, timeout=100):
        try:
            return subprocess.run(
                [BIN, *map(str, words), "--dir", self.dir], capture_output=True, text=True, timeout=timeout
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(words, 99, "", "timed out")

    def nodes(self, role=None):
        with open(self.dir + "/cluster.toml", "rb") as file:
            return {n["name"]: n for n in tomllib.load(file)["node"] if role in (None, n["role"])}

    def pid(self, name):
        if name in self.children:
            return self.children[name].pid if self.children[name].poll() is None else None
        try:
            pid = int(Path(f"{self.dir}/run/{name}.pid").read_text())
            return pid if self.dir in Path(f"/proc/{pid}/cmdline").read_text() else None
        except (OSError, ValueError):
            return None

    def signal(self, name, number):
        if pid := self.pid(name):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self, *names):
        for name in names:
            self.signal(name, signal.SIGKILL)
        while any(self.pid(name) for name in names):
            time.sleep(0.005)

    def start(self, name, config=None):
        if not self.pid(name):
            with open(f"{self.dir}/logs/{name}.log", "a") as log:
                self.children[name] = subprocess.Popen(
                    [BIN, "node", "--config", config or self.dir + "/cluster.toml", "--name", name],
                    stderr=log,
                    stdout=log,
                )

    def healthy(self, seconds):
        end = time.time() + seconds
        while self.cli("status", "--check", "--timeout", 2).returncode:
            if time.time() > end:
                return False
            time.sleep(0.2)
        return True

    def close(self):
        self.kill(*{f[:-4] for f in os.listdir(self.dir + "/run") if f.endswith(".pid")} | set(self.children))
