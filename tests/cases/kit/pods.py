"""Runs the rendered chart's pods as a kubelet would: each in its own namespaces, as the chart's user, on a
read-only root, with its Secrets behind `..data` links, and with a new address at each start."""

import contextlib
import http.client
import json
import os
import re
import signal
import ssl
import subprocess
import threading
import time
from itertools import count
from pathlib import Path

import yaml

from kit.case import BIN, given, later, must_run, needs, run, scratch, sh, spawn, until

HELM = ".tools/helm/bin/helm"
NEEDED = {"image": "metalog", "id": "714c1cc526b52d04", "secretName": "given"}
SMALL = {"storage": {"segment": "1MiB", "recent": "8MiB"}, "sequencer": {"file": "1MiB"}}


def try_to_render(release="log", namespace="prod", **values):
    needs(os.path.exists(HELM), "helm")
    file = Path(scratch(), "values.json")
    file.write_text(json.dumps(NEEDED | values))
    return run(HELM, "template", release, "packaging/kubernetes", "--namespace", namespace, "--values", file)


def render(**values):
    status, out = try_to_render(**values)
    given(status == 0, f"helm template: {out[-300:]}")
    return [it for it in yaml.safe_load_all(out) if it]


def of_kind(manifests, kind):
    return [it for it in manifests if it["kind"] == kind]


