"""An offer expires, so the workflow drops the branch that has lost the race, and returns. In `fallback` that
branch must not charge by invoice, as it does if a card fails. In `shared` each branch closes a ticket,
and the workflow must end. In `unawaited` a step that began before the result must be called.
--control: the loser isn't dropped.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World

SOURCE = """
function tools(context) {
  const race = new AbortController();
  return {
    race,
    book: (what, options) => context.step(what, (key) => bank(what, key, context.id), options),
    card: async () => { await context.waitFor("card", { signal: race.signal }); },
    expiry: async () => { await context.sleep("offer", 200); },
  };
}
async function fallback(context, control) {
  const { race, book, card, expiry } = tools(context);
  async function pay() {
    try { await card(); } catch { await book("charge by invoice", { cancellable: true }); }
  }
  await Promise.race([pay(), expiry()]);
  if (!control) race.abort();
  return "expired";
}
async function shared(context, control) {
  const { race, book, card, expiry } = tools(context);
  async function withTicket(work) {
    try { await work(); } finally { await book(`close ${work.name}`, control ? { cancellable: false } : {}); }
  }
  await Promise.race([withTicket(card), withTicket(expiry)]);
  if (!control) race.abort();
  return "expired";
}
async function unawaited(context, control) {
  const { race, book, card, expiry } = tools(context);
  async function pay() {
    try { await card(); } finally { await book("free", control ? { cancellable: false } : {}); }
  }
  await Promise.race([pay(), expiry()]);
  if (!control) race.abort();
  void book("audit");
  return "expired";
}
"""
RIGHT = {
    "fallback": lambda booked: not booked,
    "shared": lambda booked: booked == ["close expiry", "close card"],
    "unawaited": lambda booked: "audit" in booked,
}
with World() as w:
    w.serve("ts", SOURCE)
    findings = []
    for name, is_right in RIGHT.items():
        w.start(id := f"ts/{name}/1", CONTROL)
        given(until(lambda id=id: w.has_ended(id) or "twice" in w.describe(id), 60), w.describe(id))
        if name == "unawaited":
            until(lambda id=id: "audit" in w.bank.effects(id), 20)
        booked = w.bank.effects(id)
        seen = f"{w.describe(id)}, and the bank booked {booked}"
        findings.append((id, bool(w.has_ended(id)) and is_right(booked), seen))
    finish(findings)
