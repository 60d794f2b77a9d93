"""What a client sent and got back, and the two ways of sending it."""

import base64
import dataclasses
import http.client
import json
import time
import urllib.parse
import zlib
from collections.abc import Callable
from typing import Any

import metalog

TIMEOUT_S = 3
now = time.monotonic  # One clock for all processes of a Linux machine.


@dataclasses.dataclass(slots=True)
class Call:
    kind: str  # append, read, latest, by_id, tail or trim
    tag: str | None = None
    entries: list[tuple[str, list[str], str]] = dataclasses.field(default_factory=list)  # ID, also, data
    if_last: int | None = None
    id: str = ""
    after: int = 0
    upto: int | None = None
    limit: int = 1000
    backward: bool = False
    wait: float = 0
    before: int = 0

    via: str = ""
    start: float = 0
    end: float = 0
    error: str = ""
    outcome: str = ""
    seq: int = 0  # Of an append, the tail, or an error.
    duplicate: bool = False
    seen: list[tuple[int, int]] = dataclasses.field(default_factory=list)  # Numbers and digests.
    snapshot: int = 0
    next: int = 0
    more: bool = False


Transport = Callable[[Call], list[metalog.Record]]


def digest(record: metalog.Record) -> int:
    fields = (record.tag, record.id, sorted(record.also), record.time)
    return zlib.crc32(record.data, zlib.crc32(repr(fields).encode()))


def perform(call: Call, via: str, transport: Transport) -> list[metalog.Record]:
    """Fills in the call's answer, and gives the records that came with it."""
    records = []
    call.via, call.start = via, now()
    try:
        records = transport(call)
    except metalog.MetalogError as error:
        call.error, call.outcome, call.seq = error.code, error.outcome, error.seq
    call.end = now()
    call.seen = [(record.seq, digest(record)) for record in records]
    return records


def by_sdk(client: metalog.Client, call: Call) -> list[metalog.Record]:
    tag = call.tag or ""
    record = None
    if call.kind == "append" and len(call.entries) == 1:
        id, also, data = call.entries[0]
        call.seq, call.duplicate = client.append(tag, data, id=id, also=also, if_last=call.if_last)
    elif call.kind == "append":
        entries = [metalog.Entry(data, id, also) for id, also, data in call.entries]
        call.seq, call.duplicate = client.append_batch(tag, entries, if_last=call.if_last)
    elif call.kind == "read":
        page = client.read(
            call.tag,
            after=call.after,
            upto=call.upto,
            limit=call.limit,
            backward=call.backward,
            wait=call.wait,
        )
        call.snapshot, call.next, call.more = page.upto, page.next, page.more
        return list(page.records)
    elif call.kind == "latest":
        record = client.latest(call.tag)
    elif call.kind == "by_id":
        record = client.by_id(tag, call.id)
    elif call.kind == "tail":
        call.snapshot = client.tail()
    else:
        client.trim(call.before)
    return [record] if record else []


def by_http(url: str, call: Call) -> list[metalog.Record]:
    """One attempt at a single append, a read, a latest or a tail."""
    query: dict[str, Any] = {"tag": call.tag, "timeout": TIMEOUT_S}
    if call.kind == "append":
        [(id, also, data)] = call.entries
        answer = exchange(url, "records", query | {"also": also, "if_last": call.if_last}, data, id)
        call.seq, call.duplicate = answer["seq"], answer["duplicate"]
        return []
    if call.kind == "tail":
        call.snapshot = exchange(url, "tail", query)["seq"]
        return []
    if call.kind == "latest":
        answer = exchange(url, "records/latest", query)
        found = [answer["record"]] if answer["record"] else []
    else:
        query |= {"after": call.after, "upto": call.upto, "limit": call.limit, "wait": call.wait or None}
        answer = exchange(url, "records", query | {"backward": str(call.backward).lower()})
        found, call.next, call.more = answer["records"], answer["next"], answer["more"]
    call.snapshot = answer["upto"]
    return [metalog.Record(**fields | {"data": base64.b64decode(fields["data"])}) for fields in found]


def exchange(url: str, path: str, query: dict[str, Any], data: str | None = None, id: str = "") -> Any:
    text = urllib.parse.urlencode({key: value for key, value in query.items() if value is not None}, True)
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=TIMEOUT_S + 1)
    try:
        headers = {"Idempotency-Key": id} if id else {}
        connection.request("GET" if data is None else "POST", f"/v1/{path}?{text}", data, headers)
        answer = json.load(connection.getresponse())
    except (OSError, http.client.HTTPException) as error:
        raise metalog.MetalogError("unavailable", str(error), "unknown") from error
    finally:
        connection.close()
    if "error" in answer:
        seq = next((answer[key] for key in ("last", "seq", "trimmed_before", "tail") if key in answer), 0)
        raise metalog.MetalogError(answer["error"], answer["message"], answer["outcome"], seq=seq)
    return answer
