// test_partial_calls.py's story for TypeScript.
import assert from "node:assert/strict";

import { Client, MetalogError, workflow } from "metalog";

const expire = () =>
  Promise.reject(new MetalogError({ code: "unauthenticated", message: "the token has expired" }));

class Refusing extends Client {
  append(tag, data, options) {
    return options.id === "workflow/cancel/steps" ? expire() : super.append(tag, data, options);
  }

  api(method, path, options) {
    return options.parameters.cursor ? expire() : super.api(method, path, options);
  }
}

const client = new Refusing({ timeoutMs: 120_000 });
const assertOutcome = (call, outcome) => assert.rejects(call, { code: "unauthenticated", outcome });
await assertOutcome(workflow.cancel(client, "js/0", "", { stopSteps: true }), "unknown");
await assertOutcome(workflow.cancel(client, "js/0", "", { stopSteps: true }), "not_applied");
await assertOutcome(workflow.retryAll(client, "js/", { dryRun: true }), "not_applied");
await assertOutcome(workflow.retryAll(client, "js/"), "unknown");
