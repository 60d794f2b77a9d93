"""Ways to an engine that hold up or lose what a caller sends."""

import contextlib
import socket
import struct
import threading
import time
from urllib.parse import urlsplit

from kit.case import given


class Proxy:
    """Passes the binary protocol on, in order. From the first request that `pick` likes, it is late until
    `go` is set.
    """

    def __init__(self, target, pick=lambda message: False):
        host, port = target.rsplit(":", 1)
        self.target, self.pick = (host, int(port)), pick
        self.holding, self.go, self.sockets = threading.Event(), threading.Event(), []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self):
        for each in [self.listener, *self.sockets]:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def _accept(self):
        try:
            while True:
                near = self.listener.accept()[0]
                far = socket.create_connection(self.target)
                self.sockets += near, far
                for each in near, far:
                    each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._pump, args=(near, far, True), daemon=True).start()
                threading.Thread(target=self._pump, args=(far, near, False), daemon=True).start()
        except OSError:
            pass

    def _pump(self, source, sink, requests):
        try:
            stream = source.makefile("rb")
            while len(head := stream.read(4)) == 4:
                message = stream.read(struct.unpack("<I", head)[0])
                if requests and not self.go.is_set() and self.pick(message):
                    self.holding.set()
                    self.go.wait()
                sink.sendall(head + message)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass


class SlowWay:
    """A TCP proxy to one address. Between `hold` and `deliver` it keeps what callers send, as a slow
    network or a paused load balancer does. It changes and repeats nothing.
    """

    def __init__(self, target):
        host, port = urlsplit(target if "//" in target else "//" + target).netloc.split(":")
        self.target, self.open, self.answers = (host, int(port)), threading.Event(), b""
        self.open.set()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.url = "http://" + self.address
        threading.Thread(target=self.accept, daemon=True).start()

    def hold(self):
        self.open.clear()

    def deliver(self):
        self.answers = b""
        self.open.set()
        time.sleep(1.5)
        return self.answers

    def accept(self):
        while True:
            threading.Thread(target=self.forward, args=[self.listener.accept()[0]], daemon=True).start()

    def forward(self, caller):
        engine = None
        try:
            while data := caller.recv(65536):
                self.open.wait()
                if engine is None:
                    engine = socket.create_connection(self.target)
                    threading.Thread(target=self.back, args=[engine, caller], daemon=True).start()
                engine.sendall(data)
        except OSError:
            pass

    def back(self, engine, caller):
        try:
            while data := engine.recv(65536):
                self.answers += data
                caller.sendall(data)
        except OSError:
            pass


class Gate:
    """Keeps one request on its way until it is opened."""

    def __init__(self):
        self.reached, self.opened = threading.Event(), threading.Event()

    def await_it(self, what, seconds=20):
        given(self.reached.wait(seconds), f"{what} never came")

    def open(self):
        self.opened.set()

    def stop_here(self):
        self.reached.set()
        self.opened.wait(100)


class SlowLink:
    """A TCP proxy before an engine. It can delay all that its clients send, from the next message on that
    has some text.
    """

    def __init__(self, address):
        host, port = address.rsplit(":", 1)
        self._to, self._waiting, self._closed = (host, int(port)), [], None
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def delay(self, text):
        self._waiting.append((text, gate := Gate()))
        return gate

    def _accept(self):
        while True:
            near, far = self._listener.accept()[0], socket.create_connection(self._to)
            for pair in ((near, far, True), (far, near, False)):
                pair[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._copy, args=pair, daemon=True).start()

    def _copy(self, source, sink, is_request):
        try:
            while data := source.recv(1 << 20):
                is_open = not self._closed or self._closed.opened.is_set()
                if is_request and is_open and self._waiting and self._waiting[0][0] in data:
                    self._closed = self._waiting.pop(0)[1]
                if is_request and self._closed:
                    self._closed.stop_here()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass


class Link:
    DROP = object()

    def __init__(self, address):
        host, port = address.rsplit(":", 1)
        self._to, self._sockets, self._rules = (host, int(port)), [], []
        self.watch = lambda is_request, message: None  # It sees every message, and may give DROP.
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def on_request(self, text, action):
        """Calls `action` before the next request with this text is passed on. If it gives DROP, the request
        is lost.
        """
        self._rules.append((True, text, action, done := threading.Event()))
        return done

    def on_reply(self, text, action):
        """The same for a reply. The rules apply in the order in which they were made."""
        self._rules.append((False, text, action, done := threading.Event()))
        return done

    def break_connections(self):
        for each in self._sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def close(self):
        """The engine can't be reached any more."""
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()
        self.break_connections()

    def _accept(self):
        try:
            while True:
                near = self._listener.accept()[0]
                far = socket.create_connection(self._to)
                self._sockets += near, far
                for ends in (near, far, True), (far, near, False):
                    ends[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self._copy, args=ends, daemon=True).start()
        except OSError:
            pass

    def _copy(self, source, sink, is_request):
        try:
            stream = source.makefile("rb")
            while len(head := stream.read(4)) == 4:
                message = stream.read(struct.unpack("<I", head)[0])
                verdict = self.watch(is_request, message)
                if self._rules and self._rules[0][0] == is_request and self._rules[0][1] in message:
                    _, _, action, done = self._rules.pop(0)
                    verdict = action()
                    done.set()
                if verdict is not self.DROP:
                    sink.sendall(head + message)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass
