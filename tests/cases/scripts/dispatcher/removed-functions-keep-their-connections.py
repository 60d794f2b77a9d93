"""docs/configuration.md: an admin can register and remove functions in a running cluster, as a pipeline does
for each preview of a branch. 200 previews come and go, one after another, and each runs a few workflows over
HTTPS. Right: once all are removed and their server has closed its connections, the engine has about the files
and the memory that it began with. --control: all previews use one prefix.
"""

import os
import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from kit.case import CONTROL, given, option, scratch, sh, until, verdict
from kit.workflows import World
from metalog import workflow

PYTHON = """
async def check(context, _):
    return await context.step("wait", lambda key: time.sleep(0.02))
"""
folder = scratch()
sh(
    f"cd {folder} && openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes "
    "-subj /CN=localhost -addext subjectAltName=DNS:localhost -keyout key -out pem && "
    "cat /etc/ssl/certs/ca-certificates.crt pem > roots"
)
os.environ["SSL_CERT_FILE"] = folder + "/roots"  # The system's authorities, and this one.


class Preview(BaseHTTPRequestHandler):
    protocol_version, timeout = "HTTP/1.1", 5

    def do_POST(self):
        status, _, body = w.forward(
            function, self.headers, self.rfile.read(int(self.headers["content-length"]))
        )
        self.wfile.write(b"HTTP/1.1 %d X\r\ncontent-length: %d\r\n\r\n%s" % (status, len(body), body))

    def log_message(self, *_):
        pass


def usage():
    memory = next(
        it for it in Path(f"/proc/{pid}/status").read_text().splitlines() if it.startswith("RssAnon")
    )
    return len(os.listdir(f"/proc/{pid}/fd")), int(memory.split()[1]) >> 10


context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain(folder + "/pem", folder + "/key")
ThreadingHTTPServer.request_queue_size = 128
server = ThreadingHTTPServer(("127.0.0.1", 0), Preview)
server.socket = context.wrap_socket(server.socket, server_side=True)
threading.Thread(target=server.serve_forever, daemon=True).start()

with World() as w:
    function, pid, before = w.serve("py", PYTHON), w.nodes("engine")[0]["pid"], None
    w.route = lambda *_: (404, {}, b"no such preview")
    for number in range(option("--previews", 200)):
        prefix = "py/check/" if CONTROL else f"py/check/{number}/"
        workflow.register(w.client, prefix, f"https://localhost:{server.server_port}/{number}")
        ids = [f"py/check/{number}/{n}" for n in range(5)]
        for id in ids:
            w.start(id)
        given(until(lambda ids=ids: all(map(w.has_ended, ids)), 30, 0.02), w.describe(ids[0]))
        workflow.unregister(w.client, prefix)
        before = before or usage()
    time.sleep(65)  # Longer than a connection is used or kept idle.
    after = usage()
    right = after[0] < before[0] + 50 and after[1] < before[1] + 50
    verdict(
        right,
        f"the engine's open files went from {before[0]} to {after[0]}, "
        f"and its memory from {before[1]} to {after[1]} MiB",
    )
