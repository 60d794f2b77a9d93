"""Serves test_dispatched.py's workflows on the socket that is its standard input: `functions.py wsgi|asgi`.

They are written once, as coroutines. What a workflow does outside goes to the tag `effects/ID`.
"""

import asyncio
import logging
import socket
import sys
from socketserver import ThreadingMixIn
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer

import metalog
from metalog import workflow
from metalog.workflow._io import complete
from programs import resolved

KIND = sys.argv[1]
client = (metalog.Client if KIND == "wsgi" else metalog.AsyncClient)(timeout=60, silence_limit=30)


def adapted(function):
    return (lambda *arguments: complete(function(*arguments))) if KIND == "wsgi" else function


def act(context, name, gated=False):
    async def work(_):
        await resolved(client.append(f"effects/{context.id}", name, id=name))
        if gated:
            await resolved(client.read(f"gate/{context.id}", wait=600))
        return name

    return resolved(context.step(name, adapted(work), cancellable=name == "ship" or None))


async def ship(context, price):
    charged = await act(context, "charge")
    clearance = await resolved(context.wait_for("customs", timeout=3600))
    await resolved(context.sleep("pack", 0.2))
    try:
        await resolved(context.wait_for("complaint", timeout=0.2))
    except workflow.WaitTimeout:
        return [price, charged, clearance]


async def guarded(context, _):
    try:
        while True:
            try:
                return await resolved(context.wait_for("go"))
            except BaseException:
                continue
    finally:
        await act(context, "finally")


async def swallowing(context, _):
    try:
        return await resolved(context.wait_for("go"))
    except BaseException:
        return "swallowed"


async def flaky(context, retries):
    async def work(_):
        if not await resolved(client.latest(f"gate/{context.id}")):
            raise ValueError("the bank is down: £")

    return await resolved(context.step("charge", adapted(work), retries=retries))


async def saga(context, gated):
    done = []
    try:
        done.append(await act(context, "reserve"))
        done.append(await act(context, "charge", gated))
        if not gated:
            await resolved(context.sleep("for ever", 1e6))
        await act(context, "ship")
    except workflow.Cancelled:
        for name in reversed(done):
            await resolved(context.sleep(f"before undoing {name}", 0.1))
            await act(context, f"undo {name}")
        raise


async def parent(context, prefix):
    results = [await resolved(context.start(f"{prefix}double/{context.id}/alone", 1))]
    for name, input in (("a", 21), ("b", "no number"), ("taken", 1)):
        try:
            results.append(await resolved(context.child(f"{prefix}double/{context.id}/{name}", input)))
        except workflow.TerminalError as error:
            results.append(str(error))
    return results


async def double(context, number):
    if not isinstance(number, int):
        raise workflow.TerminalError(number)
    if number == 21:
        return workflow.Checkpoint(22)
    await resolved(context.sleep("think", 0.1))
    return 2 * number


async def account(context, balance):
    try:
        return workflow.Checkpoint(balance + await resolved(context.wait_for("deposit")))
    except workflow.Cancelled:
        return balance


async def branches(context, _):
    async def branch(event):
        await context.wait_for(event)
        return await act(context, event)

    return await asyncio.gather(branch("a"), branch("b"), act(context, "slow", gated=True))


class Server(ThreadingMixIn, WSGIServer):
    pass


class Quiet(WSGIRequestHandler):
    def log_message(self, *_):
        pass


def serve(listener, workflows):
    if KIND == "asgi":
        import uvicorn

        config = uvicorn.Config(workflow.asgi_app(client, workflows), log_level="warning")
        return uvicorn.Server(config).run([listener])
    server = Server(listener.getsockname(), Quiet, bind_and_activate=False)
    server.socket, server.server_name, server.server_port = listener, *listener.getsockname()
    server.setup_environ()
    server.set_app(workflow.wsgi_app(client, workflows))
    server.serve_forever()


logging.getLogger("metalog.workflow").disabled = True
FUNCTIONS = ship, guarded, swallowing, flaky, saga, parent, double, account, branches
serve(socket.socket(fileno=0), {f"{KIND}/{it.__name__}/": adapted(it) for it in FUNCTIONS})
