"""A new call after an acknowledged trim is a new append. Here a second client begins one with a freed ID as
soon as `trim` has returned, and the engine's answers take 0.3 s to reach it. In the control they take 0.05 s.
"""

import queue
import socket
import threading
import time

import metalog
from kit.case import CONTROL, verdict
from kit.local import Cluster, client_of

DELAY = 0.05 if CONTROL else 0.3


def carry(source, sink, delay):
    line = queue.Queue()

    def deliver():
        while True:
            due, data = line.get()
            time.sleep(max(0, due - time.monotonic()))
            sink.sendall(data)

    threading.Thread(target=deliver, daemon=True).start()
    while data := source.recv(65536):
        line.put((time.monotonic() + delay, data))


def serve(listener, address):
    host, port = address.rsplit(":", 1)
    while True:
        near, far = listener.accept()[0], socket.create_connection((host, int(port)))
        for source, sink, delay in (near, far, 0), (far, near, DELAY):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=carry, args=(source, sink, delay), daemon=True).start()


with Cluster(engines=1, set="retention.ids=0") as c:
    way = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=serve, args=(way, c.nodes("engine")[0]["address"]), daemon=True).start()
    near, far = client_of(c), metalog.Client(f"127.0.0.1:{way.getsockname()[1]}")
    near.trim(near.append("order", "first life", id="open").seq + 1, forget=True)
    try:
        verdict(not (answer := far.append("order", "second life", id="open")).duplicate, answer)
    except metalog.MetalogError as error:
        verdict(False, f"{error!r}, with retry={error.retry}")
