"""An engine is cut off for a second or two. Through another engine a tag is held, released by an append,
and trimmed. Only then does a call begin, with an ID that was never used, at the first engine, whose network
returns half a second later. No trim or release comes during the call, so no trim can have taken its record.
It must be appended, or fail in a way that lets it be sent again. It must not get a final `trimmed`. Tried
over HTTP and with the Python SDK. With --control the network returns before the calls.
"""

import time

import metalog
from kit.callers import Background
from kit.case import CONTROL, finish, given
from kit.network import Net

with Net(shards=1, routed=True) as c:
    sdk, live, http = c.client("engine0", timeout=15), c.client("engine1"), c.http("engine0")
    sdk.append("other", b"x")
    given(http.append("other", "first", b"x")[0] == 201, "the first append failed")
    others = [name for name in c.names if name != "engine0"]
    c.cut(["engine0"], others)
    live.append("job", b"x", hold=True)
    last = live.append("job", b"x", release=True).seq
    live.trim(last + 1)
    if CONTROL:
        c.heal(["engine0"], others)
        given(http.get("/v1/tail")[0] == 200, "the engine didn't come back")
        time.sleep(0.1)
    by_http = Background(lambda: http.append("job", "by-http", b"x"))
    by_sdk = Background(lambda: sdk.append("job", b"x"))
    time.sleep(0.5)
    if not CONTROL:
        c.heal(["engine0"], others)
    (status, answer), result = by_http.result(), by_sdk.result()
    finish(
        [
            ("HTTP", status != 410, f"{status} {answer}"),
            ("Python", not isinstance(result, metalog.Trimmed), repr(result)),
        ]
    )
