"""A function's name has two addresses, and the server at the first is paused, so that its kernel still
accepts connections. Once a call has timed out there, the dispatcher must try the other. With --control the
first address refuses connections.
"""

import socket
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from tempfile import NamedTemporaryFile

from kit.case import CONTROL, given, sh, until, verdict
from kit.local import Cluster

PORT = 8000
called = threading.Event()


class Function(BaseHTTPRequestHandler):
    def do_POST(self):
        called.set()
        self.send_error(500)

    def log_message(self, *_):
        pass


with NamedTemporaryFile("w") as hosts, socket.socket() as paused:
    hosts.write("127.0.0.1 localhost\n127.0.0.2 functions.test\n127.0.0.3 functions.test\n")
    hosts.flush()
    sh(f"mount --bind {hosts.name} /etc/hosts")  # In this namespace only.
    order = [found[4] for found in socket.getaddrinfo("functions.test", PORT, type=socket.SOCK_STREAM)]
    given(len(order) == 2, f"the name gives {order}")
    if not CONTROL:
        paused.bind(order[0])
        paused.listen(100)
    threading.Thread(target=ThreadingHTTPServer(order[1], Function).serve_forever, daemon=True).start()
    with Cluster(engines=1, shards=4, function=f"=http://functions.test:{PORT}/") as c:
        c.run("down")
        file = Path(c.dir, "cluster.toml")
        file.write_text(file.read_text().replace("[[function]]\n", '[[function]]\ntimeout = "2s"\n'))
        c.run("up")
        c.run("workflows", "start", "shipment/1")
        reached = until(called.is_set, 40)
verdict(reached, "the second address was called" if reached else "the second address was never called")
