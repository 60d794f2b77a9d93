"""A new call after an acknowledged trim is a new append. Here a Node program has `metalog trim` run, and then
appends with a freed ID, while its event loop has other tasks of 200 ms each. No network is slow. In
the control they take 20 ms.
"""

from kit.case import BIN, CONTROL, TS_SDK, must_run, verdict
from kit.local import Cluster

NODE = """
import { execFileSync } from "node:child_process";
const [sdk, address, metalog, dir, workMs] = process.argv.slice(1);
const client = new (await import(sdk)).Client({ endpoints: [address] });
const work = () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, Number(workMs));
const failed = (it) => `${it.message}, with retry=${it.retry}`;
for (let round = 0; round < 6; ++round) {
  const { seq } = await client.append(`order/${round}`, "first life", { id: "open" });
  execFileSync(metalog, ["trim", "--before", `${seq + 1n}`, "--forget", "--dir", dir]);
  const answer = client.append(`order/${round}`, "second life", { id: "open" });
  const timer = setInterval(work, 0);
  let turn = setImmediate(function again() {
    work();
    turn = setImmediate(again);
  });
  console.log(await answer.then(() => "appended", failed));
  clearInterval(timer);
  clearImmediate(turn);
}
process.exit();
"""

with Cluster(engines=1, set="retention.ids=0") as c:
    address = c.nodes("engine")[0]["address"]
    saw = must_run(
        "node", "--input-type=module", "-e", NODE, TS_SDK, address, BIN, c.dir, 20 if CONTROL else 200
    )
refused = [line for line in saw.splitlines() if line != "appended"]
verdict(not refused, f"{len(refused)} of 6 were refused: {refused[:1]}")
