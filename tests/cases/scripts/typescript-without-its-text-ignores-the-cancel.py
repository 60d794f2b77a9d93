"""As charge-after-a-timeout-ignores-the-cancel, in TypeScript, under Node's permission model. That forbids
the inspector, so the SDK has only the file to see where a `catch` block ends.
"""

import os

from kit.case import given, run, vary

known = run("node", "--help")[1].split()
flag = next((it for it in ("--permission", "--experimental-permission") if it in known), None)
given(flag, "this Node has no permission model")
os.environ["NODE_OPTIONS"] = f"{flag} --allow-fs-read=*" + " --allow-net" * ("--allow-net" in known)
vary("charge-after-a-timeout-ignores-the-cancel", "--typescript")
