"""What a run under asyncio reads while its suspension's answer is on its way."""

import asyncio
import hmac
import json
import time

import metalog
from metalog import workflow
from workflow_checks import WithDrivers


class LateAnswer(metalog.AsyncClient):
    """A twin goes on after the suspension, and the run reads that just before it hears of its own append."""

    def __init__(self, twin, **options):
        super().__init__(**options)
        self.twin, self.follower = twin, None
        self.is_following, self.has_twin_gone_on, self.has_read = (asyncio.Event() for _ in range(3))

    async def call(self, request):
        if request.wait:
            self.follower = asyncio.current_task()
            self.is_following.set()
            await self.has_twin_gone_on.wait()
        answer = await super().call(request)
        if request.is_append() and b"workflow/suspend/" in request.body:
            self.twin()
            self.has_twin_gone_on.set()
            await self.has_read.wait()
        elif asyncio.current_task() is self.follower and not request.wait:
            self.has_read.set()
        return answer


class Suspensions(WithDrivers):
    async def answer(self, client, id, body):
        call = json.dumps({"id": id, "prefix": "", "time": int(time.time() * 1000), "timeout_ms": 600_000})
        key = self.client.call(metalog.request.function_keys(""))[0]
        signature = "v1=" + hmac.digest(key, call.encode(), "sha256").hex()
        received, sent = asyncio.Queue(), asyncio.Queue()
        received.put_nowait({"type": "http.request", "body": call.encode()})
        scope = {"type": "http", "method": "POST", "headers": [(b"metalog-signature", signature.encode())]}
        await workflow.asgi_app(client, {"": body})(scope, received.get, sent.put)
        return sent.get_nowait()["status"], sent.get_nowait()["body"]

    def test_a_twin_that_has_gone_on_is_no_mismatch(self):
        def twin():
            workflow.signal(self.client, "parcel", "paid")
            self.client.append("parcel", '{"value":"sent","in_step":false}', id="step/send")

        async def run():
            async with LateAnswer(twin, **self.options) as client:

                async def ship(context, _):
                    pack = context.step("pack", lambda _: client.is_following.wait())
                    await asyncio.gather(context.wait_for("paid"), pack)
                    return await context.step("send", lambda _: "sent")

                return await self.answer(client, "parcel", ship), client.has_read.is_set()

        workflow.start(self.client, "parcel")
        self.assertEqual(asyncio.run(run()), ((200, b""), True))
