"""One call of the SDKs' `api` appends a record, and gives no request ID. Its connection breaks before the
answer arrives. The call must make at most one record, as `append` without an ID does: the client may draw an
ID, fail with `unknown`, or refuse the call. The control breaks no connection.
"""

import metalog
from kit.callers import output, python, typescript
from kit.case import CONTROL, finish
from kit.local import small_cluster
from kit.proxies import Link

CALLERS = {
    "python": lambda to: python(
        to, "print(c.call(metalog.request.api('POST', '/v1/records', {'tag': 'python'}, 'charge 10')))"
    ),
    "typescript": lambda to: typescript(
        to,
        "console.log(await c.api('POST', '/v1/records', "
        "{ parameters: { tag: 'typescript' }, body: 'charge 10' }));",
    ),
}

findings = []
with small_cluster(engines=1) as c:
    at = c.nodes("engine")[0]["address"]
    for name, call in CALLERS.items():
        link = Link(at)
        if not CONTROL:
            link.on_reply(b'"duplicate"', lambda link=link: (link.break_connections(), Link.DROP)[1])
        said = output(call(link.address))
        records = [(r.seq, r.data) for r in metalog.Client(at).records(name)]
        findings.append((name, len(records) <= 1, f"one call answered {said}, and made {records}"))
finish(findings)
