"""docs/state.md: a job and a state are JSON. The SDK refuses a Map, and a workflow's values refuse whatever
JSON would change. A producer puts jobs that carry a downloaded file, a form, an error and the like, and
stores the same values under keys. Right: each is refused, or comes back with its content. --control: the same
contents as text.
"""

import json
import os

from kit.case import CONTROL, TS_SDK, finish, given, run, scratch
from kit.local import configured_engine, small_cluster

PROGRAM = """
import { Client, Queue, State } from %s;
const asText = %s, client = new Client();
class Money { #cents; constructor(cents) { this.#cents = cents; } get cents() { return this.#cents; } }
const values = {
  ArrayBuffer: await new Response("secret 4711").arrayBuffer(),
  Blob: new Blob(["secret 4711"]),
  URLSearchParams: new URLSearchParams({ code: "4711" }),
  Headers: new Headers({ code: "4711" }),
  Error: new Error("declined 4711"),
  "private fields": new Money(4711),
};
const seen = {};
for (const [kind, value] of Object.entries(values)) {
  const body = { content: asText ? "4711" : value };
  const queue = new Queue(client, `jobs/${kind}`), state = new State(client, "kept/", (_, op) => [op, null]);
  const orRefused = (work) => work().then(JSON.stringify, (error) => `refused: ${error.name}`);
  seen[`job with ${kind}`] = await orRefused(
    async () => (await queue.put(body), (await queue.take())[0].body));
  seen[`state with ${kind}`] = await orRefused(async () => (await state.apply(kind, body), state.get(kind)));
}
console.log(JSON.stringify(seen));
"""

with small_cluster() as c:
    with open(path := scratch() + "/producer.mjs", "w") as file:
        file.write(PROGRAM % (json.dumps(TS_SDK), json.dumps(CONTROL)))
    status, out = run("node", path, env=os.environ | {"METALOG_ENDPOINT": configured_engine(c)})
    given(status == 0, out[-400:])
    finish([(kind, it == "refused: TypeError" or "4711" in it, it) for kind, it in json.loads(out).items()])
