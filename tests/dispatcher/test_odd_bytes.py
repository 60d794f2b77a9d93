"""What a client or a function may send brings no node down, and holds nothing up."""

import json
import socket
import time
import urllib.parse

import test_calls
from api import Api
from local_cluster import LocalCluster
from watching import PATIENCE_S

NOTE = "workflow/child/k"


class OddBytes(test_calls.FunctionCase):
    def start_child(self, value):
        self.do("workflows", "start", "order/1")
        first = f'{{"value":{value},"workflow_format":2,"parent":{{"id":"order/1","note":"{NOTE}"}}}}'
        self.do("append", "parcel/1", first, "--id", "input", "--hold")
        self.do("append", "parcel/1", '{"nonce":"k"}', "--id", "workflow/start", "--also", "order/1")

    def test_a_request_whose_last_chunk_comes_byte_by_byte_is_answered(self):
        self.begin(LocalCluster)
        url = urllib.parse.urlsplit(self.cluster.nodes("storage")[0]["http"])
        with socket.create_connection((url.hostname, url.port), PATIENCE_S) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sendall(b"GET /metrics HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n")
            for byte in b"0\r\n\r\n":
                time.sleep(0.05)
                connection.sendall(bytes([byte]))
            self.assertEqual(connection.recv(12), b"HTTP/1.1 200")

    def test_an_answer_with_a_huge_trailer_is_a_failed_call(self):
        head = b"HTTP/1.1 500 Oops\r\nTransfer-Encoding: chunked\r\n\r\n4\r\noops\r\n0\r\n"
        function = self.serve(lambda call: head + b"Stack: " + b"x" * 70_000 + b"\r\n\r\n")
        self.begin(LocalCluster, "--function", f"ship/=http://127.0.0.1:{function.port}/")
        self.do("workflows", "start", "ship/1")
        self.await_error("ship/1", "HTTP 500: oops$")

    def test_a_forced_cancel_takes_a_note_of_any_depth(self):
        self.begin(LocalCluster)
        self.start_child("null")
        deep = "[" * 400_000 + "]" * 400_000
        api = Api(self.cluster.nodes("engine")[0]["http"])
        api.append(f'{{"error":"x","own":{{"fields":{deep}}}}}'.encode(), NOTE, tag="order/1")
        self.assertEqual(self.do("workflows", "cancel", "parcel/1", "--force").strip(), "cancelled")
        self.assertTrue(self.do("workflows", "show", "parcel/1").endswith(f'"fields":{deep}}}\n'))

    def test_a_parent_hears_of_a_child_whose_input_has_half_a_character(self):
        self.begin(LocalCluster)
        self.start_child(json.dumps("Ada \ud83c"))
        self.do("workflows", "cancel", "parcel/1", "--force")
        self.assertIn(NOTE, [record["id"] for record in self.show("order/1")["history"]])
