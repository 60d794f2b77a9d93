"""docs/managing-workflows.md: "If it restricts both the day and the weekday, either will do." `*/10` and
`1,11,21,31` are the same days, so with any weekday both must have the same next time, or `*/10` be refused,
or the page name the exception. --control: `1-31/10` in place of `*/10`.
"""

import time
from pathlib import Path

from kit.case import CONTROL, verdict
from kit.local import client_of, small_cluster
from metalog import MetalogError, workflow

rule = [it for it in Path("docs/managing-workflows.md").read_text().splitlines() if "weekday" in it]
if not CONTROL and any("`*" in it for it in rule):
    verdict(True, "the page names the exception")
with small_cluster(cores=2, engines=1) as cluster:
    client = client_of(cluster)

    def next_of(days, weekday):
        return time.strftime(
            "%F", time.gmtime(workflow.schedule(client, "r/", f"0 0 {days} * {weekday}").next / 1000)
        )

    try:
        pairs = [
            (next_of("1-31/10" if CONTROL else "*/10", it), next_of("1,11,21,31", it)) for it in range(7)
        ]
    except MetalogError as error:
        verdict(error.code == "invalid", error)
    wrong = [it for it in pairs if it[0] != it[1]]
    verdict(not wrong, f"{len(wrong)} of 7 weekdays differ (got, due): {wrong}")
