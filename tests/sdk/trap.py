"""A proxy that freezes its engine just before the first append reaches it.

A client sends an append only with a fresh date. If a case froze the engine by itself, a stall could let
the date grow old, and the append would never be sent.
"""

import contextlib
import socket
import threading

from watching import pause

DATED_APPEND = 16
SINCE = slice(13, 21)


class Trap:
    def __init__(self, endpoint, pid):
        host, port = endpoint.split(":")
        self._engine, self._pid = (host, int(port)), pid
        self._sprung = False
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.endpoint = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.frozen = threading.Event()
        self.abandoned = threading.Event()  # The client has given up the connection with that append.
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._join, args=(self._listener.accept()[0],), daemon=True).start()

    def _join(self, client):
        with client, contextlib.suppress(OSError), socket.create_connection(self._engine) as engine:
            requests = threading.Thread(target=self._pass_requests, args=(client, engine), daemon=True)
            requests.start()
            while data := engine.recv(65536):
                client.sendall(data)
            client.shutdown(socket.SHUT_RDWR)
            requests.join()

    def _pass_requests(self, client, engine):
        has_the_append = False
        with contextlib.suppress(OSError), client.makefile("rb") as stream:
            while size := stream.read(4):
                message = stream.read(int.from_bytes(size, "little"))
                if message[0] == DATED_APPEND and any(message[SINCE]) and not self._sprung:
                    self._sprung = has_the_append = True
                    pause(self._pid)
                    self.frozen.set()
                engine.sendall(size + message)
            engine.shutdown(socket.SHUT_WR)
        if has_the_append:
            self.abandoned.set()
