"""One order's step kills its process, as the kernel does to one that takes too much memory, and the platform
starts a new one. With `attempts=3` it must be called three times and get to its fallback. The orders that die
beside it must all be rendered. --control: the step throws instead.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

PYTHON = """
async def order(context, fault):
    async def render(key):
        await bank("render", key, context.id)
        await %s.sleep(0.1 if fault else 0.3)
        if fault == "throws": raise MemoryError()
        if fault: os.kill(os.getpid(), 9)
        return "rendered"
    try:
        return await context.step("render", render, attempts=3)
    except workflow.TerminalError:
        return "fallback"
"""
TS = """
async function order(context, fault) {
  async function render(key) {
    await bank("render", key, context.id);
    await new Promise((resolve) => setTimeout(resolve, fault ? 100 : 300));
    if (fault === "throws") throw new Error("too large");
    if (fault) process.kill(process.pid, "SIGKILL");
    return "rendered";
  }
  return await context.step("render", render, { attempts: 3 }).catch(() => "fallback");
}
"""
SOURCES = {"py": PYTHON % "time", "aio": PYTHON % "asyncio", "ts": TS}
FAULTS = ["throws" if CONTROL else "dies", None, None, None]
with World(set="dispatcher.timeout=8s") as w:
    ids = {sdk: [f"{sdk}/order/{n}" for n in range(len(FAULTS))] for sdk in sdks(*SOURCES)}

    def all_have_ended():
        for sdk in ids:
            if w.routes[sdk].poll() is not None:
                w.serve(sdk, SOURCES[sdk])
        return all(w.has_ended(id) for each in ids.values() for id in each)

    for sdk, each in ids.items():
        w.serve(sdk, SOURCES[sdk])
        for id, fault in zip(each, FAULTS, strict=True):
            w.start(id, fault)
    until(all_have_ended, 120)
    findings = []
    for sdk, each in ids.items():
        calls, results = w.bank.calls["render", each[0]], [w.show(id).result for id in each]
        is_right = calls <= 3 and results == ["fallback", "rendered", "rendered", "rendered"]
        findings.append(
            (sdk, is_right, f"the bad step was called {calls} times, and the results are {results}")
        )
    finish(findings)
