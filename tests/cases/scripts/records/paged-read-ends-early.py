"""A paged read of a tag must give all of its snapshot, or fail with `trimmed`. Here `trim --forget` runs
between two pages. The control trims without --forget.
"""

import select
import time

import metalog
from kit.callers import cli, output, python, summary, typescript
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, Engine


def main():
    with Cluster(engines=1, set="retention.ids=0") as c:
        engine = c.nodes("engine")[0]
        at, http = engine["address"], Engine(engine["http"])
        client = metalog.Client(at)
        for n in range(30):
            client.append("history", b"x" * 700_000, id=str(n))
        readers = {
            "python": python(
                at,
                "n = 0\nfor r in c.records('history', page_size=3):\n    n += 1\n"
                "    if n == 1: print('begun'); input()\nprint('complete', n)",
            ),
            "typescript": typescript(
                at,
                "let n = 0; for await (const r of c.records('history', { pageSize: 3 }))"
                "if (++n == 1) { console.log('begun'); await line(); } console.log('complete', n);",
            ),
        }
        command = cli(at, "read", "history")  # It waits for its reader, who is slow.
        for reader in readers.values():
            given(reader.stdout.readline().strip() == "begun", "a reader didn't begin")
        first = http.get(tag="history", limit=3)[1]
        given(select.select([command.stdout], [], [], 30)[0], "the command didn't begin")
        client.trim(31, forget=not CONTROL)
        time.sleep(2)
        seen = {}
        for name, reader in readers.items():
            said = reader.communicate("\n", timeout=30)[0].strip()
            seen[name] = said.startswith("complete") and said != "complete 30", said
        lines = len(output(command).splitlines())
        seen["cli"] = (
            command.returncode == 0 and lines != 30,
            f"status {command.returncode} after {lines} lines",
        )
        status, page = http.get(tag="history", after=first["next"], upto=first["upto"], limit=3)
        seen["http"] = (
            status == 200 and not page["records"] and not page["more"],
            f"{status} {str(page)[:60]}",
        )
        wrong, saw = summary(seen)
        return wrong, "of 30 records, " + saw


wrong, saw = main()
verdict(not wrong, saw)
