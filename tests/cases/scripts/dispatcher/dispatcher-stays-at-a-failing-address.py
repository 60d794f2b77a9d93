"""A function's name has two addresses. The first is healthy, and the second a gateway with nothing behind it,
which answers 503. One call loses its connection at the first, as in a restart. Right: the workflow goes on.
--control: no call is lost. METALOG_BINARY picks the servers. It needs run.py's namespaces.
"""

import io
import os
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from tempfile import NamedTemporaryFile

import metalog
from kit.case import CONTROL, given, sh, until, verdict
from kit.local import Cluster
from metalog import workflow

PORT = 8000
calls = {"healthy": 0, "gateway": 0}


class Gateway(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["content-length"]))
        calls["gateway"] += 1
        self.send_error(503)

    def log_message(self, *_):
        pass


class Function(Gateway):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["content-length"]))
        calls["healthy"] += 1
        if calls["healthy"] == 1 and not CONTROL:
            return
        request = {
            "REQUEST_METHOD": "POST",
            "CONTENT_LENGTH": str(len(body)),
            "HTTP_METALOG_SIGNATURE": self.headers["metalog-signature"],
            "wsgi.input": io.BytesIO(body),
        }
        answer = b"".join(app(request, lambda status, _: self.send_response(int(status[:3]))))
        self.send_header("content-length", len(answer))
        self.end_headers()
        self.wfile.write(answer)


given(os.getpid() < 100, "it has no namespaces of its own")
with NamedTemporaryFile("w") as hosts:
    hosts.write("127.0.0.1 localhost\n127.0.0.2 functions.test\n127.0.0.3 functions.test\n")
    hosts.flush()
    sh(f"mount --bind {hosts.name} /etc/hosts")  # In this namespace only.
    order = [found[4] for found in socket.getaddrinfo("functions.test", PORT, type=socket.SOCK_STREAM)]
    for address, handler in zip(order, (Function, Gateway), strict=True):
        threading.Thread(target=ThreadingHTTPServer(address, handler).serve_forever, daemon=True).start()
    with Cluster(cores=2, engines=1, shards=4, function=f"=http://functions.test:{PORT}/") as c:
        client = metalog.Client(c.nodes("engine")[0]["address"])
        app = workflow.wsgi_app(client, {"ship/": lambda context, _: context.step("charge", str)})
        ids = [f"ship/{n}" for n in range(10)]
        for id in ids:
            c.run("workflows", "start", id)
            time.sleep(0.3)

        def ended():
            return sum(workflow.show(client, id).state == "completed" for id in ids)

        until(lambda: ended() == len(ids), 20)
        verdict(ended() == len(ids), f"{ended()} of {len(ids)} ended; calls: {calls}")
