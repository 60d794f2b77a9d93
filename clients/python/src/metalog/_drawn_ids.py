"""The ID of a signal or an operation whose caller has given none."""

import os


def drawn_id() -> str:
    """No later call can repeat it, and its prefix spares the cluster from remembering it."""
    return "$drawn/" + os.urandom(16).hex()
