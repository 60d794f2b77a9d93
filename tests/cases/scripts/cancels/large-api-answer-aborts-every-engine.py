"""A tenant appends 30,000 valid records under its own prefix. Their IDs are padded with NUL, which JSON
spells in six bytes. It then reads one page of them with the SDK's `api`, whose JSON is past the 16 MiB of a
message. The call may get a shorter page or an error, but every engine must stay up. The control pads the IDs
with dots.
"""

from pathlib import Path

import metalog
from kit.callers import send_all
from kit.case import CONTROL, verdict
from kit.local import give_a_secret, small_cluster
from metalog import Entry, request


def is_serving(engine):
    try:
        return metalog.Client(engine["address"], token=token, timeout=5).tail() > 0
    except metalog.MetalogError:
        return False


with small_cluster(engines=3) as c:
    token = give_a_secret(c)("--tenant", "acme", "--read", "acme/", "--append", "acme/")
    engines = c.nodes("engine")
    client = metalog.Client([engine["address"] for engine in engines], token=token)
    ids = [str(n).ljust(128, "." if CONTROL else "\0") for n in range(30_000)]
    batches = [[Entry("", each) for each in ids[at : at + 1000]] for at in range(0, len(ids), 1000)]
    send_all(client, [request.append_batch("acme/1", batch, timeout=60) for batch in batches])
    try:
        page = client.call(request.api("GET", "/v1/records", {"tag": "acme/1", "limit": 100_000}))
        said = f"{len(page['records'])} records"
    except metalog.MetalogError as error:
        said = error
    dead = [engine["name"] for engine in engines if not is_serving(engine)]
    last_words = {Path(f"{c.dir}/logs/{name}.log").read_text().strip().rsplit("/", 1)[-1] for name in dead}
verdict(not dead, f"the read gave: {said}; dead engines: {dead} {last_words or ''}")
