"""shop's function has a timeout of 3 s, and a limit of 8. acme's function has a timeout of an hour, and a
limit that no step has named. One of acme's workflows has made a checkpoint and waits for a signal, and the
log is trimmed. The engine is killed while shop's steps are running, and started again.

Right: 25 s later, shop's limited steps run again. `--control` leaves the trim out.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.limited_tenant import Shop
from kit.secured import SecuredCluster
from metalog import workflow


def account(context, is_new):
    return workflow.Checkpoint(False) if is_new else context.wait_for("deposit")


def main():
    with SecuredCluster() as c:
        root, acme, handler = c.client(), c.client(c.tenant("acme/")), Handler()
        handler.serve(acme, {"acme/": account})
        workflow.register(root, "acme/", handler.url, call_timeout=3600)
        workflow.set_limit(root, "acme/", "bank", concurrency=100)
        shop = Shop(c)
        shop.trickle(2)
        workflow.start(acme, "acme/account", True)
        given(until(lambda: workflow.show(acme, "acme/account").state == "waiting", 20), "it didn't begin")
        if not CONTROL:
            root.trim(root.tail())
        given(shop.most_in_a_burst(10), "shop's steps didn't run")
        time.sleep(1)
        c.engine.stop()
        c.engine.start()
        c.await_health()
        time.sleep(25)
        most = shop.most_in_a_burst(10)
        status = c.cli("status", "--check", *c.target(), check=False).returncode
        return most > 0, (
            f"25 to 35 s after the crash, at most {most} of shop's steps ran at once, "
            f"{c.engine.metric('dispatcher_limited_workflows'):.0f} waited, and `status --check` "
            f"exits with {status}"
        )


verdict(*main())
