"""The console's "Cancel all" for retrying workflows says "The filters match 1 workflow", and names it. While
the operator types a reason, a step of nine others fails. The operator confirms. Right: only workflows that
the dialog has counted are cancelled. With --control no other step fails.
"""

import logging
import re
import time

from kit.browser import Browser
from kit.case import CONTROL, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster
from metalog import workflow


def book(key):
    raise ConnectionError("the carrier is down for a moment")


def ship(context, _):
    context.wait_for("packed")
    context.step("book", book)


logging.disable()
handler, ids = Handler(), [f"acme/{number}" for number in range(10)]
with SecuredCluster(functions={"acme/": handler.url}) as c:
    token, browser = c.tenant("acme/"), Browser()
    acme = c.client(token)
    handler.serve(acme, {"acme/": ship})
    for id in ids:
        workflow.start(acme, id, None)
    workflow.signal(acme, ids[0], "packed")
    browser.sign_in(c.engine.http_port, token, "workflows?state=retrying")
    browser.see(ids[0])
    browser.click("Cancel all")
    browser.see("The filters match 1 workflow", "dialog")
    for id in [] if CONTROL else ids[1:]:
        workflow.signal(acme, id, "packed")
    browser.fill("reason", "its address doesn't exist")
    time.sleep(6)
    shown = int(re.search(r"(\d+) workflow", browser.texts("dialog")[0])[1])
    browser.click("Cancel all", "dialog")
    time.sleep(3)
    cancelled = [id for id in ids if acme.by_id(id, "workflow/cancel")]
    verdict(len(cancelled) <= shown, f"the dialog counted {shown}, and {len(cancelled)} were cancelled")
