"""A follower has had a tag's first record, and is busy with it. The tag gets three more, a trim forgets the
tag, and it gets a fifth. `follow` skips nothing, so the follower must get all of them, or fail with
`trimmed`. In the control the trim doesn't forget.
"""

from kit.callers import output, python, summary, typescript
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, client_of

PYTHON = """
for record in c.follow("python"):
    print(record.id)
    if record.id == "e":
        break
    if record.id == "a":
        sys.stdin.readline()
"""
TYPESCRIPT = """
for await (const record of c.follow("typescript")) {
  console.log(record.id);
  if (record.id === "e") break;
  if (record.id === "a") await line();
}
"""

with Cluster(engines=1, set="retention.ids=0") as c:
    at, client, seen = c.nodes("engine")[0]["address"], client_of(c), {}
    for start, code in (python, PYTHON), (typescript, TYPESCRIPT):
        tag = start.__name__
        client.append(tag, "x", id="a")
        follower = start(at, code)
        given(follower.stdout.readline().strip() == "a", "the follower didn't start")
        last = [client.append(tag, "x", id=name).seq for name in "bcd"][-1]
        client.trim(last + 1, forget=not CONTROL)
        client.append(tag, "x", id="e")
        follower.stdin.write("\n")
        follower.stdin.flush()
        said = " ".join(output(follower).split())
        seen[tag] = said != "b c d e" and "trimmed" not in said, f"a {said}"
    wrong, saw = summary(seen)
verdict(not wrong, saw)
