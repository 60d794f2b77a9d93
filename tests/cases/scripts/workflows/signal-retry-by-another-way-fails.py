"""The retry of an accepted signal still succeeds. The Python SDK sends a signal. It is sent again, with the
same ID, event and value, by the command line and over HTTP. Both must succeed, as they do when the SDK is
the one that repeats. --control: the command line sends the first one too.
"""

from kit.case import CONTROL, finish, given
from kit.local import Engine
from kit.workflows import World

with World() as w:
    id, words = "shipment/1", ("workflows", "signal", "shipment/1", "paid", "100", "--id", "payment-1")
    w.run(*words) if CONTROL else given(w.signal(id, "paid", 100, name="payment-1"), "the signal was refused")
    done = w.cli(*words)
    status, body = Engine(w.urls()[0]).call(
        "POST", "/v1/workflows/signal", b"100", {"Idempotency-Key": "payment-1"}, id=id, event="paid"
    )
    finish(
        [
            ("cli", done.returncode == 0, f"the retry gave {(done.stdout + done.stderr).strip()!r}"),
            ("http", status in (200, 201), f"the retry gave {status} {body}"),
        ]
    )
