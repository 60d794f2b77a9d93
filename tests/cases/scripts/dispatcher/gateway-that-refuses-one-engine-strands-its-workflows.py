"""docs/promises.md: after a start, a workflow's function is called "as long as the log and one engine of the
configuration work". The function is behind a gateway whose list of allowed addresses lacks one of two
engines, as after a host was added. It answers that engine with 403. Right: every workflow ends. --control:
the gateway drops that engine's packets instead.
"""

import threading
from wsgiref.simple_server import make_server

from kit.case import CONTROL, given, sh, until, verdict
from kit.functions import state_of
from kit.handlers import QuietHandler, ThreadingServer
from kit.network import Net
from metalog import workflow

HOST = "10.9.1.1"

with Net(routed=True, engines=2) as net:
    client = net.client("engine1")
    function = workflow.wsgi_app(client, {"order/": lambda context, _: "done"})

    def gateway(environ, start_response):
        if environ["REMOTE_ADDR"] != net.ip("engine0"):
            return function(environ, start_response)
        environ["wsgi.input"].read(int(environ["CONTENT_LENGTH"]))
        start_response("403 Forbidden", [])
        return [b"this address isn't allowed"]

    server = make_server(HOST, 0, gateway, ThreadingServer, QuietHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    workflow.register(client, "order/", f"http://{HOST}:{server.server_port}/", call_timeout=3)
    given(
        until(lambda: all(net.metric(it, "dispatcher_partitions") for it in net.of("engine"))),
        "no partitions",
    )
    if CONTROL:
        sh(f"nsenter -t {net.holders['engine0'].pid} -n ip route add blackhole {HOST}")
    ids = [f"order/{n}" for n in range(32)]
    for id in ids:
        given(workflow.start(client, id), f"{id} didn't start")

    def stuck():
        return [id for id in ids if state_of(client, id) != "completed"]

    until(lambda: not stuck(), 75, 0.5)
    check = net.cli("status", "--check").returncode
    verdict(
        not stuck(),
        f"{len(stuck())} of {len(ids)} workflows haven't run. `status --check` exits with {check}",
    )
