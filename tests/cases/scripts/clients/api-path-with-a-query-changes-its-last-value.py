"""The SDKs' `api` is given a path that has its query in it, as the URLs of docs/http.md do. It must act on
the tag that is named, or be refused. Here it erases a tag, so if it says `purged`, the data must be gone. The
control passes the same values as `parameters`.
"""

import metalog
from kit.callers import ids_of, output, python, typescript
from kit.case import CONTROL, finish, until
from kit.local import small_cluster

findings = []
with small_cluster(engines=1) as c:
    at = c.nodes("engine")[0]["address"]
    client = metalog.Client(at)
    for tag in "python", "typescript":
        seq = client.append(tag, "an address", id="personal").seq
        path, parameters = f"/v1/erase?upto={seq}&tag={tag}", {}
        if CONTROL:
            path, parameters = "/v1/erase", {"upto": seq, "tag": tag}

        def erase(parameters=parameters, path=path, tag=tag):
            if tag == "python":
                caller = python(at, f"print(c.call(metalog.request.api('POST', {path!r}, {parameters})))")
            else:
                caller = typescript(
                    at, f"console.log(await c.api('POST', {path!r}, {{ parameters: {parameters} }}));"
                )
            said = output(caller)
            return "false" not in said.lower() and said

        said, left = until(erase, 40), ids_of(client, tag)
        findings.append(
            (tag, left == "trimmed" or "error" in str(said), f"it said {said}, and the tag read as {left}")
        )
finish(findings)
