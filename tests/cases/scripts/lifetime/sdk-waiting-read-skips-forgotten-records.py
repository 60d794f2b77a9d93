"""A program follows a tag by hand with the SDK's `read(tag, after=next, wait=...)`, as docs/http.md says for
HTTP. It must get every record, or `trimmed`. Between two reads a record is appended, the tag is forgotten,
and it gets a further record. The control trims without --forget.
"""

import json

import metalog
from kit.case import CONTROL, TS_SDK, finish, must_run
from kit.local import Cluster, Engine, client_of

NODE = """
const [sdk, address, after] = process.argv.slice(1);
const client = new (await import(sdk)).Client({ endpoints: [address] });
const page = client.read("order", { after: BigInt(after), waitMs: 1000 });
console.log(JSON.stringify(await page.then((it) => it.records.map((r) => Number(r.seq)), (it) => it.code)));
"""

with Cluster(engines=1, set="retention.ids=0") as c:
    client, address = client_of(c), c.nodes("engine")[0]["address"]
    client.append("order", "placed")
    position = client.read("order", wait=1).next
    missed = client.append("order", "paid").seq
    client.trim(missed + 1, forget=not CONTROL)
    client.append("order", "sent")

    try:
        python = [record.seq for record in client.read("order", after=position, wait=1).records]
    except metalog.MetalogError as error:
        python = error.code
    node = json.loads(must_run("node", "--input-type=module", "-e", NODE, TS_SDK, address, position))
    status, page = Engine(c.urls()[0]).get(tag="order", after=position, wait=1)
    http = "trimmed" if status == 410 else page
answers = {"Python": python, "TypeScript": node, "HTTP": http}
finish(
    [(k, v == "trimmed", f"after {position}, with {missed} missed, it got {v}") for k, v in answers.items()]
)
