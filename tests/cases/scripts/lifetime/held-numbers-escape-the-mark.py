"""A client learns a record's number from `held`, and a restore takes that number back. Its later calls must
fail with `restored`. Here it uses the number in `release(before=)`, which must not give up records of the
new history. The control also reads the tail before the restore.
"""

import tempfile

import metalog
from kit.callers import python, summary, typescript
from kit.case import CONTROL, given, verdict
from kit.local import Cluster


def main():
    with Cluster(engines=1) as c, tempfile.TemporaryDirectory() as backup:
        at = c.nodes("engine")[0]["address"]
        metalog.Client(at).append("other", "x")
        c.run("backup", backup)
        then = "c.tail()" if CONTROL else "0"
        janitors = {
            "python": python(
                at,
                f"print(c.tail()); input()\n(held,) = c.held('python'); {then}; print(held.first); input()\n"
                "c.release('python', before=held.first + 1); print('released')",
            ),
            "typescript": typescript(
                at,
                "console.log(await c.tail()); await line(); let first; for await (const h of "
                "c.held('typescript')) first = h.first;"
                f"await {then}; console.log(first); process.stdin.resume(); await line();"
                "await c.release('typescript', { before: first + 1n }); console.log('released');",
            ),
        }
        for janitor in janitors.values():
            given(janitor.stdout.readline().startswith("1"), "a client didn't begin")
        writer, firsts = metalog.Client(at), {}
        for _n in range(5):
            writer.append("other", "lost by the restore")
        for name, janitor in janitors.items():
            firsts[name] = writer.append(name, "lost by the restore", hold=True).seq
            print(file=janitor.stdin, flush=True)
            given(janitor.stdout.readline().startswith(str(firsts[name])), "`held` gave another number")
        for words in ("down",), ("restore", backup), ("up",):
            c.run(*words)
        writer, seen = metalog.Client(at), {}
        for name in janitors:
            writer.append(name, "of the new history", hold=True)
        for _n in range(10):
            writer.append("other", "x")
        writer.trim(writer.tail())
        for name, janitor in janitors.items():
            said = janitor.communicate("\n", timeout=30)[0].strip()
            try:
                left = f"{len(list(writer.records(name)))} held record is left"
            except metalog.Trimmed:
                left = "the new history's held record is gone"
            seen[name] = "restored" not in said, f"saw {firsts[name]}, then {said}, {left}"
        return summary(seen)


wrong, saw = main()
verdict(not wrong, saw)
