"""Two tenants' functions each have the versions 1 and 2. The URL of acme's version 2 accepts connections and
never answers, as a deploy that hangs at its start does. acme runs `metalog workflows check --to 2` once, with
the default timeout, and when that has failed, seven more times with a short one. All those commands have
ended. Then "shop" checks its own workflow against its own, healthy version 2.

Right: shop's check succeeds. `--control` gives acme's version 2 a healthy handler.
"""

import socket
import time

from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster
from metalog import workflow


def main():
    silent = socket.create_server(("127.0.0.1", 0), backlog=64)
    with SecuredCluster() as c:
        tokens = {}
        for name in ("acme", "shop"):
            prefix, handler = name + "/", Handler()
            tokens[name] = c.token("--tenant", name, "--read", prefix, "--append", prefix)
            client = c.client(tokens[name])
            handler.serve(client, {prefix: lambda context, _: context.wait_for("go")})
            hangs = name == "acme" and not CONTROL
            second = f"http://127.0.0.1:{silent.getsockname()[1]}/" if hangs else handler.url
            c.cli("functions", "register", prefix, handler.url, "--version", "1", *c.target())
            c.cli("functions", "register", prefix, second, "--version", "2", "--share", "0", *c.target())
            workflow.start(client, prefix + "1", None)
            given(
                until(
                    lambda client=client, prefix=prefix: (
                        workflow.show(client, prefix + "1").state == "waiting"
                    ),
                    30,
                ),
                "it didn't begin",
            )

        def check(name, *more):
            words = "workflows", "check", name + "/", "--to", "2", *c.target(tokens[name]), *more
            return c.cli(*words, check=False)

        given(check("shop").returncode == 0, "shop's first check failed")
        check("acme")
        for _ in range(7):
            check("acme", "--timeout", "1")
        began = time.monotonic()
        done = check("shop")
        return (
            done.returncode == 0,
            f"shop's check said after {time.monotonic() - began:.1f} s: {done.stderr}",
        )


verdict(*main())
