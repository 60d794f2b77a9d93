"""The ways of sending a call: the SDK with retries, the SDK with one attempt, and HTTP."""

import base64
import contextlib
import dataclasses
import http.client
import json
import ssl
import threading
import urllib.parse
from collections.abc import Iterator
from typing import Any

import metalog
from calls import TOMBSTONE_ID, Call, digest
from clocks import now


@dataclasses.dataclass
class Access:
    endpoints: list[str]
    urls: list[str]  # Of the same engines.
    ca_file: str | None = None
    token: str | None = None
    weak_token: str | None = None  # A valid one with no right to the bank's tags.

    def tokens(self) -> dict[str, str | None]:
        """By the error that they deserve."""
        tokens = {"": self.token}
        if self.token:
            tokens["unauthenticated"] = self.token[:-1] + ("1" if self.token.endswith("0") else "0")
        if self.weak_token:
            tokens["forbidden"] = self.weak_token
        return tokens


class Engine:
    """The connections to one engine, for any number of threads."""

    def __init__(self, access: Access, index: int, clock: str) -> None:
        self.endpoint, self.clock, self.tokens = access.endpoints[index], clock, access.tokens()
        rotated = access.endpoints[index:] + access.endpoints[:index]
        self.retrying = metalog.Client(rotated, token=access.token, ca_file=access.ca_file)
        self.once = {
            token: metalog.Client([self.endpoint], token=token, ca_file=access.ca_file, retry=False)
            for token in self.tokens.values()
        }
        self.web = Web(access.urls[index], access.ca_file)

    @contextlib.contextmanager
    def recording(self, call: Call, way: str) -> Iterator[list[metalog.Record]]:
        """Fills in the call's times, its error, and the records that the block has put in the list."""
        records: list[metalog.Record] = []
        call.way, call.engine, call.clock, call.start = way, self.endpoint, self.clock, now()
        try:
            yield records
        except metalog.MetalogError as error:
            call.error, call.outcome, call.retry, call.seq = error.code, error.outcome, error.retry, error.seq
        call.end = now()
        call.seen, call.digest = [record.seq for record in records], sum(map(digest, records))
        call.erased = [record.seq for record in records if record.id == TOMBSTONE_ID]

    def perform(self, call: Call, way: str) -> list[metalog.Record]:
        """Fills in the call's answer, and gives the records that came with it."""
        token = self.tokens.get(call.deserves, self.tokens[""])
        with self.recording(call, way) as records:
            if way == "http":
                records += self.web.send(call, token)
            else:
                records += by_sdk(self.retrying if way == "sdk" else self.once[token], call)
        return records

    def read_slowly(self, call: Call) -> Iterator[None]:
        """A tag's whole history, in the SDK's own pages. It pauses once, after the first record."""
        with self.recording(call, "sdk") as records:
            for record in self.retrying.records(call.tag, backward=call.backward, page_size=call.limit):
                records.append(record)
                if len(records) == 1:
                    yield


def by_sdk(client: metalog.Client, call: Call) -> list[metalog.Record]:
    tag, timeout = call.tag or "", call.timeout
    record = None
    if call.kind == "append" and len(call.entries) == 1:
        id, also, data = call.entries[0]
        answer = client.append(
            tag,
            data,
            id=id,
            also=also,
            if_last=call.if_last,
            hold=call.hold,
            release=call.release,
            timeout=timeout,
        )
        call.seq, call.duplicate = answer
    elif call.kind == "append":
        entries = [metalog.Entry(data, id, also) for id, also, data in call.entries]
        call.seq, call.duplicate = client.append_batch(tag, entries, if_last=call.if_last, timeout=timeout)
    elif call.kind == "read":
        page = client.read(
            call.tag,
            after=call.after,
            upto=call.upto,
            limit=call.limit,
            backward=call.backward,
            wait=call.wait,
            prefix=call.prefix,
            share=call.share,
            batches=call.batches,
            timeout=timeout,
        )
        call.snapshot, call.next, call.more = page.upto, page.next, page.more
        call.marked = [record.seq for record in page.records if record.batch_continues]
        return list(page.records)
    elif call.kind == "latest":
        record = client.latest(call.tag, upto=call.upto, timeout=timeout)
    elif call.kind == "by_id":
        record = client.by_id(tag, call.id, timeout=timeout)
    elif call.kind == "by_seq":
        record = client.by_seq(call.after + 1, timeout=timeout)
    elif call.kind == "tail":
        call.snapshot = client.tail(timeout=timeout)
    elif call.kind == "release":
        client.release(tag, before=call.before or None, timeout=timeout)
    elif call.kind == "erase":
        client.call(metalog.request.erase(tag, call.before - 1, timeout=timeout))
    elif call.forget:
        call.forgets_later = not client.call(metalog.request.forget(call.before, timeout=timeout))
    else:
        client.trim(call.before, timeout=timeout)
    return [record] if record else []


