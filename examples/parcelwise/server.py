"""Serves functions.py on the listening socket that is its standard input. Any WSGI server would do."""

import logging
import socket
import threading
from socketserver import ThreadingMixIn
from typing import Any
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer

from functions import app
from printer import print_labels


class Server(ThreadingMixIn, WSGIServer):
    def server_bind(self) -> None:
        self.socket = socket.socket(fileno=0)
        self.server_name, self.server_port = self.socket.getsockname()
        self.setup_environ()

    def server_activate(self) -> None:
        """The platform's socket is listening already."""


class Quiet(WSGIRequestHandler):
    def log_message(self, format: str, *arguments: Any) -> None:
        """`metalog workflows show` has what happened."""


if __name__ == "__main__":
    logging.disable()
    threading.Thread(target=print_labels, daemon=True).start()
    server = Server(("", 0), Quiet)
    server.set_app(app)
    server.serve_forever()
