"""Drawn orders that fail, pause and are restarted, the functions that follow them, and what the books must
say.

An order is a list of stages, each a list of steps that run at once. A step's `faults` has an entry for the
original and for each copy: it is `refused`, or its answers are `lost`, or it works. Its `undo` may refund in
an inner step and then fail (`bounces`), or be `refused`. The bank decides how often it is `busy`, and whether
it is then `down` for an hour. A `cooling` sleep leads to a charge, and a `watched` one also to a wait.
A `pace` leads to a wait whose handler refunds once the steps are over, and a `parcel` does so at once.
"""

import re
from collections import Counter

PYTHON = """
async def order(context, plan):
    name, _, copy = context.id.partition("~")
    async def ask(what, key, seconds):
        try:
            await bank(what, f"{key} {what}", name)
        except OSError:
            if seconds is None:
                raise
            raise workflow.RetryAfter(seconds) from None
    def step(it):
        fault = it["faults"][int(copy or 1) - 1]
        async def call(key):
            await ask(f"busy {it['name']}", key, 0.01 if it["pauses"] == "asked" else None)
            await ask(f"down {it['name']}", key, 3600)
            if fault == "refused":
                raise workflow.TerminalError("refused")
            await bank(f"make {it['name']}", key, name)
            if fault == "lost":
                raise workflow.RetryAfter(0.01)
        async def undo(key, done):
            if it["undo"] == "works":
                return await bank(f"undo {done.key}", key, name)
            if it["undo"] == "bounces":
                await context.step(f"refund {it['name']}", lambda key: bank(f"undo {done.key}", key, name))
            raise workflow.TerminalError("refused")
        backoff = (0.01, 0.02) if it["pauses"] == "backoff" else None
        options = {"attempts": 2 if fault == "lost" else None, "limit": it["limit"], "backoff": backoff}
        return context.step(it["name"], call, undo=undo if it["undo"] else None, **options)
    async def delivery():
        try:
            await context.wait_for("delivered")
        except workflow.Cancelled:
            await context.step("handler", lambda key: bank("handler", key, name))
            raise
    async def beside(sleep):
        await context.sleep(sleep, 2)
        if sleep == "parcel":
            await delivery()
        elif sleep != "pace":
            waits = [context.wait_for("scan", timeout=3600)] if sleep == "watched" else []
            await asyncio.gather(*waits, context.step("charge", lambda key: bank("charge", key, name)))
    for stage in plan["stages"]:
        works = [*map(step, stage), *([beside(plan["sleep"])] if plan["sleep"] else [])]
        await (asyncio.gather(*works) if len(works) > 1 else works[0])
    if plan["sleep"]:
        await delivery()
"""
TS = """
async function order(context, plan) {
  const [name, copy = 1] = context.id.split("~");
  const ask = (what, key, ms) => bank(what, `${key} ${what}`, name).catch((error) => {
    throw ms ? new workflow.RetryAfter(ms) : error;
  });
  function step(it) {
    const fault = it.faults[copy - 1];
    async function call(key) {
      await ask(`busy ${it.name}`, key, it.pauses === "asked" && 10);
      await ask(`down ${it.name}`, key, 3_600_000);
      if (fault === "refused") throw new workflow.TerminalError("refused");
      await bank(`make ${it.name}`, key, name);
      if (fault === "lost") throw new workflow.RetryAfter(10);
    }
    async function undo(key, done) {
      if (it.undo === "works") return bank(`undo ${done.key}`, key, name);
      if (it.undo === "bounces")
        await context.step(`refund ${it.name}`, (key) => bank(`undo ${done.key}`, key, name));
      throw new workflow.TerminalError("refused");
    }
    const backoffMs = it.pauses === "backoff" ? [10, 20] : undefined;
    const options = { attempts: fault === "lost" ? 2 : undefined, limit: it.limit ?? undefined, backoffMs };
    return context.step(it.name, call, { undo: it.undo ? undo : undefined, ...options });
  }
  const delivery = () => context.waitFor("delivered").catch(async (error) => {
    if (error instanceof workflow.Cancelled)
      await context.step("handler", (key) => bank("handler", key, name));
    throw error;
  });
  async function beside(sleep) {
    await context.sleep(sleep, 2000);
    if (sleep === "parcel") return delivery();
    if (sleep === "pace") return;
    const wait = sleep === "watched" && context.waitFor("scan", { timeoutMs: 3_600_000 });
    await Promise.all([wait, context.step("charge", (key) => bank("charge", key, name))]);
  }
  for (const stage of plan.stages) await Promise.all([...stage.map(step), plan.sleep && beside(plan.sleep)]);
  if (plan.sleep) await delivery();
}
"""
LIVES = 3  # The original, and two copies.


def draw_plan(draw, overlaps):
    """One with a sleep has one stage of plain steps."""
    sleep = draw.choice(["cooling", "watched", "pace", "parcel", *[None] * 8]) if overlaps else None

    def step(name):
        faults = [
            None if sleep else draw.choice(["refused", "lost", None, None, None]) for _ in range(LIVES - 1)
        ]
        return {
            "name": name,
            "faults": [*faults, None],
            "undo": None
            if sleep
            else draw.choice([None, None, None, "works", "works", "bounces", "refused"]),
            "pauses": draw.choice(["asked", "backoff", None]),
            "limit": draw.choice(["bank", None, None]),
        }

    sizes = [draw.randint(1, 1 + overlaps) for _ in range(1 if sleep else draw.randint(1, 3))]
    return {
        "sleep": sleep,
        "stages": [[step(f"s{n}{m}") for m in range(size)] for n, size in enumerate(sizes)],
    }


def steps_of(plan):
    return [it for stage in plan["stages"] for it in stage]


def problems_with(plan, books, state, refusals):
    """`books` has each effect with its key. A restart's refusal may have named a step as repeated."""
    undone = Counter(what.removeprefix("undo ") for what, _ in books if what.startswith("undo "))
    yield from (f"{key} was undone twice" for key, count in undone.items() if count > 1)
    standing = Counter(what[5:] for what, key in books if what.startswith("make ") and key not in undone)
    named = Counter(re.findall(r"'(s\d+)' has succeeded", " ".join(refusals)))
    for it in steps_of(plan):
        count, may_repeat = standing[it["name"]], named[it["name"]] + ("more" in " ".join(refusals))
        least, most = int(state == "completed"), 1 + may_repeat
        if state != "completed" and it["undo"] in ("works", "bounces"):
            most = 0
        if not least <= count <= most:
            yield f"{it['name']} stands {count} times"
    first = [standing[it["name"]] > 0 for it in plan["stages"][0] if not it["undo"]]
    was_made_once = len(refusals) == 0 and not any(it["faults"][1] for it in plan["stages"][0])
    if state == "cancelled" and was_made_once and any(first) and not all(first):
        yield "a cancel has parted the plain first steps"
