"""Drawn sagas, the functions that follow them, and what a bank's books must then say.

A plan is a list: `[pay, NAME, ATTEMPTS]`, `[decline, NAME]`, `[wait, NAME]`, `[label, NAME]`, `[late, NAME]`,
`[child, NAME, PLAN]`, or `in turn`, `at once` or `limited` with a list of plans. `late` drops a payment at a
deadline, and fails. Version 1 of the code patches the label, and version 2 also renames the payments of the
sagas that allow it. In the saga that an order names as `faulty`, a decline is a bug outside any step.
"""

import itertools
from collections import Counter

PYTHON = """
import random
async def saga(context, order):
    async def book(what, key):
        await bank(what, key, order["name"])
        if order["is_lossy"] and random.random() < 0.15:
            raise OSError("the answer was lost")
    def pay(name, **options):
        renamed = "new " * (VERSION == 2 and order["may_rename"]) + name
        undo = lambda key, done: book(f"{'refund' if done.has_value else 'void'} {name}", key)
        return context.step(renamed, lambda key: book(f"charge {name}", key), undo=undo, **options)
    def decline(key):
        raise workflow.TerminalError("declined")
    async def follow(do, *words):
        if do == "pay":
            await pay(words[0], attempts=words[1])
        elif do == "decline" and order["name"] == order.get("faulty"):
            raise KeyError(words[0])
        elif do == "decline":
            await context.step(words[0], decline, undo=lambda key, done: book(f"doubt {words[0]}", key))
        elif do == "wait":
            await context.wait_for(words[0], cancellable=True)
        elif do == "label":
            await pay(words[0] + ("+" if VERSION and context.patched(words[0]) else "-"))
        elif do == "child":
            child = order | {"name": f"{order['name']}/{words[0]}", "plan": words[1]}
            await context.child(f"{context.id}/{words[0]}", child, cancellable=True)
        elif do == "in turn":
            for plan in words[0]:
                await follow(*plan)
        else:
            await overlap(order, context, follow, pay, do, *words)
    try:
        await follow(*order["plan"])
    finally:
        await context.step("close", lambda key: book("close", key))
"""
ASYNCIO = """
async def overlap(order, context, follow, pay, do, part):
    if do == "late":
        payment = asyncio.create_task(pay(part))
        try:
            await context.sleep(part, 0.01, cancellable=True)
        finally:
            payment.cancel()
        raise workflow.TerminalError("late")
    limit = asyncio.Semaphore(1 if do == "limited" else len(part))
    async def job(plan):
        async with limit:
            await follow(*plan)
    if not order["has_groups"]:
        return await asyncio.gather(*map(job, part))
    async with asyncio.TaskGroup() as group:
        for plan in part:
            group.create_task(job(plan))
"""
TS = """
async function saga(context, order) {
  async function book(what, key) {
    await bank(what, key, order.name);
    if (order.is_lossy && Math.random() < 0.15) throw new Error("the answer was lost");
  }
  function pay(name, options) {
    const renamed = VERSION === 2 && order.may_rename ? `new ${name}` : name;
    const undo = (key, done) => book(`${done.hasValue ? "refund" : "void"} ${name}`, key);
    return context.step(renamed, (key) => book(`charge ${name}`, key), { undo, ...options });
  }
  const decline = () => { throw new workflow.TerminalError("declined"); };
  const cancellable = true;
  const follow = ([what, ...words]) => ways[what](...words);
  const ways = {
    pay: (name, attempts) => pay(name, { attempts: attempts ?? undefined }),
    async decline(name) {
      if (order.name === order.faulty) throw new RangeError(name);
      await context.step(name, decline, { undo: (key) => book(`doubt ${name}`, key) });
    },
    wait: (name) => context.waitFor(name, { cancellable }),
    label: (name) => pay(name + (VERSION && context.patched(name) ? "+" : "-")),
    child: (name, plan) =>
      context.child(`${context.id}/${name}`, { ...order, name: `${order.name}/${name}`, plan },
        { cancellable }),
    async "in turn"(plans) { for (const plan of plans) await follow(plan); },
    "at once": (plans) => Promise.all(plans.map(follow)),
    limited(plans) {
      let last = Promise.resolve();
      return Promise.all(plans.map((plan) => (last = last.catch(() => {}).then(() => follow(plan)))));
    },
    async late(name) {
      const race = new AbortController();
      pay(name, { signal: race.signal });
      await context.sleep(name, 10, { cancellable }).finally(() => race.abort());
      throw new workflow.TerminalError("late");
    },
  };
  try {
    await follow(order.plan);
  } finally {
    await context.step("close", (key) => book("close", key));
  }
}
"""
VERSIONS = range(3)


def source_of(sdk, version):
    if sdk == "ts":
        return f"const VERSION = {version};{TS}"
    return f"VERSION = {version}{PYTHON}" + ASYNCIO * (sdk == "aio")


def draw_plan(draw, overlaps):
    names = map(str, itertools.count())

    def plan(depth, is_child):
        leaves = {"pay": 12, "label": 2, "wait": 3 * (not is_child), "decline": 1, "late": overlaps}
        groups = {"in turn": 8, "at once": 6 * overlaps, "limited": 4 * overlaps, "child": 2 * (not is_child)}
        weights = [groups, leaves | groups, leaves][depth]
        (do,) = draw.choices(list(weights), weights.values())
        if do == "pay":
            return [do, next(names), draw.choice([None, None, None, 1, 3])]
        if do == "child":
            return [do, next(names), plan(depth + 1, True)]
        if do in groups:
            return [do, [plan(depth + 1, is_child) for _ in range(draw.randint(2, 3))]]
        return [do, next(names)]

    return plan(0, False)


def leaves_of(plan):
    return [plan] if isinstance(plan[1], str) else [leaf for part in plan[1] for leaf in leaves_of(part)]


def repeats_in(books):
    return [f"{what} twice" for what, count in Counter(books).items() if count > 1]


def problems_with(books, claims, plan, is_completed, timed_out, must_close):
    """An undo may overtake only the payments in `timed_out`, which it has awaited for a whole timeout."""
    yield from repeats_in(books)
    doubted = {what.split()[1] for what in books if what.startswith("doubt")}
    if (must_close and "close" not in books) or any(claims[f"step/{it}"] < 2 for it in doubted):
        yield "it wasn't closed, or a step was undone whose only call was declined"
    charged, refunded, voided = (
        {what.split()[1]: at for at, what in enumerate(books) if what.startswith(kind)}
        for kind in ("charge", "refund", "void")
    )
    undone = refunded | voided
    if is_completed:
        due = sorted(name for do, name, *_ in leaves_of(plan) if do in ("pay", "label"))
        if undone or sorted(name.rstrip("+-") for name in charged) != due:
            yield f"it completed, and had to pay just {due}"
    elif not refunded.keys() <= charged.keys() <= undone.keys():
        yield "its refunds don't match its charges"
    elif any(at > min(undone.values()) for name, at in charged.items() if name not in timed_out):
        yield "an undo overtook a charge"
