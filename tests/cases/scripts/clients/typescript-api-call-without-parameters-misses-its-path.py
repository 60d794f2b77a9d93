"""TypeScript's `client.api` makes a call that changes something and has no parameter: it resumes the
functions, as an operator's script does after a restore. Right: that works, as in 0.4.0 and in Python.
--control: the path ends with a question mark.
"""

import json

from kit.case import CONTROL, TS_SDK, run, verdict
from kit.local import configured_engine, small_cluster

with small_cluster() as c:
    program = f"""
        import {{ Client }} from {json.dumps(TS_SDK)};
        const client = new Client({{ endpoints: [{json.dumps(configured_engine(c))}] }});
        await client.api("POST", "/v1/functions/resume{"?" * CONTROL}").then(
          () => console.log("resumed"), (error) => console.log(error.code, error.message));
    """
    _, said = run("node", "--input-type=module", "-e", program)
    verdict(said == "resumed", said)