class Web:
    """One attempt at any call but a batch, on a connection that each thread keeps."""

    def __init__(self, url: str, ca_file: str | None) -> None:
        self.url = urllib.parse.urlsplit(url)
        self.tls = ssl.create_default_context(cafile=ca_file) if self.url.scheme == "https" else None
        self.kept = threading.local()
        self.since = 0

    def send(self, call: Call, token: str | None) -> list[metalog.Record]:
        def ask(path: str, data: str | None = None, key: str = "", **query: object) -> Any:
            fields = {"tag": call.tag, "timeout": call.timeout} | query
            text = urllib.parse.urlencode({name: it for name, it in fields.items() if it is not None}, True)
            headers = {"Idempotency-Key": key} if key else {}
            headers |= {"Authorization": f"Bearer {token}"} if token else {}
            return self.exchange(f"/v1/{path}?{text}", data, headers, call.timeout + call.wait + 0.3)

        def tail() -> int:
            return int(ask("tail", tag=None)["seq"])

        def flags(*names: str) -> dict[str, str]:
            return {name: "true" for name in names if getattr(call, name)}

        if call.kind == "append":
            [(id, also, data)] = call.entries
            upto = tail() if call.release and call.if_last is None else None
            if call.dated:
                call.since = call.since or self.since
            query: dict[str, object] = {
                "since": call.since or None,
                "also": also,
                "if_last": call.if_last,
                "upto": upto,
                **flags("hold", "release"),
            }
            try:
                answer = ask("records", data, id, **query)
            except metalog.MetalogError as error:
                if error.code != "conflict" or upto is None or error.seq <= upto:
                    raise
                # A hold has overtaken it. The SDKs go on then, and this is one attempt.
                raise metalog.MetalogError("unavailable", error.message, error.outcome) from error
            call.seq, call.duplicate = answer["seq"], answer["duplicate"]
            return []
        if call.kind == "trim":
            answer = ask("trim", "", before=call.before, forget=str(call.forget).lower())
            call.forgets_later = call.forget and not answer["forgotten"]
            return []
        if call.kind == "release":
            ask("release", "", before=call.before or None, upto=tail())
            return []
        if call.kind == "erase":
            ask("erase", "", upto=call.before - 1)
            return []
        if call.kind == "tail":
            call.snapshot = tail()
            return []
        if call.kind == "latest":
            answer = ask("records/latest", upto=call.upto)
            found = [answer["record"]] if answer["record"] else []
        else:
            answer = ask(
                "records",
                id=call.id or None,
                after=call.after,
                upto=call.upto,
                limit=call.limit,
                wait=call.wait or None,
                prefix=call.prefix or None,
                share="{}/{}".format(*call.share) if call.prefix else None,
                **flags("backward", "batches"),
            )
            found, call.next, call.more = answer["records"], answer["next"], answer["more"]
            call.marked = [fields["seq"] for fields in found if fields.pop("batch_continues", False)]
        call.snapshot = answer["upto"]
        return [metalog.Record(**fields | {"data": base64.b64decode(fields["data"])}) for fields in found]

    def connection(self, timeout: float) -> http.client.HTTPConnection:
        if not hasattr(self.kept, "connection"):
            self.kept.connection = (
                http.client.HTTPSConnection(self.url.netloc, context=self.tls)
                if self.tls
                else http.client.HTTPConnection(self.url.netloc)
            )
        connection: http.client.HTTPConnection = self.kept.connection
        connection.timeout = timeout
        if connection.sock:
            connection.sock.settimeout(timeout)
        return connection

    def exchange(self, target: str, data: str | None, headers: dict[str, str], timeout: float) -> Any:
        connection = self.connection(timeout)
        try:
            connection.request("GET" if data is None else "POST", target, data, headers)
            answer = json.load(response := connection.getresponse())
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            raise metalog.MetalogError("unavailable", str(error), "unknown") from error
        self.since = int(response.headers.get("Metalog-Since", self.since))
        if "error" in answer:
            seq = next((answer[key] for key in ("last", "seq", "trimmed_before", "tail") if key in answer), 0)
            raise metalog.MetalogError(
                answer["error"], answer["message"], answer["outcome"], answer["retry"], seq
            )
        return answer
