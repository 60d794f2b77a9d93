"""A cluster without tokens refuses only browsers (docs/security.md). A program under Deno, which must be on
the PATH, asks for the tail with plain `fetch`. It must get 200, as from 0.4.0. --control uses Node.
"""

import shutil

from kit.case import CONTROL, given, needs, run, verdict
from kit.secured import SecuredCluster

program = ["node", "--input-type=module", "-e"] if CONTROL else ["deno", "eval"]
needs(shutil.which(program[0]), program[0])
with SecuredCluster(secret=False) as c:
    url = f"http://127.0.0.1:{c.engine.http_port}/v1/tail"
    status, said = run(*program, f'const r = await fetch("{url}"); console.log(r.status + await r.text())')
    given(status == 0, said)
    verdict(said.startswith("200"), said)
