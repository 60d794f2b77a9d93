"""What a function says of a workflow is erased with that workflow."""

import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from local_cluster import LocalCluster, files_with
from watching import eventually

ADDRESS = "1 High Street"


class Failing(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(500)
        self.end_headers()
        self.wfile.write(f"can't deliver to {ADDRESS}".encode())

    def log_message(self, *arguments):
        pass


class Erasing(unittest.TestCase):
    def test_no_nodes_log_quotes_a_functions_error(self):
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Failing))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        function = f"--function=ship/=http://127.0.0.1:{server.server_port}"
        cluster = LocalCluster(
            "--shards=2", "--set=storage.segment=1MiB", "--set=sequencer.file=1MiB", function
        )
        self.addCleanup(cluster.close)
        cluster.run("workflows", "start", "ship/1")
        eventually("its error is recorded", lambda: ADDRESS in cluster.run("workflows", "show", "ship/1"))
        eventually("it is logged", lambda: files_with(cluster.dir / "logs", b"ship/1 failed: HTTP 500"))
        cluster.run("workflows", "cancel", "ship/1", "--force")
        cluster.run("erase", "ship/1", "--wait")
        self.assertEqual(files_with(cluster.dir, ADDRESS.encode()), [])
