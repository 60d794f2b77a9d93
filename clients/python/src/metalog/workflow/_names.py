"""A step's, a sleep's or a start's name is its identity, so one that is used twice must stop the run."""

from ._code_check import CodeCheck
from ._history import History
from ._operations import Operation
from ._steps import Step


class Names:
    def __init__(self, history: History, code: CodeCheck) -> None:
        self._history = history
        self._code = code
        self._users: dict[str, tuple[Operation, object]] = {}  # With the call of the step that began it.

    def is_free(self, id: str, caller: Step | None) -> bool:
        """A step's function uses its names again when it is retried."""
        if id not in self._users:
            return not self._has_anothers_record(id, caller)
        user, call = self._users[id]
        return caller is not None and user.within == caller.id and call is not caller.call

    def use(self, operation: Operation, caller: Step | None) -> Operation | None:
        """Gives the operation of an earlier try that had this name."""
        earlier = self._users.get(operation.id)
        self._users[operation.id] = operation, caller and caller.call
        return earlier[0] if earlier else None

    def _has_anothers_record(self, id: str, caller: Step | None) -> bool:
        """A replay skips a recorded step's function, so only records show the names that that has used."""
        entry = self._history.get(id)
        if not entry or not (caller or b'"in_step":true' in entry.data):
            return False
        fields = entry.fields()
        if "within" in fields:
            return not caller or fields["within"] != caller.id
        # An earlier release took such a record for the operation's own, and its workflows must go on.
        return fields.get("in_step") is (caller is None) and not self._code.was_passed()
