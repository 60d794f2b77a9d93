"""Runs a rendered StatefulSet's pods as a kubelet would, each in a network namespace of its own.

The caller needs a private network namespace, which gets a bridge. Names come and go with their pods.
"""

import os
import re
import subprocess
from itertools import count
from pathlib import Path
from typing import Any

from local_cluster import METALOG
from watching import PATIENCE_S, eventually

Manifest = dict[str, Any]


def ip(*words: str) -> None:
    subprocess.run(["ip", *words], check=True)


class Pods:
    def __init__(self, manifests: list[Manifest], folder: Path, secret: Path, service: str) -> None:
        (self.set,) = (one for one in manifests if one["kind"] == "StatefulSet")
        self.spec = self.set["spec"]["template"]["spec"]
        (self.container,) = self.spec["containers"]
        self.folder = folder
        self.service = service
        self.secrets = {
            one["metadata"]["name"]: one["stringData"] for one in manifests if one["kind"] == "Secret"
        }
        self.secrets["given"] = {"cluster.secret": secret.read_text()}
        self.addresses: dict[int, str] = {}
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        self.serials = count(10)
        (folder / "nsswitch.conf").write_text("hosts: files\n")
        ip("link", "add", "pods", "type", "bridge")
        ip("address", "add", "10.9.0.1/24", "dev", "pods")
        ip("link", "set", "pods", "up")

    def environment(self, pod: int) -> dict[str, str]:
        values: dict[str, str] = {}
        for variable in self.container["env"]:
            value = variable.get("value", f"{self.set['metadata']['name']}-{pod}")
            values[variable["name"]] = re.sub(r"\$\((\w+)\)", lambda name: values[name[1]], value)
        return values | {"PATH": f"{Path(METALOG).parent}:{os.environ['PATH']}"}

    def publish_names(self) -> None:
        """The Service's name stands for all pods."""
        lines = [
            f"{address} {self.environment(pod)['OWN_HOST']} {self.service}\n"
            for pod, address in self.addresses.items()
        ]
        with (self.folder / "hosts").open("a+") as hosts:
            hosts.truncate(0)
            hosts.write("".join(["127.0.0.1 localhost\n", *lines]))

    def with_names(self, *command: object) -> list[str]:
        mounts = "".join(
            f"mount --bind {self.folder}/{name} /etc/{name}; " for name in ("hosts", "nsswitch.conf")
        )
        return ["unshare", "--mount", "sh", "-ec", mounts + 'exec "$@"', "sh", *map(str, command)]

    def with_own_paths(self, pod: int, text: str) -> str:
        for mount in self.container["volumeMounts"]:
            text = text.replace(mount["mountPath"], f"{self.folder}/{mount['name']}-{pod}")
        return text

    def start(self, pod: int) -> None:
        """It gets a new address."""
        for volume in self.spec["volumes"]:
            for name, content in self.secrets[volume["secret"]["secretName"]].items():
                path = self.folder / f"{volume['name']}-{pod}" / name
                path.parent.mkdir(exist_ok=True)
                path.write_text(self.with_own_paths(pod, content))
        command = self.with_names(*(self.with_own_paths(pod, word) for word in self.container["command"]))
        with (self.folder / f"log-{pod}").open("a") as log:
            waiting = ["unshare", "--net", "sh", "-c", 'echo; read go; exec "$@"', "sh", *command]
            process = subprocess.Popen(
                waiting, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, env=self.environment(pod)
            )
        self.running[pod] = process
        assert process.stdin and process.stdout
        process.stdout.readline()
        serial = next(self.serials)
        self.addresses[pod] = f"10.9.0.{serial}"
        ip("link", "add", f"pod{serial}", "type", "veth", "peer", "name", "eth0", "netns", str(process.pid))
        ip("link", "set", f"pod{serial}", "master", "pods", "up")
        setup = f"ip link set lo up; ip address add {self.addresses[pod]}/24 dev eth0; ip link set eth0 up"
        subprocess.run(["nsenter", "--target", str(process.pid), "--net", "sh", "-ec", setup], check=True)
        self.publish_names()
        process.stdin.close()

    def execute(self, pod: int, action: Manifest) -> subprocess.Popen[bytes]:
        command = [self.with_own_paths(pod, word) for word in action["exec"]["command"]]
        inside = ["nsenter", "--target", str(self.running[pod].pid), "--net", "--mount", *command]
        return subprocess.Popen(
            inside, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, env=self.environment(pod)
        )

    def has_started(self, pod: int) -> bool:
        with self.execute(pod, self.container["startupProbe"]) as probe:
            probe.communicate()
            return probe.returncode == 0

    def await_ready(self, pod: int) -> None:
        eventually(f"pod {pod} has started", lambda: self.has_started(pod))
        get = self.container["readinessProbe"]["httpGet"]
        url = f"{get['scheme'].lower()}://{self.addresses[pod]}:{get['port']}{get['path']}"
        command = ["curl", "-fsk", "--noproxy", "*", "-o", "/dev/null", url]
        eventually(f"pod {pod} is ready", lambda: subprocess.run(command, check=False).returncode == 0)

    def begin_stop(self, pod: int) -> subprocess.Popen[bytes]:
        return self.execute(pod, self.container["lifecycle"]["preStop"])

    def end(self, pod: int) -> int:
        """Without its hook."""
        with self.running.pop(pod) as process:
            process.terminate()
            process.wait(PATIENCE_S)
        del self.addresses[pod]
        self.publish_names()
        return process.returncode

    def close(self) -> None:
        for pod in list(self.running):
            self.end(pod)
        ip("link", "delete", "pods")
