"""A client's options, checked once and shared by all its sessions."""

import os
import re
import ssl
from collections.abc import Sequence
from typing import NamedTuple, Self

from . import _wire
from ._dates import Dates
from ._fork_delay import in_tls
from ._mark import Mark
from .errors import invalid
from .request import checked_seconds

# Every engine's certificate has this name, wherever it runs.
SERVER_NAME = "metalog"
# What editors and web pages put round a value: blanks, line ends, no-break and zero-width spaces, and a BOM.
_PADDING = " \t\r\n\v\f\u00a0\u200b\ufeff"
_MAX_SOCKET_PATH_BYTES = 107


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
        if ca_file is None:
            ca_file = os.environ.get("METALOG_CA")
        self._closed = False
        self._settings = Settings(
            endpoints=_parse_endpoints(endpoints, ca_file),
            hello=_wire.hello(token.strip(_PADDING).encode(errors="replace")),
            timeout=checked_seconds("timeout", timeout),
            silence_limit=max(checked_seconds("silence_limit", silence_limit), 0.002),
            retry=retry,
            max_pending=max_pending,
            max_pending_bytes=max_pending_bytes,
            identity={},
            mark=Mark(),
            dates=Dates(),
        )
        self._start()

    def _start(self) -> None:
        raise NotImplementedError

    def _successor(self) -> Self:
        """A client with the same settings, which has seen nothing of the log."""
        client = object.__new__(type(self))
        client._closed, client._settings = False, self._settings._replace(mark=Mark(), dates=Dates())
        client._start()
        return client


class Settings(NamedTuple):
    endpoints: list[Endpoint]
    hello: bytes
    timeout: float
    silence_limit: float
    retry: bool
    max_pending: int
    max_pending_bytes: int
    identity: dict[str, int]
    mark: Mark
    dates: Dates

    def accepts_cluster(self, cluster: int) -> bool:
        """Whether this is the cluster that the client first reached, on any thread."""
        return self.identity.setdefault("cluster", cluster) == cluster


def _parse_endpoints(names: str | Sequence[str], ca_file: str | os.PathLike[str] | None) -> list[Endpoint]:
    if isinstance(names, str):
        names = names.split(",")
    names = [name for line in "\n".join(names).split("\n") if (name := line.strip(_PADDING))]
    if not names:
        raise invalid("no endpoint was given, and METALOG_ENDPOINT names none")
    tls = _load_trust(ca_file) if any(name.startswith("tls://") for name in names) else None
    return [_parse_endpoint(name, tls) for name in names]


def _parse_endpoint(name: str, tls: ssl.SSLContext | None) -> Endpoint:
    if match := re.fullmatch(r"unix:([^\0]+)", name):
        if len(os.fsencode(match[1])) > _MAX_SOCKET_PATH_BYTES:
            raise invalid(f"the socket path of '{name}' has more than {_MAX_SOCKET_PATH_BYTES} bytes")
        return Endpoint(name, match[1], None, None)
    match = re.fullmatch(r"(tls://)?(?:\[([\w:.%-]+)\]|([\w.-]+)):(0*[0-9]{1,5})", name, re.ASCII)
    if not match or not 0 < int(match[4]) < 65536:
        raise invalid(f"the endpoint '{name}' is not host:port, tls://host:port or unix:PATH{_cause(name)}")
    return Endpoint(name, match[2] or match[3], int(match[4]), tls if match[1] else None)


def _cause(name: str) -> str:
    for pattern, cause in (
        (r"[^ -~]", "it has a character that is invisible or isn't ASCII"),
        (r"[\"']", "it has quotes"),
        (r"[ ;,]", "separate endpoints with commas, or give each as an item of the list"),
        (r"^https?://", "give the engine's own address, not its HTTP URL"),
        (r"^(tls://)?([^\[/:]*:){2}[^\[/]*$", "put an IPv6 address in brackets"),
    ):
        if re.search(pattern, name):
            return f": {cause}"
    return ""


def _load_trust(ca_file: str | os.PathLike[str] | None) -> ssl.SSLContext:
    if isinstance(ca_file, str):
        ca_file = ca_file.strip(_PADDING)
    if not ca_file:
        raise invalid("a tls:// endpoint needs the cluster's CA file")
    try:
        with in_tls:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.load_verify_locations(ca_file)
    except OSError as error:
        raise invalid(f"cannot load the CA file {ca_file}: {error}") from None
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # Some systems would prefer P-384, which costs an engine twenty times as much.
    context.set_ecdh_curve("prime256v1")
    return context
