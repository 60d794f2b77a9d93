"""The IDs of a workflow's signals. A trim ends the protection of an ID, so the log may repeat one."""

import re

from ._entries import Entry, is_workflows_signal, key_of
from ._values import Content

_LIFE = re.compile(r"life_[0-9]+")
_REMEMBERED_SIGNALS = 10_000
_HEAD_DIGITS = 16
RESENT = "resent"  # A signal that has this field is followed by one that counts in its place.


def head_of(tag: str, id: str) -> str:
    return key_of(tag, id)[:_HEAD_DIGITS]


class SignalIds:
    """Each has a digest. Its head depends only on the ID, and is all that formats up to 3 have saved."""

    def __init__(self, tag: str, saved: Content) -> None:
        self._tag = tag
        heads, tails = saved.get("signals", []), saved.get("signal_tails", "")
        ends = [tails[at : at + _HEAD_DIGITS] for at in range(0, len(tails), _HEAD_DIGITS)]
        ends = [""] * (len(heads) - len(ends)) + ends
        self._digests = dict.fromkeys(head + end for head, end in zip(heads, ends, strict=True))
        self._heads = set(heads)

    def add(self, signal: Entry, content: Content) -> bool:
        """False if it is a repeat."""
        digest = key_of(self._tag, signal.id)
        head = digest[:_HEAD_DIGITS]
        sender = signal.also[0] if signal.also and is_workflows_signal(signal.id) else None
        if sender and RESENT in content:
            return False
        if sender and (life := next((it for it in content if _LIFE.fullmatch(it)), None)):
            # A workflow whose ID is used again sends other signals under the same IDs.
            digest = head + key_of(sender, life)[:_HEAD_DIGITS]
        elif head in (self._heads if sender else self._digests):
            return False
        if digest in self._digests:
            return False
        self._digests[digest] = None
        self._heads.add(head)
        return True

    def save(self) -> Content:
        """Its fields of a checkpoint. It forgets what those leave out."""
        digests = list(self._digests)[-_REMEMBERED_SIGNALS:]
        heads = [digest[:_HEAD_DIGITS] for digest in digests]
        self._digests, self._heads = dict.fromkeys(digests), set(heads)
        return {"signals": heads, "signal_tails": "".join(digest[_HEAD_DIGITS:] for digest in digests)}
