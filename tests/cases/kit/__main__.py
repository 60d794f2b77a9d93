"""Runs one script, inside the namespaces that run.py has made, and exits with its verdict."""

import contextlib
import os
import random
import runpy
import signal
import sys
import traceback

from kit.case import SetupFailed, Skipped, cleanups, option

SETUP_FAILED, SKIPPED = 2, 77


def give_up(*_):
    raise SetupFailed("it ran out of time")


def main():
    signal.signal(signal.SIGTERM, give_up)
    del sys.argv[0]
    random.seed(option("--seed", 1))
    try:
        runpy.run_path(sys.argv[0], run_name="__main__")
        raise SetupFailed("it gave no verdict")
    except SystemExit as end:
        return int(end.code)
    except Skipped as reason:
        print(f"skipped: {reason}")
        return SKIPPED
    except BaseException as error:
        traceback.print_exc(file=sys.stdout)
        print(f"setup failed: {error!r}")
        return SETUP_FAILED
    finally:
        while cleanups:
            # An error here would end Python with 1, which means that the bug showed.
            with contextlib.suppress(BaseException):
                cleanups.pop()()


status = main()
sys.stdout.flush()
# A case may leave threads that wait for ever.
os._exit(status)
