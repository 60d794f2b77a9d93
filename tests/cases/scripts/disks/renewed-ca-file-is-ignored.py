"""A function's `ca_file` gets a second authority, and the function then gets a certificate from that.
Right: its calls work again within two minutes, with no restart.
--control: the file has both from the start.
"""

import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from kit.case import CONTROL, given, scratch, sh, until, verdict
from kit.workflows import World

PYTHON = """
async def ship(context, _):
    return "shipped"
"""
folder, context = scratch(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
for name in "old", "new":
    sh(
        f"cd {folder} && openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes "
        f"-subj /CN={name} -addext subjectAltName=DNS:localhost -keyout {name}.key -out {name}.pem"
    )


class Function(BaseHTTPRequestHandler):
    def do_POST(self):
        status, _, body = w.forward(
            function, self.headers, self.rfile.read(int(self.headers["content-length"]))
        )
        self.wfile.write(b"HTTP/1.0 %d X\r\ncontent-length: %d\r\n\r\n%s" % (status, len(body), body))


def has_ended(id):
    w.cli("workflows", "retry", id)
    return w.has_ended(id)


sh(f"cd {folder} && cat old.pem {'new.pem' * CONTROL} > trusted")
context.load_cert_chain(f"{folder}/old.pem", f"{folder}/old.key")
server = ThreadingHTTPServer(("127.0.0.1", 0), Function)
server.socket = context.wrap_socket(server.socket, server_side=True)
threading.Thread(target=server.serve_forever, daemon=True).start()

with World() as w:
    function = w.serve("py", PYTHON)
    w.kill(*w.nodes("engine"))
    with Path(w.dir, "cluster.toml").open("a") as file:
        url = f"https://localhost:{server.server_port}/"
        file.write(f'\n[[function]]\nprefix = "py/"\nurl = "{url}"\nca_file = "{folder}/trusted"\n')
    w.run("up")
    w.start("py/ship/1")
    given(until(lambda: has_ended("py/ship/1"), 30, 1) and not w.calls, w.describe("py/ship/1"))
    sh(f"cd {folder} && cat old.pem new.pem > trusted")
    context.load_cert_chain(f"{folder}/new.pem", f"{folder}/new.key")
    w.start("py/ship/2")
    verdict(until(lambda: has_ended("py/ship/2"), 125, 1), f"the next workflow is {w.describe('py/ship/2')}")
