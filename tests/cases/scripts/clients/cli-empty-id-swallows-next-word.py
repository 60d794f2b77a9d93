"""`metalog append TAG --id="$UNSET" DATA` must be refused as `--id ""` is. It must not take DATA for the ID
and append something else. The control passes the empty value as a word of its own.
"""

import metalog
from kit.callers import cli, output
from kit.case import CONTROL, verdict
from kit.local import Cluster


def main():
    with Cluster(engines=1) as c:
        at = c.nodes("engine")[0]["address"]
        command = cli(at, "append", "order/1", *(["--id", ""] if CONTROL else ["--id="]), "paid")
        said = output(command)
        records = [(r.id, r.data) for r in metalog.Client(at).records("order/1")]
        return any(
            data != b"paid" for _, data in records
        ), f"status {command.returncode}, {said!r}, the tag has (id, data) {records}"


wrong, saw = main()
verdict(not wrong, saw)
