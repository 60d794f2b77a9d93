"""Makes the conformance cases' calls with the Python SDK: `driver.py blocking|asyncio`.

Both modes are written as coroutines. In the blocking one, each call has a thread of its own.
"""

import asyncio
import json
import os
import sys
import threading

import metalog
from metalog import workflow
from metalog.workflow._io import complete
from programs import Run, resolved
from stories import Story

BLOCKING = sys.argv[1] == "blocking"
clients = {}
printing = threading.Lock()


def adapted(function):
    return (lambda *arguments: complete(function(*arguments))) if BLOCKING else function


def entry_point(name):
    return getattr(workflow, name if BLOCKING else f"{name}_async")


def plain(value):
    if isinstance(value, metalog.Record):
        return {
            **{key: plain(item) for key, item in value._asdict().items()},
            "continues": value.batch_continues,
        }
    if hasattr(value, "_asdict"):
        return {key: plain(item) for key, item in value._asdict().items()}
    if isinstance(value, list | tuple):
        return [plain(item) for item in value]
    return value.decode("latin-1") if isinstance(value, bytes) else value


def described(error):
    if isinstance(error, metalog.MetalogError):
        details = {"outcome": error.outcome, "retry": error.retry, "seq": error.seq}
        return {"error": error.code, "message": str(error), **details}
    named = isinstance(error, workflow.TerminalError | TimeoutError | workflow.HistoryMismatch)
    return {"error": type(error).__name__ if named else "other", "message": str(error)}


def native(arguments):
    for key, value in arguments.items():
        if key == "data":
            arguments[key] = value.encode("latin-1")
        elif key == "entries":
            arguments[key] = [metalog.Entry(**native(entry)) for entry in value]
        elif key in ("after", "upto", "if_last") and isinstance(value, str):
            arguments[key] = int(value)
    return arguments


async def collect(client, records, take, append_each):
    found = []
    try:
        while len(found) != take:
            found.append(next(records) if BLOCKING else await anext(records))
            if append_each:
                await resolved(client.append(append_each, b""))
    except (StopIteration, StopAsyncIteration):
        pass
    return found


async def append_many(client, tag, count):
    requests = [metalog.request.append(tag, b"x") for _ in range(count)]
    results = client.gather(requests) if BLOCKING else await asyncio.gather(*map(client.call, requests))
    return {"distinct": len({result.seq for result in results})}


class Script:
    def __init__(self, client, script):
        self.client, self.script, self.calls = client, script, []

    async def run(self, id, input=None, **options):
        try:
            value = await resolved(entry_point("run")(self.client, id, adapted(self.body), input, **options))
        except Exception as error:
            return {**described(error), "calls": self.calls}
        return {"value": value, "calls": self.calls}

    async def body(self, context, input):
        results = []
        for line in self.script:
            if "rounds" in line:
                earlier = input or []
                if len(earlier) + 1 < line["rounds"]:
                    return workflow.Checkpoint([*earlier, results])
                continue
            if "patched" in line:
                line = line["then" if await resolved(context.patched(line["patched"])) else "else"]
            try:
                results.append(await resolved(self.begin(context, line)))
            except Exception as error:
                if not line.get("catch"):
                    raise
                results.append({"caught": described(error)["error"]})
        return {"input": input, "results": results}

    def begin(self, context, line):
        if "step" in line:
            work = adapted(lambda key: self.work(context, line, key))
            return context.step(
                line["step"], work, retries=line.get("retries", 0), attempts=line.get("attempts")
            )
        if "wait" in line:
            return context.wait_for(line["wait"], timeout=line.get("timeout"))
        if "signal" in line:
            return context.signal(line["signal"], line["event"], line.get("value"))
        if "sleep" in line:
            return context.sleep(line["sleep"], line["seconds"])
        if "child" in line:
            return context.child(line["child"])
        raise RuntimeError("crash")

    async def work(self, context, line, key):
        self.calls.append([line["step"], key])
        if "gate" in line:
            await resolved(self.client.append(line["gate"] + "/reached", b""))
            await resolved(self.client.read(line["gate"], wait=600))
        if self.calls.count([line["step"], key]) <= line.get("fails", 0):
            raise RuntimeError("it failed")
        if "inner" in line:
            await resolved(self.begin(context, line["inner"]))
        if "awaits" in line:
            await resolved(entry_point("result")(self.client, line["awaits"]))
        if "terminal" in line:
            raise workflow.TerminalError(line["terminal"])
        return line.get("returns", os.urandom(8).hex())


async def perform(do, client, **arguments):
    name = json.dumps(client)
    if name not in clients:
        clients.setdefault(name, (metalog.Client if BLOCKING else metalog.AsyncClient)(**client))
    client = clients[name]
    if do in ("records", "follow", "held"):
        take, append_each = arguments.pop("take", None), arguments.pop("append_each", None)
        return await collect(client, getattr(client, do)(**native(arguments)), take, append_each)
    if do == "first_followed_page":
        pages = client.follow_pages(**arguments)
        return next(pages) if BLOCKING else await anext(pages)
    if do == "append_many":
        return await append_many(client, **arguments)
    if do == "workflow":
        return await Script(client, arguments.pop("script")).run(**arguments)
    if do in ("program", "call"):
        seed = arguments.pop("seed", arguments.get("id"))
        run = Run(client, BLOCKING, arguments.pop("crash_at"), arguments.pop("aborts_groups", False), seed)
        return await (run.report if do == "program" else run.answer)(**arguments)
    if do == "story":
        return await Story(client, BLOCKING, **arguments).tell()
    if do in ("start", "signal", "result", "cancel", "show"):
        return await resolved(entry_point(do)(client, **arguments))
    return await resolved(getattr(client, do)(**native(arguments)))


async def answer(line):
    number, call = json.loads(line)
    try:
        result = plain(await perform(**call))
    except Exception as error:
        result = described(error)
    # With PYTHONUNBUFFERED, sys.stdout drops the rest of a write that a stop of the process has cut short.
    with printing, open(sys.stdout.fileno(), "w", closefd=False) as output:
        print(json.dumps([number, result]), file=output)


async def serve():
    async with asyncio.TaskGroup() as tasks:
        while line := await asyncio.to_thread(sys.stdin.readline):
            tasks.create_task(answer(line))


if BLOCKING:
    for received in sys.stdin:
        threading.Thread(target=complete, args=[answer(received)], daemon=True).start()
else:
    asyncio.run(serve())
