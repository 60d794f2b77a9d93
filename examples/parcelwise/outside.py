"""The world outside the log: the bank and the carrier, as one HTTP service with a ledger.

Like a payment API, it acts once for each idempotency key. It knows nothing else about retries: a request
with a new key is billed again.
"""

import contextlib
import http.client
import json
import os
import random
import secrets
import socket
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, NamedTuple


def call(action: str, key: str, subject: str, detail: Any = None) -> str:
    """What a function does to reach it. Returns a receipt."""
    with contextlib.closing(
        http.client.HTTPConnection(os.environ["PARCELWISE_OUTSIDE"], timeout=30)
    ) as service:
        service.request("POST", f"/{action}", json.dumps([subject, detail]), {"Idempotency-Key": key})
        return str(json.load(service.getresponse()))


class Deed(NamedTuple):
    action: str
    subject: str
    detail: Any
    receipt: str


class Ledger:
    def __init__(self) -> None:
        self.requests: Counter[tuple[str, str]] = Counter()
        self._deeds: dict[str, Deed] = {}
        self._lock = threading.Lock()

    def enter(self, key: str, action: str, subject: str, detail: Any = None) -> str:
        with self._lock:
            self.requests[action, subject] += 1
            deed = Deed(action, subject, detail, f"{action}-{secrets.token_hex(3)}")
            return self._deeds.setdefault(key, deed).receipt

    def deeds(self, action: str | None = None, subject: str | None = None) -> list[Deed]:
        """In the order in which they were done."""
        with self._lock:
            return [
                d for d in self._deeds.values() if action in (None, d.action) and subject in (None, d.subject)
            ]


class Service(ThreadingHTTPServer):
    request_queue_size = socket.SOMAXCONN

    def __init__(self, ledger: Ledger) -> None:
        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                subject, detail = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                receipt = ledger.enter(self.headers["Idempotency-Key"], self.path[1:], subject, detail)
                time.sleep(random.uniform(0.3, 1.2))  # The worst time for the caller to die.
                self.send_response(200)
                self.end_headers()
                self.wfile.write(json.dumps(receipt).encode())

            def log_message(self, format: str, *arguments: Any) -> None:
                """The ledger is the log."""

        super().__init__(("127.0.0.1", 0), Handler)
        self.address = f"127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request: Any, client_address: Any) -> None:
        """Callers are killed in mid-request all the time."""
