"""A run that no dispatcher has called has no timeout. So it shows other runs that its call is still alive."""

import asyncio
import contextlib
import threading

from .. import request
from ..errors import Conflict, IdReused, MetalogError
from ._entries import ALIVE_PREFIX, TOMBSTONE_ID, Claim
from ._io import BlockingIo, complete
from ._recorder import Recorder
from ._timer import timer_fields
from ._values import encode

_RENEWALS_PER_TIMEOUT = 4


class Renewals:
    """They go on until `stop`. They may have a thread of their own, so they leave the history alone."""

    def __init__(self, recorder: Recorder, claim: Claim) -> None:
        self._io, self._history, self._claim = recorder.io, recorder.history, claim
        self._pause = claim.fields["ms"] / 1000 / _RENEWALS_PER_TIMEOUT
        self._stopped = threading.Event()
        self._task: asyncio.Task[None] | None = None
        if isinstance(self._io, BlockingIo):
            threading.Thread(target=self._in_thread, daemon=True).start()
        else:
            self._task = asyncio.create_task(self._in_task())

    def stop(self) -> None:
        self._stopped.set()
        if self._task:
            self._task.cancel()

    def _in_thread(self) -> None:
        while not self._stopped.wait(self._pause):
            complete(self._renew())

    async def _in_task(self) -> None:
        while True:
            await asyncio.sleep(self._pause)
            await self._renew()

    async def _renew(self) -> None:
        """The condition keeps it from a workflow that has ended or is gone."""
        tag, claim = self._history.tag, self._claim
        with contextlib.suppress(MetalogError):
            while not self._stopped.is_set():
                last = await self._io.call(request.latest(tag))
                if not last or (last.tag == tag and last.id in ("result", TOMBSTONE_ID)):
                    return
                id = self._history.stored_id(f"{ALIVE_PREFIX}{last.seq}")
                data = encode(timer_fields(claim.fields["ms"]) | {"claim": claim.id})
                with contextlib.suppress(Conflict, IdReused):
                    await self._io.call(request.append(tag, data, id=id, if_last=last.seq))
                    return
