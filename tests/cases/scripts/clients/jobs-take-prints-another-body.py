"""A script moves jobs from one queue to another with `jobs take | cut -f4 | jobs put`. The jobs are one line
of JSON each, with no control character. Right: they arrive as they were. --control: no job has a backslash.
"""

import json

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import client_of, run_metalog, small_cluster

JOBS = [{"name": "Rene"}] if CONTROL else [{"name": "René"}, {"address": "1 High St\nLeeds"}]

with small_cluster(engines=1) as c, client_of(c) as client:
    put = run_metalog("jobs", "put", "from", "--dir", c.dir, input="\n".join(map(json.dumps, JOBS)))
    given(put.returncode == 0, put.stderr)
    bodies = [line.split("\t")[3] for line in c.run("jobs", "take", "from", "--max", 10).splitlines()]
    put = run_metalog("jobs", "put", "to", "--dir", c.dir, input="\n".join(bodies))
    moved = [job.body for job in metalog.Queue(client, "to").take(10)]
    verdict(
        moved == JOBS, f"{JOBS} were printed as {' and '.join(bodies)}, and arrived as {moved} {put.stderr}"
    )
