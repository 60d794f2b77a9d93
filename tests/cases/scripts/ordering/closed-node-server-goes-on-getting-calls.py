"""docs/workflows.md serves a function with `node:http`. A deploy starts a new process on the same socket,
under steady load. The old one gets SIGTERM, calls `server.close()` as Node's manual says, and is killed after
10 s, as by `docker stop`. A step takes 0.3 s and has one attempt. Right: the old process ends by itself, and
no workflow fails. --control: after the SIGTERM, the program itself puts `Connection: close` on each answer.
"""

import json
import os
import socket
import subprocess
import threading
import time

from kit.case import CONTROL, TS_SDK, scratch, spawn, until, verdict
from kit.workflows import World
from metalog import workflow

PROGRAM = """
import { createServer } from "node:http";
import { Client, workflow } from %s;
const closesItself = %s, open = new Set();
const book = () => new Promise((done) => setTimeout(done, 300));
const handler = workflow.nodeHandler(new Client(), {
  "ts/": (context) => context.step("book", book, { attempts: 1 }),
});
const server = createServer((request, response) => {
  if (!server.listening) console.log("late call");
  open.add(response);
  return handler(request, response).then(() => open.delete(response));
}).listen({ fd: +process.argv[2] });
process.on("SIGTERM", () => {
  if (closesItself)
    for (const response of open) response.headersSent || response.setHeader("connection", "close");
  server.close(() => process.exit(0));
});
"""
listener, ids, is_over = socket.create_server(("127.0.0.1", 0), backlog=256), [], threading.Event()
with open(path := scratch() + "/function.mjs", "w") as file:
    file.write(PROGRAM % (json.dumps(TS_SDK), json.dumps(CONTROL)))


def serve():
    env, fd = os.environ | {"METALOG_ENDPOINT": w.addresses[0]}, listener.fileno()
    return spawn("node", path, fd, env=env, pass_fds=[fd], stdout=subprocess.PIPE)


def load():
    while not is_over.wait(0.03):
        w.start(id := f"ts/{len(ids)}")
        ids.append(id)


with World(set="dispatcher.timeout=15s") as w:
    old = serve()
    workflow.register(w.client, "ts/", f"http://127.0.0.1:{listener.getsockname()[1]}/")
    time.sleep(2)
    (loader := threading.Thread(target=load)).start()
    time.sleep(2)
    serve()
    time.sleep(2)
    began = time.monotonic()
    old.terminate()
    has_left = until(lambda: old.poll() is not None, 10, 0.05)
    old.kill()
    seen = f"the old process {'ended' if has_left else 'was killed'} after {time.monotonic() - began:.1f} s"
    is_over.set()
    loader.join()
    until(lambda: all(map(w.has_ended, ids)), 30, 1)
    failed, late = sum(w.show(id).state != "completed" for id in ids), len(old.stdout.readlines())
    verdict(
        has_left and not failed,
        f"{seen}, and took {late} calls after its close; {failed} of {len(ids)} workflows failed",
    )
