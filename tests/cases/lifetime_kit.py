"""What the cases about records' lifetime share."""

from kit.callers import code_of
from kit.case import scratch
from kit.nodes import nodes_from_up
from metalog import Client, MetalogError


def cluster(*settings, storage=3, shards=2):
    """A small cluster with these settings, and a client of it."""
    flags = [word for setting in settings for word in ("--set", setting)]
    c = nodes_from_up(scratch(), "--storage", storage, "--shards", shards, "--engines", 1, *flags)
    return c, Client([c.nodes["engine0"]["address"]], timeout=60)


def trim_all(log, **how):
    """Trims the whole log, to a point that is higher than any before."""
    log.trim(log.append("other", "").seq + 1, **how)


def attempt(call):
    """The call's result, or its error's code."""
    try:
        return call()
    except MetalogError as error:
        return code_of(error)
