"""A tenant is over its quota of stored bytes, and starts a follower with a saved position to work its records
off. A full tenant can still read, so the follower must get all the records, or else fail with an error that
says why. It must not wait in silence. The control has no `position`.
"""

import os

import metalog
from kit.callers import output, python, typescript
from kit.case import CONTROL, finish, given
from kit.local import give_a_secret, small_cluster

PYTHON = """
for count, record in enumerate(c.follow("acme/events", position=POSITION or None), 1):
    if count % 1000 == 0 or count == COUNT:
        print("got", count)
    if count == COUNT:
        break
"""
TYPESCRIPT = """
let count = 0;
for await (const record of c.follow("acme/events", { position: POSITION || undefined })) {
  if (++count % 1000 === 0 || count === COUNT) console.log("got", count);
  if (count === COUNT) break;
}
"""

with small_cluster(engines=1) as c:
    make_token = give_a_secret(c)
    token = make_token("--tenant", "acme", "--read", "acme/", "--append", "acme/")
    at = c.nodes("engine")[0]["address"]
    c.run("quota", "set", "acme", "--stored", "1MiB", "--prefix", "acme/", "--token", make_token("--admin"))
    client, refusal = metalog.Client(at, token=token, timeout=3), None
    try:
        for _ in range(1000):
            client.append_batch("acme/events", [metalog.Entry(bytes(256))] * 100)
    except metalog.MetalogError as error:
        refusal = error.code
    given(refusal == "disk_full", f"filling the quota ended with {refusal}")
    count = sum(1 for _ in client.records("acme/events"))
    os.environ["METALOG_TOKEN"] = token
    followers = {
        name: start(
            at, code.replace("COUNT", str(count)).replace("POSITION", repr("" if CONTROL else f"acme/{name}"))
        )
        for name, start, code in [("python", python, PYTHON), ("typescript", typescript, TYPESCRIPT)]
    }
    del os.environ["METALOG_TOKEN"]
    said = {name: " ".join(output(follower, 25).split()) for name, follower in followers.items()}
finish([(name, "still running" not in text, f"of {count} records: {text}") for name, text in said.items()])
