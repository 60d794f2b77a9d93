"""Serves every release of the workflows in releases.js, each at the path /N, on its input socket."""

import asyncio
import logging
import socket
from functools import cache

import metalog
import uvicorn
from metalog import workflow

client = metalog.AsyncClient(timeout=60)


def book(context, step, what, **options):
    async def call(key):
        await client.append(f"bank/{context.id}", what, id=key, hold=True)

    return context.step(step, call, **options)


@cache
def handler(release):
    async def renamed(context, _):
        await book(context, f"charge {release}", f"charge {release}")
        await context.wait_for("go")
        await book(context, f"ship {release}", f"ship {release}")
        return release

    async def alike(context, fails_in):
        await book(context, "charge", f"charge {release}")
        await context.wait_for("go")
        await context.step("check", lambda _: refuse() if release == fails_in else None)
        await book(context, "ship", f"ship {release}")
        return release

    async def patched(context, _):
        await book(context, "charge", "charge")
        for fee in range(2, release + 1):
            if context.patched(f"fee {fee}"):
                await book(context, f"fee {fee}", f"fee {fee}")
        await context.wait_for("go")
        await book(context, "ship", "ship")
        return release

    async def ledger(context, releases):
        await book(context, f"open {release}", f"open {release}")
        releases = [*releases, release]
        return workflow.Checkpoint(releases) if await context.wait_for("go") else releases

    async def limited(context, _):
        for what in "label", "pickup":
            await book(context, what, what, limit="dhl")

    async def approved(context, _):
        await book(context, "ask", "ask")
        if release <= 2:
            await context.wait_for("go")
        await book(context, "pay", f"pay {release}")
        return release

    async def slow(context, is_later):
        async def linger(_):
            await client.read(f"gate/{context.id}", wait=600)
            await asyncio.sleep(2)

        if is_later:
            return release
        await book(context, "open", "open")
        await context.step("linger", linger)
        return workflow.Checkpoint(True)

    functions = renamed, alike, patched, ledger, limited, approved, slow
    return workflow.asgi_app(client, {f"shop/{it.__name__}/": it for it in functions})


def refuse():
    raise workflow.TerminalError("refused")


async def app(scope, receive, send):
    await handler(int(scope["path"][1:]))(scope, receive, send)


logging.getLogger("metalog.workflow").disabled = True
uvicorn.Server(uvicorn.Config(app, log_config=None, lifespan="off")).run([socket.socket(fileno=0)])