class Pods:
    """`dns_seconds`: how long the cluster's DNS keeps the answer that it had when a pod stopped."""

    def __init__(self, manifests, dns_seconds=0):
        self.dir, self.dns_seconds = Path(scratch()), dns_seconds
        must_run(BIN, "secret", self.dir / "secret")
        self.token = must_run(BIN, "token", "--secret-file", self.dir / "secret", "--all")
        self.secrets = {"given": {"cluster.secret": (self.dir / "secret").read_text()}}
        self.running, self.specs, self.addresses, self.ready = {}, {}, {}, set()
        self.names, self.cached_until, self.serials = {}, {}, count(10)
        for name in ("etc/metalog", "empty"):
            (self.dir / name).mkdir(parents=True)
        (self.dir / "etc/nsswitch.conf").write_text("hosts: files\n")
        (self.dir / "hosts").write_text("127.0.0.1 localhost\n")
        sh("ip link add pods type bridge; ip address add 10.9.0.1/24 dev pods; ip link set pods up")
        self.apply(manifests)
        later(lambda: [self.end(pod, signal.SIGKILL) for pod in list(self.running)])
        threading.Thread(target=self._keep_names, daemon=True).start()

    def apply(self, manifests):
        """As `helm upgrade`. A running pod keeps its spec, and the kubelet updates the Secrets that it
        mounts."""
        (self.set,) = of_kind(manifests, "StatefulSet")
        self.secrets |= {it["metadata"]["name"]: it["stringData"] for it in of_kind(manifests, "Secret")}
        for pod in self.running:
            self._project(pod)

    def _project(self, pod):
        for volume in self.specs[pod]["volumes"]:
            root = self.dir / f"{volume['name']}-{pod}"
            fresh = root / f"..{time.time_ns()}"
            fresh.mkdir(parents=True)
            for name, content in self.secrets[volume["secret"]["secretName"]].items():
                (fresh / name).write_text(content)
                os.chown(fresh / name, 0, 10001)
                os.chmod(fresh / name, volume["secret"]["defaultMode"])
                if not (root / name).is_symlink():
                    (root / name).symlink_to(f"..data/{name}")
            (root / "..new").symlink_to(fresh.name)
            os.rename(root / "..new", root / "..data")

    def _environment(self, pod):
        values = {}
        for variable in self.specs[pod]["containers"][0]["env"]:
            value = variable.get("value", f"{self.set['metadata']['name']}-{pod}")
            values[variable["name"]] = re.sub(r"\$\((\w+)\)", lambda name: values[name[1]], value)
        return values | {"PATH": f"{Path(BIN).parent}:{os.environ['PATH']}"}

    def _keep_names(self):
        while True:
            names = dict(self.names)
            for pod, address in list(self.addresses.items()):
                if time.monotonic() >= self.cached_until.get(pod, 0):
                    names[pod] = f"{address} {self._environment(pod)['OWN_HOST']}\n"
            if names != self.names:
                self.names = names
                with open(self.dir / "hosts", "r+") as hosts:
                    hosts.write("".join(["127.0.0.1 localhost\n", *names.values()]))
            time.sleep(0.05)

    def start(self, pod):
        self.specs[pod] = self.set["spec"]["template"]["spec"]
        (container,) = self.specs[pod]["containers"]
        self._project(pod)
        data = self.dir / f"data-{pod}"
        (data / "lost+found").mkdir(parents=True, exist_ok=True)
        os.chown(data, 0, 10001)
        os.chmod(data, 0o2775)
        steps = [
            f"mount -t overlay -o lowerdir={self.dir}/etc:/etc overlay /etc",
            f"mount --bind {self.dir}/hosts /etc/hosts",
            "mount -t tmpfs -o mode=755 tmpfs /run; mount -t tmpfs -o mode=755 tmpfs /var/lib",
        ]
        for mount in container["volumeMounts"]:
            source, how = f"{self.dir}/{mount['name']}-{pod}", "ro" if mount.get("readOnly") else "rw"
            steps.append(
                f"mkdir -p {mount['mountPath']}; mount --bind -o {how} {source} {mount['mountPath']}"
            )
        steps += ["mount -o remount,bind,ro /", "cd /", "echo", "read go", 'exec "$@"']
        with open(self.dir / f"log-{pod}", "a") as log:
            process = spawn(
                *("unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"),
                *("sh", "-ec", "; ".join(steps), "sh", *self._as_user(container["command"])),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                env=self._environment(pod),
            )
        given(process.stdout.readline(), f"pod {pod}: {self.log(pod)}")
        process.first = int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text())
        serial = next(self.serials)
        sh(f"ip link add pod{serial} type veth peer name eth0 netns {process.first}")
        sh(f"ip link set pod{serial} master pods up")
        setup = f"ip link set lo up; ip address add 10.9.0.{serial}/24 dev eth0; ip link set eth0 up"
        must_run("nsenter", "--target", process.first, "--net", "sh", "-ec", setup)
        self.running[pod], self.addresses[pod] = process, f"10.9.0.{serial}"
        process.stdin.write(b"\n")
        process.stdin.close()

    @staticmethod
    def _as_user(command):
        return ["setpriv", "--reuid=10001", "--regid=10001", "--clear-groups", "--no-new-privs", *command]

    def log(self, pod):
        return (self.dir / f"log-{pod}").read_text()

    def execute(self, pod, *command, timeout=60):
        inside = ["nsenter", "--target", self.running[pod].first, "--net", "--mount", "--pid"]
        return run(*inside, *self._as_user(command), env=self._environment(pod), timeout=timeout)

    def https(self, pod, method, path, body=None, headers=None, timeout=2):
        """The status, or 0, and the body."""
        anyone = ssl.create_default_context()
        anyone.check_hostname, anyone.verify_mode = False, ssl.CERT_NONE
        try:
            link = http.client.HTTPSConnection(self.addresses[pod], 7405, timeout=timeout, context=anyone)
            with contextlib.closing(link):
                link.request(method, path, body, {"Authorization": f"Bearer {self.token}", **(headers or {})})
                reply = link.getresponse()
                return reply.status, reply.read()
        except (OSError, KeyError, http.client.HTTPException):
            return 0, b""

    def is_ready(self, pod, seconds=60):
        probe = self.specs[pod]["containers"][0]["startupProbe"]
        started = until(
            lambda: self.execute(pod, *probe["exec"]["command"])[0] == 0, seconds, probe["periodSeconds"]
        )
        if started and until(lambda: self.https(pod, "GET", "/healthz")[0] == 200, seconds, 2):
            self.ready.add(pod)
        return pod in self.ready

    def start_all(self, pods=(0, 1, 2)):
        for pod in pods:
            self.start(pod)
        for pod in pods:
            given(self.is_ready(pod), f"pod {pod} isn't ready: {self.log(pod)[-400:]}")

    def run_hook(self, pod, timeout=60):
        """Whatever the hook's status, the kubelet then stops the pod."""
        self.ready.discard(pod)
        hook = self.specs[pod]["containers"][0]["lifecycle"]["preStop"]
        return self.execute(pod, *hook["exec"]["command"], timeout=timeout)

    def end(self, pod, how=signal.SIGTERM):
        self.ready.discard(pod)
        process = self.running.pop(pod)
        with contextlib.suppress(ProcessLookupError):
            os.kill(process.first, how)
        process.wait(60)
        del self.addresses[pod]
        self.cached_until[pod] = time.monotonic() + self.dns_seconds

    def appends(self, tag="probe"):
        """Through any pod of the Service."""
        return any(
            self.https(pod, "POST", f"/v1/records?tag={tag}&timeout=1", b"x")[0] in (200, 201)
            for pod in sorted(self.ready)
        )


class Load:
    """Appends all the time, and knows the longest time in which none went through."""

    def __init__(self, pods):
        self.last, self._longest = time.monotonic(), 0
        threading.Thread(target=self._run, args=(pods,), daemon=True).start()

    def _run(self, pods):
        for number in count():
            if pods.appends(f"order/{number}"):
                self._longest, self.last = self.longest_gap(), time.monotonic()
            time.sleep(0.05)

    def longest_gap(self):
        return max(self._longest, time.monotonic() - self.last)
