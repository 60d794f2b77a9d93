"""Faults in a node's system calls, by strace."""

import shutil

from kit.case import needs


def tampering(calls, fault, *paths):
    """Words that run a node so that these calls, on these files if any are named, get this fault of
    strace's."""
    needs(shutil.which("strace"), "strace")
    words = f"strace -D -f -qq --seccomp-bpf -o /dev/null -e signal=none -e trace={calls}".split()
    return [*words, "-e", f"inject={calls}:{fault}", *(word for path in paths for word in ("-P", path))]
