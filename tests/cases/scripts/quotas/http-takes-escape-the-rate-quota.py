"""A tenant has a rate of 50 calls a second, and a queue with 20,000 jobs. For 5 s, 100 consumers take one job
at a time and acknowledge it, over HTTP.

Right: at most 600 of those calls succeed, which is twice the rate and its burst. `--control` makes the same
calls through the client protocol.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.case import CONTROL, verdict
from kit.secured import SecuredCluster
from metalog import NewJob, Queue, request

RATE, SECONDS, CONSUMERS = 50, 5, 100


def main():
    with SecuredCluster() as c:
        queue = Queue(c.client(), "acme/mail")
        for _ in range(200):
            queue.put_many([NewJob(n) for n in range(100)])
        c.cli("quota", "set", "acme", "--rate", RATE, *c.target())
        token = c.token("--tenant", "acme", "--read", "acme/", "--append", "acme/")
        client, end = c.client(token, timeout=3), time.monotonic() + SECONDS

        def consume(_):
            http, served = c.engine.http(token), []

            def call(path, **query):
                try:
                    if CONTROL:
                        answer = client.call(request.api("POST", path, query))
                    else:
                        status, answer = http.call("POST", path, timeout=3, **query)
                        answer = answer if status == 200 else None
                except metalog.MetalogError:
                    answer = None
                served.append(answer is not None and time.monotonic() < end)
                return answer or {}

            while time.monotonic() < end:
                for job in call("/v1/queues/take", name="acme/mail").get("jobs", []):
                    call("/v1/queues/settle", name="acme/mail", receipt=job["receipt"], action="ack")
            return sum(served)

        with ThreadPoolExecutor(CONSUMERS) as pool:
            served = sum(pool.map(consume, range(CONSUMERS)))
        return served <= 2 * RATE * (
            SECONDS + 1
        ), f"{served} calls succeeded in {SECONDS} s, at a rate of {RATE}"


verdict(*main())
