"""Workflow functions that the case's own process serves."""

import socketserver
import threading
from socketserver import ThreadingMixIn
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer, make_server

from metalog import workflow

from kit.case import free_port


class ThreadingServer(ThreadingMixIn, WSGIServer):
    daemon_threads = True


class QuietHandler(WSGIRequestHandler):
    def log_message(self, *_):
        pass


def serve(client, port, functions):
    server = make_server(
        "127.0.0.1", port, workflow.wsgi_app(client, functions), ThreadingServer, QuietHandler
    )
    threading.Thread(target=server.serve_forever, daemon=True).start()


class Handler:
    """A workflow function's URL, served by the Python SDK's `wsgi_app`. It answers 503 until `serve` is
    called.
    """

    def __init__(self):
        class Server(socketserver.ThreadingMixIn, WSGIServer):
            daemon_threads, request_queue_size = True, 256

        class Quiet(WSGIRequestHandler):
            def log_message(self, *_):
                pass

        def app(environ, start_response):
            if self.app is None:
                start_response("503 Service Unavailable", [])
                return [b""]
            return self.app(environ, start_response)

        self.app, self.port = None, free_port()
        self.url = f"http://127.0.0.1:{self.port}/"
        threading.Thread(
            target=make_server("127.0.0.1", self.port, app, Server, Quiet).serve_forever, daemon=True
        ).start()

    def serve(self, client, workflows):
        from metalog import workflow

        self.app = workflow.wsgi_app(client, workflows)
