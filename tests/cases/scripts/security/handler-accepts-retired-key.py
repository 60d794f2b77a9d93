"""After all four steps of a change of the secret, a call that is signed with the retired secret's key must
get 401 from the Python SDK's handler. It may take 10 s to notice. The control changes nothing but that the
handler has seen no call before.
"""

import hmac
import json
import time

from kit.case import CONTROL, given, verdict
from kit.handlers import Handler
from kit.secured import Http, SecuredCluster
from metalog import request as build


def main():
    handler, ran = Handler(), []
    with SecuredCluster(functions={"other/": handler.url}) as c:
        old_key = c.client().call(build.function_keys("ship/"))[0]
        c.secret_step("--add")
        c.root = c.token("--all")
        root = c.client()
        # Step 2: the handler gets its new token, and goes on serving.
        handler.serve(
            c.client(c.tenant("ship/")),
            {"ship/": lambda context, order: context.step("ship", lambda key: ran.append(order))},
        )

        def call(id):
            root.append(id, json.dumps({"value": id, "workflow_format": 2}), id="input")
            body = json.dumps(
                {
                    "id": id,
                    "attempt": 1,
                    "time": int(time.time() * 1000),
                    "timeout_ms": 60000,
                    "prefix": "ship/",
                }
            ).encode()
            signature = "v1=" + hmac.digest(old_key, body, "sha256").hex()
            return Http(handler.port).call("POST", "/", body, {"Metalog-Signature": signature})[0]

        if not CONTROL:
            given(call("ship/before") == 200, "a call with the current key was refused")
        c.secret_step("--promote")
        c.secret_step("--retire")
        given(old_key not in root.call(build.function_keys("ship/")), "the cluster still gives the old key")
        time.sleep(1 if CONTROL else 10)
        status = call("ship/after")
        return (
            status == 401,
            f"a call signed with the retired key got {status}, and the step "
            f"{'ran' if 'ship/after' in ran else 'did not run'}",
        )


verdict(*main())
