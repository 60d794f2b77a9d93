"""Between steps 1 and 4, a token of the old secret asks for its prefix's function keys. After step 4, it
signs a call with each. Right: a handler that starts after step 4 answers 401 to all of them. In the control
the old token asks before step 1.
"""

import hmac
import json
import time

from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.secured import Http, SecuredCluster, refused
from metalog import request as build


def main():
    handler, ran = Handler(), []
    with SecuredCluster() as c:
        old = c.client(c.tenant("ship/"))
        keys = old.call(build.function_keys("ship/"))
        c.secret_step("--add")
        if not CONTROL:
            refused(lambda: keys.extend(old.call(build.function_keys("ship/"))))
        c.secret_step("--promote")
        c.secret_step("--retire")
        given(until(lambda: refused(old.tail) == "unauthenticated", 3), "the old token still works")
        new = c.client(c.tenant("ship/"))
        handler.serve(
            new, {"ship/": lambda context, order: context.step("ship", lambda key: ran.append(order))}
        )
        new.append("ship/1", json.dumps({"value": 1, "workflow_format": 2}), id="input")
        body = json.dumps(
            {
                "id": "ship/1",
                "attempt": 1,
                "time": int(time.time() * 1000),
                "timeout_ms": 60000,
                "prefix": "ship/",
            }
        ).encode()
        statuses = [
            Http(handler.port).call(
                "POST", "/", body, {"Metalog-Signature": "v1=" + hmac.digest(key, body, "sha256").hex()}
            )[0]
            for key in dict.fromkeys(keys)
        ]
        return (
            set(statuses) == {401},
            f"calls signed with the keys that the revoked token had fetched got {statuses}, and the step "
            f"ran {len(ran)} times",
        )


verdict(*main())
