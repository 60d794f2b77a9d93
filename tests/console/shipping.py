"""A small shipping business on a cluster, for the console to show."""

import threading
from socketserver import ThreadingMixIn
from typing import Any
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer, make_server

import metalog
from metalog import workflow


class _Server(ThreadingMixIn, WSGIServer):
    daemon_threads = True
    request_queue_size = 256


class _Quiet(WSGIRequestHandler):
    def log_message(self, *_: object) -> None:
        pass


def _reserve(stock: dict[str, int], count: int) -> tuple[dict[str, int], dict[str, int]]:
    left = stock["boxes"] - count
    return {"boxes": left}, {"left": left}


class Shipping:
    """Serves `shipment/`. A carrier in `down` fails the label, and an ID in `declined` the charge."""

    def __init__(self) -> None:
        self.down: set[str] = set()
        self.declined: set[str] = set()
        self._server = make_server("127.0.0.1", 0, lambda *_: [], _Server, _Quiet)
        self.up_flags = "--function", f"shipment/=http://127.0.0.1:{self._server.server_port}/"

    def serve(self, client: metalog.Client) -> None:
        for carrier in "north", "south":
            workflow.set_limit(client, "shipment/", carrier, concurrency=100)
        self._client = client
        self._stock = metalog.State(client, "stock/", _reserve, initial={"boxes": 5000})
        self._server.set_app(workflow.wsgi_app(client, {"shipment/": self._ship}))
        threading.Thread(target=self._server.serve_forever, daemon=True).start()

    def start(self, id: str, customer: str, carrier: str = "north", price: int = 42) -> None:
        order = {"carrier": carrier, "price": price, "depot": "leeds"}
        workflow.start(self._client, id, order, labels={"customer": customer})

    def _ship(self, context: workflow.Context, order: dict[str, Any]) -> Any:
        def charge(key: str) -> dict[str, Any]:
            if context.id in self.declined:
                raise workflow.TerminalError("the card was declined")
            return {"receipt": key[:8], "euros": order["price"]}

        def book_label(key: str) -> str:
            if order["carrier"] in self.down:
                raise ConnectionError("the carrier answered 502 Bad Gateway")
            return key[:10].upper()

        context.apply("reserve stock", self._stock, order["depot"], 1)
        context.step("charge", charge, undo=lambda key, done: None)
        clearance = context.wait_for("customs")
        return {
            "customs": clearance,
            "label": context.step("book label", book_label, retries=0, limit=order["carrier"]),
        }
