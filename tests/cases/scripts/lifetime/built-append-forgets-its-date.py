"""A built request keeps the date of its first call, so sending it again after a trim has taken its record
must make no second record (it should fail with `trimmed`). The control doesn't trim.
"""

import time

import metalog
from kit.case import CONTROL, verdict
from kit.local import Cluster
from metalog import request


def main():
    with Cluster(engines=1) as c:
        at = c.nodes("engine")[0]["address"]
        client, built = metalog.Client(at), request.append("invoice/1", b"charge")
        first = client.call(built)
        if not CONTROL:
            metalog.Client(at).trim(first.seq + 1)
        time.sleep(1.5)
        try:
            again = client.call(built)
        except metalog.MetalogError as error:
            again = error.code
        return client.tail() != first.seq, f"first {first}, again {again}, the log ends at {client.tail()}"


wrong, saw = main()
verdict(not wrong, saw)
