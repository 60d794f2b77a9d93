"""A function's name has three addresses. The first two are those of a paused server, whose kernel still
accepts connections. The dispatcher must get to the third. --control: only the first is paused.
"""

import socket
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from tempfile import NamedTemporaryFile

from kit.case import CONTROL, given, sh, until, verdict
from kit.local import Cluster

PORT, ENOUGH = 8000, 6
called, unanswered = threading.Event(), []


class Function(BaseHTTPRequestHandler):
    def do_POST(self):
        called.set()
        self.send_error(500)

    def log_message(self, *_):
        pass


def keep_silent(listener, number):
    while True:
        unanswered.append((number, listener.accept()[0]))


with NamedTemporaryFile("w") as hosts:
    hosts.write("127.0.0.1 localhost\n" + "".join(f"127.0.0.{n} functions.test\n" for n in (2, 3, 4)))
    hosts.flush()
    sh(f"mount --bind {hosts.name} /etc/hosts")  # In this namespace only.
    order = [found[4] for found in socket.getaddrinfo("functions.test", PORT, type=socket.SOCK_STREAM)]
    given(len(order) == 3, f"the name gives {order}")
    for number, address in enumerate(order, 1):
        if number <= (1 if CONTROL else 2):
            listener = socket.create_server(address)
            threading.Thread(target=keep_silent, args=(listener, number), daemon=True).start()
        else:
            threading.Thread(target=ThreadingHTTPServer(address, Function).serve_forever, daemon=True).start()
    function = f"=http://functions.test:{PORT}/"
    with Cluster(engines=1, shards=4, function=function, set="dispatcher.timeout=2s") as c:
        c.run("workflows", "start", "shipment/1")
        given(until(lambda: called.is_set() or len(unanswered) > ENOUGH, 120), "too few calls were made")
tried = [number for number, _ in unanswered]
when = "then" if called.is_set() else "never"
verdict(called.is_set(), f"calls went to the addresses {tried}, and {when} to a healthy one")
