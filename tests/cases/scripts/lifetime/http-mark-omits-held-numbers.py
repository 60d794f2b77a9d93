"""An HTTP caller keeps a number from /v1/held with that answer's Metalog-Mark, as docs/http.md says. After
a restore has taken the number back, a call with that mark must get 412. The control takes number and mark
from /v1/records/latest.
"""

import http.client
import json
import tempfile
import urllib.parse

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, Engine


def main():
    with Cluster(engines=1) as c, tempfile.TemporaryDirectory() as backup:
        engine = c.nodes("engine")[0]
        given(Engine(engine["http"]).append("other", "1", b"x")[0] == 201, "the append failed")
        c.run("backup", backup)
        metalog.Client(engine["address"]).append("account/7", "lost by the restore", hold=True)
        connection = http.client.HTTPConnection(engine["http"].removeprefix("http://"), timeout=20)
        body = {}
        while not body.get("record") and not body.get("tags"):
            cursor = "&cursor=" + urllib.parse.quote(body["cursor"]) if body else ""
            connection.request(
                "GET", "/v1/records/latest?tag=account/7" if CONTROL else "/v1/held?prefix=account/" + cursor
            )
            answer = connection.getresponse()
            body, mark = json.loads(answer.read()), answer.getheader("Metalog-Mark")
        number = body["record"]["seq"] if CONTROL else body["tags"][0]["first"]
        for words in ("down",), ("restore", backup), ("up",):
            c.run(*words)
        metalog.Client(engine["address"]).append("account/7", "of the new history")
        status, page = Engine(engine["http"]).get(tag="account/7", after=number, mark=mark)
        return (
            status != 412,
            f"number {number} came with the mark {mark}; after the restore a read with both gave {status} "
            f"{str(page)[:70]}",
        )


wrong, saw = main()
verdict(not wrong, saw)
