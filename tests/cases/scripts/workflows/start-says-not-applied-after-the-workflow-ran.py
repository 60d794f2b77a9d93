"""`not_applied` means that a call never has an effect. The answer to a start is lost. The shipment runs,
charges and is trimmed. The client's retry is refused with an unknown outcome, and then the engine goes out
of its reach. If `start` fails, it must say `unknown`. --control: there is no trim.
"""

import json
import os
import subprocess
import sys
import time

from kit.case import BIN, CONTROL, PYTHON_SDK, TS_SDK, finish, given, until
from kit.proxies import Link
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, _):
    await context.step("charge", lambda key: bank("charge", key, context.id))
"""
CALLERS = {
    "py": lambda at, id: [
        sys.executable,
        "-B",
        "-c",
        f"""import metalog, metalog.workflow
try: print(metalog.workflow.start(metalog.Client({at!r}, timeout=6), {id!r}, "to Oslo"))
except metalog.MetalogError as error: print(error.code, error.outcome)""",
    ],
    "ts": lambda at, id: [
        "node",
        "--input-type=module",
        "-e",
        f"""import {{ Client, workflow }} from {json.dumps(TS_SDK)};
await workflow.start(new Client({{ endpoints: {at!r}, timeoutMs: 6000 }}), {id!r}, "to Oslo")
  .then(String, (e) => `${{e.code}} ${{e.outcome}}`).then(console.log);""",
    ],
    "cli": lambda at, id: [BIN, "workflows", "start", id, '"to Oslo"', "--endpoint", at, "--timeout", "6"],
}
with World() as w:
    w.serve("py", PYTHON)
    findings = []
    for name in sdks(*CALLERS):
        link, id = Link(w.addresses[0]), f"py/ship/{name}"

        def lose_the_answer(link=link, id=id):
            until(lambda: w.has_ended(id))
            if not CONTROL:
                w.trim()
                time.sleep(1)
            link.break_connections()
            return link.DROP

        link.on_request(b"to Oslo", lambda: None)
        lost = link.on_reply(b"", lose_the_answer)

        def cut_at_the_first_read(is_request, message, id=id, link=link, lost=lost):
            if is_request and lost.is_set() and id.encode() in message and b"to Oslo" not in message:
                link.close()
                return link.DROP

        link.watch = lambda *it, id=id, link=link, lost=lost: (
            link.DROP
            if it[0] and b"to Oslo" in it[1] and w.bank.effects(id) and not lost.is_set()
            else cut_at_the_first_read(*it)
        )
        done = subprocess.run(
            CALLERS[name](link.address, id),
            capture_output=True,
            text=True,
            timeout=40,
            env=os.environ | {"PYTHONPATH": PYTHON_SDK},
        )
        said = (done.stdout + done.stderr).strip()
        given(lost.is_set() and w.bank.effects(id), f"the shipment didn't run: {said}")
        is_sure = "not_applied" in said or (
            name == "cli" and done.returncode != 0 and "may or may not" not in said
        )
        findings.append(
            (name, not is_sure, f"the bank booked {w.bank.effects(id)}, and start gives {said!r}")
        )
    finish(findings)
