"""The furthest that a client has seen of the log. An engine tells by it whether the log was restored."""

from struct import Struct

from . import _wire

_RESUME = Struct("<IBQIQQ")
_LIFE = Struct("<9xQQ")
_LAST_RESTORE = Struct("<9xQ")
_LOG_FACTS = Struct("<9xQQ")
_TELL_TRIM_POINTS, _TELL_CROWDED, _TELL_MISSING, _TELL_RESTORE, _TELL_FACTS = 1, 2, 4, 8, 16


class Mark:
    """All of a client's threads share one. A race between them only leaves it a little behind."""

    def __init__(self) -> None:
        self._life_and_seq = (0, 0)
        self.restored_at = 0  # The tail of the last backup that the log was restored from.
        self.cluster_name = 0  # Both are known after an answer.

    def resume(self) -> bytes:
        """The message that follows a connection's hello."""
        return _RESUME.pack(
            _RESUME.size - _wire.U32.size,
            _wire.RESUME,
            0,
            _TELL_TRIM_POINTS | _TELL_CROWDED | _TELL_MISSING | _TELL_RESTORE | _TELL_FACTS,
            *self._life_and_seq,
        )

    @property
    def seq(self) -> int:
        return self._life_and_seq[1]

    def note(self, life: int, seq: int) -> None:
        if seq > self._life_and_seq[1]:
            self._life_and_seq = (life, seq)

    def is_unjudged(self, resumed_seq: int, message: bytes) -> bool:
        """Whether it has risen since a connection showed it, whose engine now has another life than it."""
        known_life, seq = self._life_and_seq
        return seq != resumed_seq and bool(known_life != _LIFE.unpack(message)[0])

    def on_life(self, old_life: int, message: bytes) -> int:
        """A connection has gone on from `old_life`, or from none. Returns its new life."""
        life, tail = _LIFE.unpack(message)
        known_life, seq = self._life_and_seq
        if known_life == old_life or tail >= seq:
            self._life_and_seq = (life, max(seq, tail))
        return int(life)

    def on_last_restore(self, message: bytes) -> None:
        if len(message) == _LOG_FACTS.size:
            self.restored_at, self.cluster_name = _LOG_FACTS.unpack(message)
        else:
            (self.restored_at,) = _LAST_RESTORE.unpack(message)
