"""A Python caller's signal handler raises TimeoutError, as a deadline by SIGALRM does, while a 1 MiB append
is partly sent. The append may then land or not, but no record may have other data than was given. To time
the signal, a relay that passes every byte on unchanged has the kernel send SIGIO when the append's first
bytes arrive. The control's handler raises nothing.
"""

import array
import fcntl
import os
import select
import signal
import socket
import tempfile
import threading
import time

import metalog
from kit.case import CONTROL, verdict
from kit.local import Cluster


def relay(listener, target, accepted):
    near, far = listener.accept()[0], socket.socket(socket.AF_UNIX)
    far.connect(target)
    accepted.append(near)
    with near, far:
        try:
            while True:
                for source in select.select([near, far], [], [])[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    (far if source is near else near).sendall(data)
        except OSError:
            pass


def main():
    armed = []

    def on_signal(*_):
        if armed and armed.pop() and not CONTROL:
            raise TimeoutError("the caller's own deadline")

    signal.signal(signal.SIGIO, on_signal)
    with Cluster(engines=1) as c, tempfile.TemporaryDirectory() as folder:
        engine = c.nodes("engine")[0]
        reader = metalog.Client(engine["address"])
        damaged = acknowledged = 0
        for n in range(12):
            tag, path, accepted, answer = f"blob/{n}", f"{folder}/{n}", [], None
            # An array of equal numbers. With other data the engine often refuses the garbled request, or
            # closes before its answer.
            data = array.array("I", [8 << 8 * (n % 4)] * (1 << 18)).tobytes()
            with (
                socket.create_server(path, family=socket.AF_UNIX) as listener,
                metalog.Client("unix:" + path, timeout=1) as client,
            ):
                threading.Thread(
                    target=relay, args=(listener, engine["socket"], accepted), daemon=True
                ).start()
                client.append("warm", b"")
                time.sleep(0.02)
                fcntl.fcntl(accepted[0], fcntl.F_SETOWN, os.getpid())
                fcntl.fcntl(accepted[0], fcntl.F_SETFL, os.O_ASYNC)
                try:
                    armed.append(True)
                    answer = client.append(tag, data, id="x")
                except (TimeoutError, metalog.MetalogError) as error:
                    print(repr(error))
                armed.clear()
            record = reader.latest(tag)
            if record and record.data != data:
                damaged += 1
                acknowledged += answer is not None
        return (
            damaged > 0,
            f"{damaged} records with damaged data in 12 appends, {acknowledged} of them acknowledged",
        )


wrong, saw = main()
verdict(not wrong, saw)
