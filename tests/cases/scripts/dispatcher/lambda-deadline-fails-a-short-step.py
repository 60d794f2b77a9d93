"""docs/workflows.md offers `lambda_handler` for AWS Lambda, and asks only to keep each step well below the
function's `timeout`. Lambda kills a call at its own limit, 3 s by default, which the handler's second
argument tells. A workflow has four steps of 1.2 s with `attempts=1`. On a mock of Lambda it must complete,
with `call_timeout=8`. --control: the function is registered with `call_timeout=3`.
"""

import json
import os
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from kit.case import CONTROL, until, verdict
from kit.local import client_of, small_cluster
from kit.typescript import endpoints_of
from metalog import workflow

FUNCTION = """
import json, signal, sys, time, types, metalog
def ship(context, _):
    return [context.step(f"book {n}", lambda key: time.sleep(1.2), attempts=1) for n in range(4)]
handler = metalog.workflow.lambda_handler(metalog.Client(), {"ship/": ship})
signal.alarm(3)
left = types.SimpleNamespace(get_remaining_time_in_millis=lambda: int(signal.getitimer(0)[0] * 1000))
print(json.dumps(handler(json.load(sys.stdin), left)))
"""


class FunctionUrl(BaseHTTPRequestHandler):
    def do_POST(self):
        event = {
            "version": "2.0",
            "requestContext": {"http": {"method": "POST"}},
            "headers": {name.lower(): it for name, it in self.headers.items()},
            "body": self.rfile.read(int(self.headers["content-length"])).decode(),
        }
        done = subprocess.run(
            [sys.executable, "-c", FUNCTION], input=json.dumps(event), env=env, capture_output=True, text=True
        )
        answer = json.loads(done.stdout or '{"statusCode": 502}')
        self.send_response_only(answer["statusCode"])
        for header in answer.get("headers", {}).items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(answer.get("body", "").encode())


with small_cluster(cores=2, engines=1) as cluster:
    client, env = client_of(cluster), {**os.environ, "METALOG_ENDPOINT": endpoints_of(cluster)[0]}
    server = ThreadingHTTPServer(("127.0.0.1", 0), FunctionUrl)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    workflow.register(
        client, "ship/", f"http://127.0.0.1:{server.server_port}/", call_timeout=3 if CONTROL else 8
    )
    workflow.start(client, "ship/1")
    until(lambda: workflow.show(client, "ship/1").state in ("completed", "failed"), 30)
    status = workflow.show(client, "ship/1")
    verdict(status.state == "completed", f"{status.state}: {status.error}")
