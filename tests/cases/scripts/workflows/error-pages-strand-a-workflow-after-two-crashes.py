"""README.md: a workflow can crash, and then goes on where it was. The function stands behind nginx, which has
the site's own error page for all failures, as an ingress with custom errors has. The function's process is
killed twice in one step, as by two deploys, and is healthy from then on. Right: the workflow completes.
--control: nginx passes the function's answers on.
"""

import time

from kit.case import CONTROL, finish, given, until
from kit.nginx import nginx_before
from kit.workflows import World, _serve, sdks
from metalog import workflow

PYTHON = """
async def ship(context, _):
    return await context.step("book", lambda key: bank("book", key, context.id))
"""
TYPESCRIPT = """
async function ship(context) { return await context.step("book", (key) => bank("book", key, context.id)); }
"""
PAGES = "proxy_intercept_errors on; error_page 400 401 403 404 405 409 410 429 500 502 503 504 @sorry;"

with World() as w:
    url = nginx_before(_serve(w._balance)[:-1], "" if CONTROL else PAGES)
    findings = []
    for sdk in sdks("py", "ts"):
        source, id = TYPESCRIPT if sdk == "ts" else PYTHON, f"{sdk}/ship/1"
        workflow.register(w.client, f"{sdk}/", url)
        time.sleep(1)
        for _ in range(2):
            gate, process = w.bank.delay("book", id), w.serve(sdk, source)
            workflow.start(w.client, id)
            given(gate.reached.wait(30), f"the step wasn't called: {w.describe(id)}")
            process.kill()
            process.wait()
        w.serve(sdk, source)
        before = w.calls[id]
        for _ in range(5):
            if not until(lambda id=id: w.has_ended(id), 3):
                w.cli("workflows", "retry", id)
        seen = f"after {w.calls[id] - before} calls of the healthy function: {w.describe(id)}"
        findings.append((sdk, bool(w.has_ended(id)), seen))
    finish(findings)
