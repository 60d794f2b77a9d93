"""Tenant `shop/` gets the rights that docs/cli.md asks for `workflows list`: `--read $workflows/ --read
shop/`. It must not be able to read the data of other tenants: a signal to `payroll/1`, that workflow's
result, or a plain record of `patient/7` whose request ID happens to be `result`. With --control the token
lacks `$workflows/`.
"""

import base64
import json
import time

from kit.case import CONTROL, given, verdict
from kit.local import give_a_secret, run_metalog, small_cluster

with small_cluster(function="payroll/=http://127.0.0.1:1/") as c:
    token = give_a_secret(c)
    others = token("--append", "payroll/", "--read", "payroll/", "--append", "patient/")
    c.run("workflows", "start", "payroll/1", "--token", others)
    c.run("workflows", "signal", "payroll/1", "account", '"SECRET IBAN"', "--token", others)
    c.run("workflows", "cancel", "payroll/1", "--force", "--reason", "SECRET REASON", "--token", others)
    c.run("append", "patient/7", "SECRET DIAGNOSIS", "--id", "result", "--token", others)
    time.sleep(2)

    shop = [
        "--dir",
        c.dir,
        "--token",
        token("--read", "shop/", *([] if CONTROL else ["--read", "$workflows/"])),
    ]
    given(
        "forbidden" in run_metalog("read", "patient/7", *shop).stderr, "the token may read patient/7 directly"
    )
    leaked = []
    for line in run_metalog("held", "$workflows/", "--json", *shop).stdout.splitlines():
        for record in map(
            json.loads, run_metalog("read", json.loads(line)["tag"], "--json", *shop).stdout.splitlines()
        ):
            if b"SECRET" in (data := base64.b64decode(record["data"])):
                leaked.append(f"{record['tag']}: {data.decode()}")
    verdict(
        not leaked,
        f"the token of shop/ read {sorted(leaked)}" if leaked else "the token read no other tenant's data",
    )
