"""A stand-in for AWS Lambda: each instance takes one call at a time, and is frozen between its calls."""

import json
import os
import re
import signal
import subprocess
import sys
import threading

from kit.case import PYTHON_SDK, TS_SDK, later, scratch

_PYTHON = """
import json, os, sys, time, types, urllib.request
import metalog
from metalog import workflow
client = metalog.Client()
def bank(what, key, id):
    return json.load(urllib.request.urlopen(os.environ["BANK"], json.dumps([what, key, id]).encode()))
%s
handler = workflow.lambda_handler(client, %s)
for line in sys.stdin:
    end = time.monotonic() + float(os.environ["LIMIT"])
    context = types.SimpleNamespace(get_remaining_time_in_millis=lambda: int((end - time.monotonic()) * 1000))
    print(json.dumps(handler(json.loads(line), context)), flush=True)
"""
_NODE = """
import { createInterface } from "node:readline";
import { Client, workflow } from %s;
const client = new Client();
const bank = async (...words) =>
  (await fetch(process.env.BANK, { method: "POST", body: JSON.stringify(words) })).json();
%s
const handler = workflow.lambdaHandler(client, %s);
for await (const line of createInterface({ input: process.stdin })) {
  const end = Date.now() + process.env.LIMIT * 1000;
  const context = { getRemainingTimeInMillis: () => end - Date.now() };
  console.log(JSON.stringify(await handler(JSON.parse(line), context)));
}
"""


class Lambda:
    def __init__(self, world, sdk, source, limit_s=900, reuses=True):
        names = re.findall(r"^(?:async function|def) (\w+)\(context", source, re.M)
        table = "{" + ", ".join(f'"{sdk}/{name}/": {name}' for name in names) + "}"
        path = scratch() + ("/function.mjs" if sdk == "ts" else "/function.py")
        with open(path, "w") as file:
            file.write(
                _NODE % (json.dumps(TS_SDK), source, table) if sdk == "ts" else _PYTHON % (source, table)
            )
        self._command, self._idle, self._reuses = (
            ["node" if sdk == "ts" else sys.executable, path],
            [],
            reuses,
        )
        self._env = os.environ | {
            "PYTHONPATH": PYTHON_SDK,
            "BANK": world.bank.url,
            "METALOG_ENDPOINT": ",".join(world.addresses),
            "AWS_LAMBDA_INITIALIZATION_TYPE": "on-demand",
            "LIMIT": str(limit_s),
        }
        self._limit_s = limit_s

    def invoke(self, headers, body, shape="url"):
        """Takes the event of a function URL or HTTP API ("url"), of a REST API, or of a load balancer."""
        one = {"metalog-signature": headers["Metalog-Signature"], "content-type": "application/json"}
        many = {name: [value] for name, value in one.items()}
        event = {"body": body.decode(), "isBase64Encoded": False} | {
            "url": {"version": "2.0", "headers": one, "requestContext": {"http": {"method": "POST"}}},
            "rest": {"httpMethod": "POST", "headers": one, "multiValueHeaders": many, "requestContext": {}},
            "balancer": {"httpMethod": "POST", "multiValueHeaders": many, "requestContext": {"elb": {}}},
        }[shape]
        try:
            instance = self._idle.pop()
        except IndexError:
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
            instance = subprocess.Popen(self._command, env=self._env, text=True, **pipes)
            later(instance.kill)
        instance.send_signal(signal.SIGCONT)
        (limit := threading.Timer(self._limit_s, instance.kill)).start()
        print(json.dumps(event), file=instance.stdin, flush=True)
        line = instance.stdout.readline()
        instance.send_signal(signal.SIGSTOP if self._reuses else signal.SIGKILL)
        limit.cancel()
        if not line:
            return 502, {}, b"Internal Server Error"
        if self._reuses:
            self._idle.append(instance)
        result = json.loads(line)
        given = result.get("headers") or {
            name: it[0] for name, it in result.get("multiValueHeaders", {}).items()
        }
        return (
            result["statusCode"],
            {k: v for k, v in given.items() if k != "content-length"},
            result["body"].encode(),
        )
