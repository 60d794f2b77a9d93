"""A cluster with a secret and tokens."""

import contextlib
import http.client
import json
import os
import random
import resource
import shutil
import signal
import subprocess
import tempfile
import time
from urllib.parse import urlencode

from kit.case import BIN, PATIENCE_S, free_port, given, until


class Node:
    def __init__(self, cluster, role, number):
        self.cluster, self.role, self.name = cluster, role, f"{role}{number}"
        self.port, self.http_port, self.process = free_port(), free_port(), None
        self.endpoint = f"127.0.0.1:{self.port}"

    def start(self):
        limit = self.cluster.open_files if self.role == "engine" else None
        command = [
            "prlimit",
            "--core=0",
            *[f"--nofile={limit}:{limit}"] * (limit is not None),
            os.path.abspath(BIN),
            "node",
            "--config",
            self.cluster.file,
            "--name",
            self.name,
        ]
        with open(os.path.join(self.cluster.dir, self.name + ".log"), "ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, cwd=self.cluster.dir)

    def stop(self, how=signal.SIGKILL):
        if self.alive():
            self.process.send_signal(how)
            self.process.wait()

    def alive(self):
        return self.process is not None and self.process.poll() is None

    def log(self):
        with open(os.path.join(self.cluster.dir, self.name + ".log"), errors="replace") as log:
            return log.read()

    def memory_mib(self, field="VmHWM"):
        """By default the most that it has had resident."""
        with open(f"/proc/{self.process.pid}/status") as status:
            return next(int(line.split()[1]) // 1024 for line in status if line.startswith(field))

    def http(self, token=None, timeout=PATIENCE_S):
        return Http(self.http_port, token, timeout)

    def healthy(self):
        return self.http(timeout=2).call("GET", "/healthz")[0] == 200

    def metric(self, name):
        status, text = self.http().call("GET", "/metrics")
        lines = text.decode().splitlines() if status == 200 else []
        return sum(
            float(line.split()[-1]) for line in lines if line.split("{")[0].split(" ")[0] == "metalog_" + name
        )


class SecuredCluster:
    """Nodes run by `metalog node`, from a cluster.toml with a secret. `settings` is like {"engine.memory":
    "64MiB"}.
    """

    def __init__(
        self,
        sequencers=1,
        storage=1,
        engines=1,
        shards=4,
        settings=None,
        functions=None,
        cluster_id=None,
        open_files=None,
        secret=True,
        wait=True,
        engine_loops=1,
    ):
        counts = {"sequencer": sequencers, "storage": storage, "engine": engines}
        self.nodes = [Node(self, role, number) for role, count in counts.items() for number in range(count)]
        self.engines, self.storage = (
            [n for n in self.nodes if n.role == role] for role in ("engine", "storage")
        )
        self.engine, self.shards, self.functions = self.engines[0], shards, dict(functions or {})
        self.engine_loops = engine_loops
        self.settings = {"storage.segment": "8MiB", **(settings or {})}
        self.id, self.open_files, self.secret, self.wait = (
            cluster_id or random.randbytes(8).hex(),
            open_files,
            secret,
            wait,
        )

    def write_config(self):
        lines = [
            "[cluster]",
            f'id = "{self.id}"',
            f"shards = {self.shards}",
            f"f = {1 if len(self.storage) > 2 else 0}",
        ]
        lines += ['secret_file = "cluster.secret"'] * self.secret
        for section in sorted({key.split(".")[0] for key in self.settings}):
            lines += [f"[{section}]"] + [
                f"{key.split('.')[1]} = {json.dumps(value)}"
                for key, value in self.settings.items()
                if key.startswith(section + ".")
            ]
        for prefix, url in self.functions.items():
            lines += ["[[function]]", f'prefix = "{prefix}"', f'url = "{url}"']
        for node in self.nodes:
            lines += [
                "[[node]]",
                f'name = "{node.name}"',
                f'role = "{node.role}"',
                f'address = "{node.endpoint}"',
                f'http = "127.0.0.1:{node.http_port}"',
                f'domain = "{node.name}"',
            ]
            lines += [f"loops = {self.engine_loops}" if node.role == "engine" else f'dir = "{node.name}"']
        with open(self.file, "w") as file:
            file.write("\n".join(lines) + "\n")

    def __enter__(self):
        given(os.access(BIN, os.X_OK), f"no {BIN}: run `make build` first")
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        self.dir = tempfile.mkdtemp()
        try:
            self.file, self.secret_file = (
                os.path.join(self.dir, "cluster.toml"),
                os.path.join(self.dir, "cluster.secret"),
            )
            self.cli("secret", self.secret_file)
            self.write_config()
            self.root = self.token("--all") if self.secret else ""
            for node in self.nodes:
                node.start()
            if self.wait:
                self.await_health()
                self.cli("append", "warm-up", "x", *self.target(), "--timeout", "60")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            node.stop()
        shutil.rmtree(self.dir, ignore_errors=True)

    def await_health(self, seconds=60):
        given(
            until(lambda: all(node.healthy() for node in self.nodes), seconds),
            "the cluster didn't come up: "
            + " | ".join(n.log()[-200:] for n in self.nodes if not n.healthy()),
        )

    def restart_engines(self):
        """As after a deploy: a clean stop, and a start."""
        for engine in self.engines:
            engine.stop(signal.SIGTERM)
        for engine in self.engines:
            engine.start()

    def cli(self, *words, check=True):
        done = subprocess.run([BIN, *map(str, words)], capture_output=True, text=True)
        given(done.returncode == 0 or not check, f"metalog {words[0]} failed: {done.stderr.strip()[-200:]}")
        return done.stdout.strip() if check else done

    def target(self, token=None):
        return ["--endpoint", self.engine.endpoint, "--token", self.root if token is None else token]

    def token(self, *rights):
        return self.cli("token", "--secret-file", self.secret_file, *rights)

    def tenant(self, prefix):
        return self.token("--read", prefix, "--append", prefix)

    def client(self, token=None, **options):
        import metalog

        return metalog.Client(
            [engine.endpoint for engine in self.engines],
            token=self.root if token is None else token,
            **options,
        )

    def secret_step(self, flag):
        """One step of a change of the secret. Returns once every node shows the new fingerprint."""
        wanted = float(
            self.cli("secret", self.secret_file, flag).split("metalog_secrets_fingerprint ")[1].split(",")[0]
        )
        given(
            until(lambda: all(node.metric("secrets_fingerprint") == wanted for node in self.nodes), 15),
            f"the nodes didn't take up {flag}",
        )


class Http:
    """One connection. A request that gets no answer returns status 0."""

    def __init__(self, port, token=None, timeout=PATIENCE_S):
        self.conn = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
        self.headers, self.last_headers = {"Authorization": "Bearer " + token} if token else {}, {}

    def call(self, method, path, body=None, headers=None, **query):
        try:
            self.conn.request(
                method,
                path + ("?" + urlencode(query, doseq=True) if query else ""),
                body,
                self.headers | (headers or {}),
            )
            reply = self.conn.getresponse()
            text, self.last_headers = reply.read(), reply.headers
        except (OSError, http.client.HTTPException):
            self.conn.close()
            return 0, None
        return reply.status, json.loads(text) if text[:1] == b"{" else text


def raw_get(target, token=None):
    return (
        f"GET {target} HTTP/1.1\r\nHost: "
        f"localhost\r\n{f'Authorization: Bearer {token}' + chr(13) + chr(10) if token else ''}\r\n"
    ).encode()


def refused(action):
    """The code of the error that `action` raises, or None."""
    import metalog

    try:
        action()
    except metalog.MetalogError as error:
        return error.code
    return None


def result_of(client, id):
    """The data of the workflow's `result`, or None."""
    import metalog

    try:
        found = client.by_id(id, "result", timeout=2)
    except metalog.MetalogError:
        return None
    return json.loads(bytes(found.data)) if found else None


def note_tags(cluster):
    """The partitions' tags, which `metalog held '$workflows/'` lists once the dispatchers have begun.
    It waits for their first saved tables too, which would replace a piece that came earlier."""

    def listed():
        with cluster.client() as client:
            tags = [held.tag for held in client.held("$workflows/notes/")]
        return (
            [tag for tag in tags if not tag.endswith("/table")] if len(tags) == 2 * cluster.shards else None
        )

    tags = until(listed, 30)
    given(tags, "the dispatchers didn't begin")
    time.sleep(3)
    return tags


def offer(connection, data):
    """Sends it, unless the node has hung up, which it may do to a flood."""
    with contextlib.suppress(OSError):
        connection.sendall(data)
