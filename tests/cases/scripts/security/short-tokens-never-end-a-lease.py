"""Functions get tokens that expire sooner than their leases, as with a token of five minutes and a lease of
ten. One takes a job and a lock, and dies. Others keep asking, each with a valid token. Right: they get the
job and the lock once the lease has ended. They wait for four leases. --control: the tokens last for an hour.
"""

import time

import metalog
from kit.case import CONTROL, finish, given
from kit.secured import SecuredCluster

LEASE = 8

with SecuredCluster() as c:

    def function():
        rights = "--read", "a/", "--append", "a/", "--tenant", "a"
        client = c.client(c.token(*rights, "--expires", "1h" if CONTROL else "5s"))
        return metalog.Queue(client, "a/labels", lease=LEASE), metalog.Lock(client, "a/press", lease=LEASE)

    queue, lock = function()
    queue.put("parcel 42")
    given(queue.take() and lock.acquire(), "the first function got nothing")
    began, jobs, fence = time.monotonic(), [], None
    while not (jobs and fence) and time.monotonic() < began + 4 * LEASE:
        queue, lock = function()
        jobs, fence = jobs or queue.take(wait=0.5), fence or lock.acquire(wait=0.5)
    after = f"{time.monotonic() - began:.0f} s after a lease of {LEASE} s began"
    finish(
        [
            ("the job", bool(jobs), f"{after}, a take gave {len(jobs)} jobs"),
            ("the lock", bool(fence), f"{after}, an acquire gave {fence}"),
        ]
    )
