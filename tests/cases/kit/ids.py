"""The window for which a request ID stays taken after its record has gone."""

import shutil

from metalog import Client, MetalogError

from kit.case import given, scratch
from kit.nodes import nodes_from_up


def one_shard():
    """A cluster with a window that outlasts any case, and a client of it."""
    c = nodes_from_up(scratch(), "--storage", 3, "--shards", 1, "--engines", 1, "--set", "retention.ids=1h")
    return c, Client([c.nodes["engine0"]["address"]], timeout=60)


def _answer(log, tag, id):
    try:
        return "duplicate" if log.append(tag, "anew", id=id).duplicate else "appended"
    except MetalogError as error:
        return error.code


def judge_window(c, log, tag, id):
    """The ID must be refused now, after a restart and after a rebuild, until its tag is forgotten."""
    answers = {"at once": _answer(log, tag, id)}
    c.stop(*c.named("storage"))
    c.start(*c.named("storage"))
    given(c.healthy(), "the cluster didn't come back")
    answers["after a restart"] = _answer(log, tag, id)
    for name in c.named("storage"):
        c.stop(name)
        shutil.rmtree(f"{c.dir}/{name}")
        log.append("other", name)
        c.start(name)
        given(c.healthy(), f"{name} wasn't rebuilt")
    answers["after a rebuild"] = _answer(log, tag, id)
    c.stop(*c.named("sequencer"))
    c.flags = ("--set", "retention.ids=1s")
    c.start(*c.named("sequencer"))
    log.release(tag)
    log.trim(log.append("other", "").seq + 1, forget=True, wait=True)
    answers["once forgotten"] = _answer(log, tag, id)
    return list(answers.values()) == ["trimmed", "trimmed", "trimmed", "appended"], str(answers)


# In the cluster with this ID, the hash of releases before 0.3.0 gives these two tags one key.
CLUSTER_OF_TWINS = "e41bf05c7a6cfb7b"
TWIN = "billing/customer-00000042/invoices/2027-01/invoice-0000000000007"
FORGED_TWIN = "parcels/qxctswjm\x1f4mw\x16yyi\x07_c\x03p\x0fW=\x13)GH`\x13\x06we:#l%J\nhaaaaaaaanwulbywn"
