"""A workflow that checkpoints outlasts trims. It charges one order, checkpoints, the log is trimmed up to
there, and it charges another. It must finish. So that this takes two steps and not about 100,000, the
orders' numbers are chosen for their steps' IDs to share the 32-bit hash that the cluster keeps of an ID
(this uses libxxhash). The control takes the next order number.
"""

import ctypes
import itertools
import os
import time
import tomllib

from kit.case import CONTROL, verdict
from kit.local import Cluster, client_of
from metalog import workflow


def case():
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    with Cluster(shards=1) as c, client_of(c) as log:
        with open(os.path.join(c.dir, "cluster.toml"), "rb") as file:
            seed = int(tomllib.load(file)["cluster"]["id"], 16)

        def digest(id):
            return xxh3(id.encode(), len(id), seed) & 0xFFFFFFFF

        old = {digest(f"step/charge-{n}"): n for n in range(100_000)}
        second = next(n for n in itertools.count(100_000) if digest(f"1/step/charge-{n}") in old)
        orders = [old[digest(f"1/step/charge-{second}")], second + CONTROL]
        charged = []

        def billing(context, done):
            if done == 1:
                context.step(
                    "night",
                    lambda key: (log.trim(log.by_id("billing/1", "checkpoint").seq), time.sleep(1))[0],
                )
            context.step(f"charge-{orders[done]}", lambda key: charged.append(orders[done]))
            return workflow.Checkpoint(1) if done == 0 else "done"

        seen = []
        for _ in range(3):
            try:
                return workflow.run(
                    log, "billing/1", billing, 0
                ) == "done" and not seen, f"it finished after {seen or 'no failure'}"
            except Exception as error:
                seen.append(f"{type(error).__name__}: {error}")
        return False, f"three runs failed, and the steps' functions were called for {charged}: {seen[-1]}"


verdict(*case())
