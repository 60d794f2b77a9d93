"""A client's options, checked once and shared by all its sessions."""

import os
import re
import ssl
from collections.abc import Sequence
from typing import NamedTuple

from . import _wire
from .errors import invalid
from .request import checked_seconds

# Every engine's certificate has this name, wherever it runs.
SERVER_NAME = "metalog"


class Endpoint(NamedTuple):
    name: str
    host: str  # Or a Unix socket's path.
    port: int | None
    tls: ssl.SSLContext | None


class Configured:
    """The constructor and the state that Client and AsyncClient have in common."""

    def __init__(
        self,
        endpoints: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        timeout: float = 10,
        silence_limit: float = 1,
        retry: bool = True,
        max_pending: int = 200_000,
        max_pending_bytes: int = 256 << 20,
    ) -> None:
        """Connects on first use, to the first endpoint that works: put the nearest first.

        An endpoint is `host:port`, `tls://host:port` or `unix:PATH`. The first three arguments default to
        METALOG_ENDPOINT, METALOG_TOKEN and METALOG_CA. Times are in seconds.
        """
        if endpoints is None:
            endpoints = os.environ.get("METALOG_ENDPOINT", "")
        if token is None:
            token = os.environ.get("METALOG_TOKEN", "")
        self._closed = False
        self._settings = Settings(
            endpoints=_parse_endpoints(endpoints, ca_file or os.environ.get("METALOG_CA")),
            hello=_wire.hello(token.strip().encode()),
            timeout=checked_seconds("timeout", timeout),
            silence_limit=max(checked_seconds("silence_limit", silence_limit), 0.002),
            retry=retry,
            max_pending=max_pending,
            max_pending_bytes=max_pending_bytes,
            identity={},
        )
        self._start()

    def _start(self) -> None:
        raise NotImplementedError


class Settings(NamedTuple):
    endpoints: list[Endpoint]
    hello: bytes
    timeout: float
    silence_limit: float
    retry: bool
    max_pending: int
    max_pending_bytes: int
    identity: dict[str, int]

    def accepts_cluster(self, cluster: int) -> bool:
        """Whether this is the cluster that the client first reached, on any thread."""
        return self.identity.setdefault("cluster", cluster) == cluster


def _parse_endpoints(names: str | Sequence[str], ca_file: str | os.PathLike[str] | None) -> list[Endpoint]:
    if isinstance(names, str):
        names = [name.strip() for name in names.split(",") if name.strip()]
    if not names:
        raise invalid("no endpoint was given, and METALOG_ENDPOINT names none")
    tls = _load_trust(ca_file) if any(name.startswith("tls://") for name in names) else None
    return [_parse_endpoint(name, tls) for name in names]


def _parse_endpoint(name: str, tls: ssl.SSLContext | None) -> Endpoint:
    if match := re.fullmatch(r"unix:([^\0]+)", name):
        return Endpoint(name, match[1], None, None)
    match = re.fullmatch(r"(tls://)?(?:\[([\w:.%]+)\]|([\w.-]+)):([0-9]{1,5})", name)
    if not match or not 0 < int(match[4]) < 65536:
        raise invalid(f"the endpoint {name!r} is not host:port, tls://host:port or unix:PATH")
    return Endpoint(name, match[2] or match[3], int(match[4]), tls if match[1] else None)


def _load_trust(ca_file: str | os.PathLike[str] | None) -> ssl.SSLContext:
    if not ca_file:
        raise invalid("a tls:// endpoint needs the cluster's CA file")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    try:
        context.load_verify_locations(ca_file)
    except OSError as error:
        raise invalid(f"cannot load the CA file {ca_file}: {error}") from None
    return context
