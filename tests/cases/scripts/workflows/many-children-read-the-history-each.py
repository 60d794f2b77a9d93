"""A parent awaits 300 children at once, or as many steps with `attempts` that each fail once. No run may read
much more than its history. --control: it awaits them one at a time.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def child(context, n):
    return n
async def measure(context, input):
    how, width = input
    counting, read, failed = metalog.AsyncClient(), [], set()
    async def call(request):
        answer = await client.call(request)
        read.extend(getattr(answer, "records", ()))
        return answer
    def fail_once(key):
        if key not in failed:
            raise failed.add(key) or OSError()
    def begin(context, n):
        if how == "children":
            return context.child(f"aio/child/{n}", n)
        return context.step(str(n), fail_once, attempts=3)
    async def parent(context, _):
        for first in range(0, 300, width):
            await asyncio.gather(*(begin(context, first + n) for n in range(width)))
    async def run(key):
        counting.call = call
        await workflow.run_async(counting, f"parent/aio/{how}", parent)
        return len(read)
    return await context.step("run", run)
"""
TS = """
async function child(context, n) {
  return n;
}
async function measure(context, [how, width]) {
  const [counting, failed] = [new Client(), new Set()];
  let read = 0;
  counting.pages = async function* (...words) {
    for await (const page of client.pages(...words)) yield (read += page.records.length, page);
  };
  const failOnce = (key) => { if (!failed.has(key)) throw (failed.add(key), new Error()); };
  const begin = (context, n) =>
    how === "children" ? context.child(`ts/child/${n}`, n) : context.step(`${n}`, failOnce, { attempts: 3 });
  const parent = async (context) => {
    for (let first = 0; first < 300; first += width)
      await Promise.all(Array.from({ length: width }, (_, n) => begin(context, first + n)));
  };
  return await context.step("run", () => workflow.run(counting, `parent/ts/${how}`, parent).then(() => read));
}
"""
with World(set="dispatcher.timeout=600s") as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        for how in "children", "attempts":
            w.start(id := f"{sdk}/measure/{how}", [how, 1 if CONTROL else 300])
            given(until(lambda id=id: w.has_ended(id), 300), w.describe(id))
            read, size = w.show(id).result, len(w.ids(f"parent/{sdk}/{how}"))
            findings.append((f"{sdk} {how}", 0 < read <= 3 * size, f"it read {read} records, and has {size}"))
    finish(findings)
