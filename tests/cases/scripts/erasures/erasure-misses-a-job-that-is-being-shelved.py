"""A consumer waits on a queue. A reminder is put with a delay of half an hour, and the queue's items are
erased just afterwards, without `upto`. Right: no read gives the reminder's data, and after the purge it is
on no disk. --control: the delay is under ten minutes.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import metalog
from kit.case import CONTROL, verdict
from kit.local import Engine, client_of, small_cluster

SECRET, COUNT = b"Ada-Lovelace-12-St-James-Square", 40

with small_cluster() as c, ThreadPoolExecutor(1) as pool:
    client = client_of(c)
    for n in range(COUNT):
        mail = metalog.Queue(client, f"mail{n}")
        taking = pool.submit(mail.take, wait=0.15)
        time.sleep(0.05)
        mail.put(SECRET.decode(), delay=500 if CONTROL else 1800)
        time.sleep(n * 0.0002)
        client.erase(f"mail{n}/$items")
        taking.result()
    client.append("last", "one purge serves all")
    c.run("erase", "last", "--wait")
    read = sum(SECRET in record["data"] for record in Engine(c.urls()[0]).read_all())
    files = [it for it in Path(c.dir).rglob("*") if it.is_file() and SECRET in it.read_bytes()]
    verdict(not read and not files, f"a scan gives {read} of {COUNT} erased jobs, in {len(files)} files")
