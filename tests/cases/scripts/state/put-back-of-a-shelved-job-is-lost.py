"""Reminders with a delay of over ten minutes come due and fail their last attempt, and the engine is killed
meanwhile and started again. An operator puts the dead letters back as docs/state.md says.
Right: every job is then delivered again. --control: the delay is under ten minutes.
The wait is skipped by a restart with all clocks ahead. --real waits instead.
--no-kill: nothing is killed, and each letter is put back as soon as it comes.
"""

import contextlib
import glob
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.case import CONTROL, given, needs, verdict
from kit.local import client_of, small_cluster

DELAY, COUNT = 590 if CONTROL else 604, 60
NO_KILL = "--no-kill" in sys.argv


def fail(job):
    with contextlib.suppress(metalog.MetalogError):
        job.retry()


def shelve(queue):
    queue.put("reminder", id="job", delay=DELAY)
    queue.take(wait=3)


def put_back(queue, wait):
    for letter in queue.dead_letters.take(wait=wait):
        answers.append(queue.put(letter.body, id=letter.id, delay=DELAY).duplicate)
        letter.ack()


def pass_time(hours):
    library = needs(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libfaketime")[0]
    c.run("down")
    os.environ.update(LD_PRELOAD=library, FAKETIME=f"+{hours}h", FAKETIME_DONT_FAKE_MONOTONIC="1")
    c.run("up")
    del os.environ["LD_PRELOAD"]


with small_cluster(engines=3 if NO_KILL else 1) as c, ThreadPoolExecutor(2 * COUNT) as pool:
    client, answers = client_of(c, timeout=30), []
    queues = [metalog.Queue(client, f"mail{n}", attempts=1) for n in range(COUNT)]
    list(pool.map(shelve, queues))
    time.sleep(DELAY) if "--real" in sys.argv else pass_time(1)
    jobs = [queue.take(wait=5)[0] for queue in queues]
    if NO_KILL:
        dead, waiting = queues, [pool.submit(put_back, queue, 10) for queue in queues]
        time.sleep(1)
        for job in jobs:
            pool.submit(fail, job)
            time.sleep(0.001)
        for future in waiting:
            future.result()
    else:
        (engine,) = c.nodes("engine")
        failing = []
        for job in jobs:
            failing.append(pool.submit(fail, job))
            time.sleep(0.001)
        c.kill(engine)
        client.close()  # The consumers were on the engine's machine.
        c.run("up")
        client = client_of(c, timeout=30)
        queues = [metalog.Queue(client, f"mail{n}", attempts=1) for n in range(COUNT)]
        dead = [queue for queue in queues if queue.dead_letters.size().depth]
        given(dead, "no job had died")
        time.sleep(10)
        for queue in dead:
            put_back(queue, 5)
    pass_time(2)
    lost = sum(pool.map(lambda queue: not queue.take(wait=3) and not queue.dead_letters.take(wait=3), dead))
    verdict(not lost, f"of {len(dead)} put back, {sum(answers)} were called duplicates, and {lost} are lost")
