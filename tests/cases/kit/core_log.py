"""What the cases about the core log share."""

import re

from metalog import Client, MetalogError

from kit.case import scratch
from kit.nodes import nodes_from_up


def cluster(*settings, storage=3, shards=2, engines=1, more=()):
    """A small cluster with these settings, and a client of it."""
    flags = [word for setting in settings for word in ("--set", setting)]
    c = nodes_from_up(
        scratch(), "--storage", storage, "--shards", shards, "--engines", engines, *more, *flags
    )
    return c, client_of(c, timeout=60)


def client_of(c, engine="engine0", **options):
    return Client([c.nodes[engine]["address"]], **options)


def attempt(call):
    """The call's result, or its error."""
    try:
        return call()
    except MetalogError as error:
        return error


def metric(c, node, name):
    text = c.engine(node).get("/metrics")[1]
    return sum(map(float, re.findall(rb"^metalog_" + name.encode() + rb"(?:\{[^}]*\})? (\S+)$", text, re.M)))
