"""An HTTP caller polls an erasure as documented, with the answer's `upto`, and even with that answer's
Metalog-Mark. After a restore has taken `upto` back, the poll must get 412, and erase nothing of the new
history. The control restarts without a restore.
"""

import http.client
import json
import tempfile

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, Engine


def post(url, target):
    connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=20)
    connection.request("POST", target)
    answer = connection.getresponse()
    return answer.status, json.loads(answer.read()), answer.getheader("Metalog-Mark")


def main():
    with Cluster(engines=1) as c, tempfile.TemporaryDirectory() as backup:
        engine = c.nodes("engine")[0]
        given(Engine(engine["http"]).append("person/7", "old", b"old address")[0] == 201, "the append failed")
        c.run("backup", backup)
        for _n in range(5):
            metalog.Client(engine["address"]).append("other", "lost by the restore")
        tail = metalog.Client(engine["address"]).tail()
        status, erased, mark = post(engine["http"], f"/v1/erase?tag=person/7&upto={tail}")
        given(status == 200 and mark, f"the erase gave {status} {erased}")
        c.run("down")
        if not CONTROL:
            c.run("restore", backup)
        c.run("up")
        client = metalog.Client(engine["address"])
        new = client.append("person/7", "new address").seq
        for _n in range(6):
            client.append("other", "of the new history")
        status, _, _ = post(engine["http"], f"/v1/erase?tag=person/7&upto={erased['upto']}&mark={mark}")
        record = client.by_seq(new)
        return record.data != b"new address", (
            f"the erase gave upto {erased['upto']} with the mark {mark}; the poll gave {status}, "
            f"and the later record {new} has {record.data}"
        )


wrong, saw = main()
verdict(not wrong, saw)
