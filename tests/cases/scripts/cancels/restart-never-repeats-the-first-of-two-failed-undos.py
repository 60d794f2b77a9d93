"""Both undos of a failed order raise a `TerminalError`, and the result names only the last. The cause is
mended, and the workflow is restarted without force, twice if need be. Right: both undos get made.
--control: the first restart names the undo that failed first.
"""

import metalog
from kit.case import CONTROL, given, until, verdict
from kit.functions import serve, state_of
from kit.local import client_of, small_cluster
from metalog import workflow

effects, refused = {}, {"ship", "refund", "unreserve"}


def call(what):
    def function(key, *_):
        if what in refused:
            raise workflow.TerminalError(f"{what} is refused")
        effects[key] = what

    return function


def order(context, _):
    context.step("charge", call("charge"), undo=call("refund"))
    context.step("reserve", call("reserve"), undo=call("unreserve"))
    context.step("ship", call("ship"))


with small_cluster(engines=1) as c, client_of(c) as client:
    workflow.register(client, "order/", serve(client, {"order/": order}))
    workflow.start(client, id := "order/1")
    given(until(lambda: state_of(client, id) == "failed", 30), "it didn't fail")
    refused.intersection_update({"ship"})
    refusal = None
    try:
        for _ in range(2):
            id = workflow.restart(client, id, from_step="$undo reserve" if CONTROL else None)
            given(until(lambda id=id: state_of(client, id) == "failed", 30), f"{id} didn't end")
            if "unreserve" in effects.values():
                break
    except metalog.MetalogError as error:
        refusal = error
    made = list(effects.values())
    verdict({"refund", "unreserve"} <= set(made), f"the effects are {made}. A further restart: {refusal}")
