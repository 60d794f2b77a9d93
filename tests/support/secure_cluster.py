"""A local cluster with a secret, and so with TLS between its nodes and with tokens."""

import json
import subprocess
from typing import Any

from local_cluster import METALOG, LocalCluster


def metalog(*arguments: object) -> str:
    return subprocess.run(
        [METALOG, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True
    ).stdout


class SecureCluster(LocalCluster):
    def __init__(self, *up_flags: str) -> None:
        super().__init__(*up_flags)
        self.run("down")
        self.secret = self.dir / "cluster.secret"
        metalog("secret", self.secret)
        config = self.dir / "cluster.toml"
        config.write_text(
            config.read_text().replace("[cluster]", '[cluster]\nsecret_file = "cluster.secret"')
        )
        self.run("up")

    def token(self, *flags: str) -> str:
        return metalog("token", "--secret-file", self.secret, *flags).strip()

    def authority(self, name: str) -> str:
        """Saves what `metalog ca` prints now, and returns the file's path."""
        (self.dir / name).write_text(metalog("ca", "--secret-file", self.secret))
        return str(self.dir / name)

    def status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.run("status", "--json", "--token", self.token("--admin")))
        return status

    def nodes(self, role: str | None = None) -> list[dict[str, Any]]:
        return [node for node in self.status()["nodes"] if role in (None, node["role"])]
