"""Large backlogs of workflows, and what the engines say of them."""

import re
import struct
import urllib.request

from kit.case import given
from kit.wire import Wire, record, request, sized

DATED_APPEND, DATED_APPENDED, HOLD = 16, 17, b"\1"


def append_all(address, batches, window=2000):
    """Appends each batch of records with a hold, over one connection. Returns the refusals."""
    wire, sent, refusals = Wire(int(address.rpartition(":")[2]), timeout=60), {}, []
    batches, again, number, rest = iter(batches), [], 0, b""
    while True:
        out = []
        while len(sent) < window and (records := again.pop() if again else next(batches, None)):
            number += 1
            sent[number] = records
            out.append(request(DATED_APPEND, number, struct.pack("<QB", 1, 0) + sized(records) + HOLD, 20000))
        if not sent:
            wire.close()
            return refusals
        wire.socket.sendall(b"".join(out))
        part = wire.socket.recv(1 << 20)
        given(part, "the engine closed the connection")
        rest, at = rest + part, 0
        while at + 13 <= len(rest):
            size, kind, answered = struct.unpack_from("<IBQ", rest, at)
            if at + 4 + size > len(rest):
                break
            records = sent.pop(answered, None)
            if records and kind != DATED_APPENDED:
                may_retry = rest[at + 15]
                again.append(records) if may_retry else refusals.append(
                    Wire.error_in(rest[at + 5 : at + 4 + size])
                )
            at += 4 + size
        rest = rest[at:]


def start_of(id, fields=""):
    """The two records that `workflow.start` appends, which is too slow for so many."""
    return record(id, "input", b'{"value":null,"workflow_format":5%s}' % fields.encode()) + record(
        id, "workflow/start", b'{"nonce":"1"%s}' % fields.encode()
    )


def metrics(c, name, timeout=3):
    try:
        text = (
            urllib.request.urlopen(f"http://{c.nodes[name]['http']}/metrics", timeout=timeout).read().decode()
        )
    except OSError:
        return {}
    sums = {}
    for metric, value in re.findall(r"^metalog_(\w+)(?:\{.*\})? (\S+)$", text, re.M):
        sums[metric] = sums.get(metric, 0) + float(value)
    return sums
