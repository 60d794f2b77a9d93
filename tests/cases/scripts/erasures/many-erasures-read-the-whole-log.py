"""A purge "reads under 1% of the log" to find the files with the data, and one purge serves many erasures.
Here 2,000 tags are erased whose few records lie together at the log's end. The purges may read a tenth of the
log.
--control: one tag is erased.
"""

import re

from kit.callers import send_all
from kit.case import CONTROL, verdict
from kit.lifetime import cluster
from kit.local import Engine
from metalog import request

c, log = cluster("storage.segment=1MiB")
for part in range(20):
    send_all(log, [request.append(f"shipment/{part}/{i}", bytes(1000)) for i in range(5000)])
people = [f"person/{i}" for i in range(2000)]
send_all(log, [request.append(tag, "name") for tag in people])
tail = log.tail()
send_all(log, [request.erase(tag, tail) for tag in ([] if CONTROL else people[1:])])
log.erase(people[0], wait=True)
metrics = Engine("http://" + c.nodes["storage0"]["http"]).get("/metrics")[1].decode()
swept, stored = (
    float(re.search(rf"(?m)^metalog_{name}\S* (\S+)", metrics)[1])
    for name in ("log_swept_bytes_total", "log_stored_bytes")
)
verdict(swept < stored / 10, f"the purges read {swept / 1e6:.0f} MB of a log of {stored / 1e6:.0f} MB")
