"""A Python caller ends a loop of calls with an alarm whose handler raises TimeoutError, at a random moment.
The exception must reach the caller, and no call with a timeout of 0.5 s may run on for 10 s. The control's
handler raises another class.
"""

import random
import signal
import threading
import time
import traceback

import metalog
from kit.case import CONTROL, verdict
from kit.local import Cluster, configured_engine


class Deadline(Exception):
    pass


class Stuck(BaseException):
    pass


def main():
    def on_alarm(*_):
        raise Deadline() if CONTROL else TimeoutError()

    def on_stuck(_, frame):
        traceback.print_stack(frame, limit=4)
        raise Stuck()

    with Cluster(engines=1) as c:
        client, lost, hung, began = metalog.Client(configured_engine(c), timeout=0.5), 0, 0, time.time()
        n = 0
        signal.signal(signal.SIGALRM, on_alarm)
        signal.signal(signal.SIGUSR1, on_stuck)
        for _ in range(1000):
            n += 1
            watchdog = threading.Timer(10, signal.pthread_kill, (threading.get_ident(), signal.SIGUSR1))
            watchdog.start()
            try:
                signal.setitimer(signal.ITIMER_REAL, random.uniform(0.002, 0.01))
                while signal.getitimer(signal.ITIMER_REAL)[0] > 0:
                    client.tail()
                time.sleep(0.02)
                lost += 1
            except (TimeoutError, Deadline, metalog.MetalogError):
                pass
            except Stuck:
                hung += 1
            signal.setitimer(signal.ITIMER_REAL, 0)
            watchdog.cancel()
            if hung or time.time() > began + 30:
                break
        return (
            lost + hung > 0,
            f"of {n} alarms, {lost} never reached the caller, and {hung} left a call running 10 s past "
            f"its timeout of 0.5 s",
        )


wrong, saw = main()
verdict(not wrong, saw)
