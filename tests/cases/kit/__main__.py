"""Runs one script, inside the namespaces that run.py has made, and exits with its verdict."""

import os
import runpy
import signal
import sys
import traceback

from kit.case import SetupFailed, cleanups

SETUP_FAILED = 2


def give_up(*_):
    raise SetupFailed("it ran out of time")


def main():
    signal.signal(signal.SIGTERM, give_up)
    del sys.argv[0]
    try:
        runpy.run_path(sys.argv[0], run_name="__main__")
        raise SetupFailed("it gave no verdict")
    except SystemExit as end:
        return int(end.code)
    except BaseException as error:
        traceback.print_exc(file=sys.stdout)
        print(f"setup failed: {error!r}")
        return SETUP_FAILED
    finally:
        while cleanups:
            cleanups.pop()()


status = main()
sys.stdout.flush()
# A case may leave threads that wait for ever.
os._exit(status)
