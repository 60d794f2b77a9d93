"""Two programs that follow 0.4.0's manual, and in which no operations overlap. Right, as in 0.4.0: both
complete.

- `aio`: a step does blocking work with `asyncio.to_thread`, and reads `context.cancelled` there.
- `py`: a blocking workflow has a pool with one thread make its steps, one at a time, and awaits each.

In the control they use no thread.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World

SOURCES = {
    "aio": """
async def export(context, has_thread):
    def write(key):
        return sum(not context.cancelled for _ in range(3))
    return await context.step("write", (lambda key: asyncio.to_thread(write, key)) if has_thread else write)
""",
    "py": """
from concurrent.futures import ThreadPoolExecutor
async def export(context, has_thread):
    write = lambda n: context.step(f"write {n}", lambda key: 1)
    with ThreadPoolExecutor(1) as pool:
        return sum(pool.submit(write, n).result() if has_thread else write(n) for n in range(3))
""",
}

with World() as w:
    findings = []
    for sdk, source in SOURCES.items():
        w.serve(sdk, source)
        w.start(id := f"{sdk}/export/1", not CONTROL)
        status = until(lambda id=id: w.has_ended(id), 8) or w.show(id)
        findings.append((sdk, status.result == 3, f"it is {w.describe(id)}"))
    finish(findings)
