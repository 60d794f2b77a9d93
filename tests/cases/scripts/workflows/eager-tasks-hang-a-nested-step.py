"""With asyncio's eager task factory (Python 3.12 and later), a step whose function calls another step must
finish, or fail with an error. It needs python3.12 or later on the PATH. With
--control the loop has the usual task factory.
"""

import os
import subprocess

from kit.case import CONTROL, PYTHON_SDK, given, python_from, verdict
from kit.local import small_cluster

PROGRAM = """
import asyncio, sys, metalog
from metalog import workflow
async def ship(context, order):
    async def pay(key):
        return await context.step("charge", lambda key: "charged")
    return await context.step("pay", pay)
async def main():
    if sys.argv[1] == "eager":
        asyncio.get_running_loop().set_task_factory(asyncio.eager_task_factory)
    try:
        print(await asyncio.wait_for(workflow.run_async(metalog.AsyncClient(), "ship/1", ship), 15))
    except Exception as error:
        print(type(error).__name__)
asyncio.run(main())
"""
python = python_from(12)
with small_cluster() as c:
    env = {**os.environ, "METALOG_ENDPOINT": c.nodes("engine")[0]["address"], "PYTHONPATH": PYTHON_SDK}
    done = subprocess.run(
        [python, "-B", "-c", PROGRAM, "usual" if CONTROL else "eager"],
        env=env,
        capture_output=True,
        text=True,
    )
    given(done.returncode == 0, done.stderr[-300:])
    verdict(done.stdout.strip() != "TimeoutError", f"within 15 s the workflow gave: {done.stdout.strip()}")
