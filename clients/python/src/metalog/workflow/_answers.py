"""What a handler says of a call. clients/handler-protocol.md describes both forms."""

import json
from collections.abc import Mapping, Sequence
from typing import NamedTuple
from urllib.parse import quote

_MAX_NAMED_CLAIMS = 32
_MAX_ERROR_CHARACTERS = 1000
_OUTCOMES = {200: "done", 409: "suspect", 410: "gone"}
_HEADERS_BY_STATUS = {
    401: [("www-authenticate", "Metalog-Signature")],
    405: [("allow", "POST")],
    409: [("metalog-workflow", "suspect")],
    410: [("metalog-workflow", "gone")],
}


class Answer(NamedTuple):
    status: int
    text: str = ""
    step: str | None = None  # That has failed.
    claims: Sequence[str] = ()  # The ends of those at which the workflow halts.
    has_spare_attempts: bool = False  # Of a suspect.
    is_unfit: bool = False  # Other code that is deployed may fit the history.
    is_busy: bool = False  # A step's function may still be using a place under a limit.
    limits: Mapping[str, int] | None = None  # By limit: how many steps have wanted a place.
    has_repaid: bool = False
    is_report: bool = False

    def report(self, call: int) -> "Answer":
        """Gateways rewrite errors, and make their own. So this has the status 200, and names its call."""
        if self == _DONE:
            return Answer(200, f'{{"call":{call:d},"outcome":"done"}}', is_report=True)
        details = {
            "error": self.text[:_MAX_ERROR_CHARACTERS].encode(errors="backslashreplace").decode(),
            "step": self.step,
            "claims": self.claims[:_MAX_NAMED_CLAIMS],
            "spare": self.has_spare_attempts,
            "unfit": self.is_unfit,
            "busy": self.is_busy,
            "limits": self.limits
            and [{"limit": name, "steps": steps} for name, steps in self.limits.items()],
            "repaid": self.has_repaid,
        }
        content = {"call": call, "outcome": _OUTCOMES.get(self.status, "failed")}
        return Answer(200, json.dumps(content | {k: v for k, v in details.items() if v}), is_report=True)

    def headers_and_body(self, method: str) -> tuple[list[tuple[str, str]], bytes]:
        body = self.text.encode(errors="backslashreplace")
        kind = "application/json" if self.is_report else "text/plain; charset=utf-8"
        headers = [("content-type", kind), ("content-length", str(len(body)))]
        headers += _HEADERS_BY_STATUS.get(self.status, [])
        if self.has_spare_attempts:
            headers.append(("metalog-attempts", "spare"))
        if self.claims:
            headers.append(("metalog-claim", ",".join(self.claims[:_MAX_NAMED_CLAIMS])))
        if self.step:
            headers.append(("metalog-step", quote(self.step, safe="")))
        return headers, b"" if method == "HEAD" else body


_DONE = Answer(200)
