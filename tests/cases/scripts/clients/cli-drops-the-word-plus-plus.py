"""`metalog append TAG ++` must append the data "++" or be refused, and `metalog read ++` must print only
that tag's records. The control uses "+++".
"""

import metalog
from kit.callers import output
from kit.case import BIN, CONTROL, verdict
from kit.local import Cluster


def main():
    word = "+++" if CONTROL else "++"
    with Cluster(engines=1) as c:
        at = c.nodes("engine")[0]["address"]
        client = metalog.Client(at)
        client.append("other", "not of that tag")
        output(cli_with(at, "append", "votes", word))
        data = [record.data for record in client.records("votes")]
        read = output(cli_with(at, "read", word))
        return data not in (
            [],
            [word.encode()],
        ) or "not of that tag" in read, f"append made {data}, and read printed {read!r}"


def cli_with(at, command, *words):
    import subprocess

    return subprocess.Popen(
        [BIN, command, "--endpoint", at, *words],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


wrong, saw = main()
verdict(not wrong, saw)
