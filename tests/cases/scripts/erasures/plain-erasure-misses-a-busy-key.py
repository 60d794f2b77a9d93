"""An operator erases the tag of a key that writers keep changing. Either that is refused, or the old state
must be gone. --control: the key is erased as a key.
"""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.case import CONTROL, until, verdict
from kit.workflows import World

OLD = 10**9
with World() as w:
    state = metalog.State(w.client, "count/", lambda total, more: (total + more, None), initial=0)
    state.apply("k", OLD)
    ended = threading.Event()

    def write():
        while not ended.is_set():
            with contextlib.suppress(metalog.Trimmed):
                state.apply("k", 1)

    with ThreadPoolExecutor(8) as pool:
        try:
            for _ in range(8):
                pool.submit(write)
            until(lambda: state.get("k") > OLD + 20)
            state.erase("k") if CONTROL else w.client.erase("count/k")
            is_refused = False
        except metalog.MetalogError as error:
            is_refused = error.code == "invalid"
        finally:
            ended.set()
    total = state.get("k")
    verdict(is_refused or total < OLD, f"after the erasure, the state is {total}")
