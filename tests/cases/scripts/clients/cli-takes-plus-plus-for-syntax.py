"""The data `++` must be stored, or refused. A shell loop appends one record for each line of a file. With
--control the second line is `+1`.
"""

import base64
import json
import subprocess

from kit.case import BIN, CONTROL, verdict
from kit.local import small_cluster

lines = ["up", "+1" if CONTROL else "++", "down", "up"]
loop = (
    'n=0; while read -r vote; do n=$((n+1)); "$0" append votes --dir "$1" --id "vote-$n" "$vote" '
    "|| echo refused; done"
)
with small_cluster() as c:
    done = subprocess.run(
        ["sh", "-c", loop, BIN, c.dir], input="\n".join(lines) + "\n", capture_output=True, text=True
    )
    stored = [
        base64.b64decode(json.loads(line)["data"]).decode()
        for line in c.run("read", "votes", "--json").splitlines()
    ]
    refused = done.stdout.count("refused") == 1 and stored == lines[:1] + lines[2:]
    verdict(
        stored == lines or refused,
        f"sent {lines}, and the log has {stored}; {done.stdout.count('refused')} commands failed",
    )
