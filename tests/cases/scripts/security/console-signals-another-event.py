"""An operator opens "Send signal" for a workflow that waits for `address-checked`, and types `true`.
Meanwhile a colleague sends that signal, and the workflow goes on to wait for `refund-approved`. The operator
confirms. Right: no `refund-approved` is sent, since nobody chose that. With --control no colleague signals.
"""

import json
import time

from kit.browser import Browser
from kit.case import CONTROL, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster
from metalog import workflow


def ship(context, _):
    context.wait_for("address-checked")
    return "refunded" if context.wait_for("refund-approved") else "kept"


handler = Handler()
with SecuredCluster(functions={"acme/": handler.url}) as c:
    token, browser = c.tenant("acme/"), Browser()
    acme = c.client(token)
    handler.serve(acme, {"acme/": ship})
    workflow.start(acme, "acme/1", None)
    browser.sign_in(c.engine.http_port, token, "workflow?id=acme/1")
    browser.see("Waits for the signal “address-checked”")
    browser.click("Send signal")
    browser.see("Signal acme/1", "dialog")
    browser.fill("value", "true")
    chosen = browser.script("return document.querySelector('dialog [name=event]').value")
    if not CONTROL:
        workflow.signal(acme, "acme/1", "address-checked", True)
    time.sleep(5)
    if browser.texts("dialog"):
        browser.click("Send signal", "dialog")
    time.sleep(2)
    sent = [json.loads(it.data)["event"] for it in acme.read("acme/1").records if "signal/console" in it.id]
    verdict(
        "refund-approved" not in sent,
        f"the dialog was filled in for {chosen}, and sent {sent}; the workflow is "
        f"{workflow.show(acme, 'acme/1').state}",
    )
