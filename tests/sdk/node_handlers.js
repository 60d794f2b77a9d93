// The TypeScript handlers behind what platforms and frameworks do to a request. No case may end the process.
import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { connect } from "node:net";
import { buffer, json, text } from "node:stream/consumers";
import { test } from "node:test";

import { Client, workflow } from "metalog";

console.error = () => undefined;
const client = new Client({ timeoutMs: 60_000, silenceLimitMs: 30_000 });
const workflows = { "node/": async () => "done" };
const handler = workflow.nodeHandler(client, workflows);
const fetchHandler = workflow.fetchHandler(client, workflows);

async function callOf(id, timeoutMs = 60_000) {
  await workflow.start(client, id);
  const body = JSON.stringify({ id, time: 0, timeout_ms: timeoutMs, prefix: "node/" });
  const [key] = await client.functionKeys("node/");
  const headers = { "Metalog-Signature": `v1=${createHmac("sha256", key).update(body).digest("hex")}` };
  return { method: "POST", body, headers };
}

/** Gives the port, and what the handler's first call returns. */
async function serve(t, before = () => undefined) {
  const server = createServer().listen(0, "127.0.0.1");
  t.after(() => server.close().closeAllConnections());
  const handled = once(server, "request").then(async (call) => (await before(...call), handler(...call)));
  await once(server, "listening");
  return [server.address().port, handled];
}

const PLATFORMS = {
  "keeps the bytes": [200, async (it) => Object.assign(it, { rawBody: await buffer(it), body: {} })],
  "parses JSON": [200, async (it) => (it.body = await json(it))],
  "reads text": [200, async (it) => (it.body = await text(it))],
  "pauses the stream, and decodes it": [200, (it) => it.pause().setEncoding("utf8")],
  "has a writeHead that returns nothing": [
    200,
    (_, response) => {
      const writeHead = response.writeHead.bind(response);
      response.writeHead = (...words) => void writeHead(...words);
    },
  ],
  "answers first": [503, (_, response) => response.writeHead(503).end()],
  "drops the body": [500, (it) => buffer(it)],
};

for (const [name, [status, before]] of Object.entries(PLATFORMS)) {
  test(`a platform that ${name}`, async (t) => {
    const [[port, handled], id] = [await serve(t, before), `node/${name} "é\n`];
    const response = await fetch(`http://127.0.0.1:${port}/`, await callOf(id));
    await handled;
    assert.equal(response.status, status);
    if (status !== 503)
      assert.equal((await workflow.show(client, id)).result, status === 200 ? "done" : undefined);
  });
}

test("a caller that goes away in the middle of its body", async (t) => {
  const [port, handled] = await serve(t, () => void socket.destroy());
  const socket = connect(port, "127.0.0.1");
  socket.write("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 99\r\n\r\n{");
  await handled;
});

test("a body that is too large is answered", async (t) => {
  const [port] = await serve(t);
  const response = await fetch(`http://127.0.0.1:${port}/`, { method: "POST", body: "x".repeat(4 << 20) });
  assert.equal(response.status, 413);
});

async function throughFetchHandler(request, response) {
  const call = { method: request.method, headers: request.headers, body: await buffer(request) };
  const answer = await fetchHandler(new Request("http://function/", call));
  response.writeHead(answer.status, Object.fromEntries(answer.headers)).end(await answer.text());
}

for (const [name, handle] of Object.entries({ nodeHandler: handler, fetchHandler: throughFetchHandler })) {
  test(`${name} ends its connections once its server is closed`, async (t) => {
    const server = createServer(handle).listen(0, "127.0.0.1");
    t.after(() => server.closeAllConnections());
    await once(server, "listening");
    const url = `http://127.0.0.1:${server.address().port}/`;
    const post = async (id) => (await fetch(url, await callOf(id))).headers.get("connection");
    assert.equal(await post(`node/${name}/open`), "keep-alive");
    server.once("request", () => server.close());
    assert.equal(await post(`node/${name}/closed`), "close");
  });
}

test("a run behind API Gateway ends before that gives up", async (t) => {
  const [{ headers, body }, http, steps] = [await callOf("node/gateway"), { method: "POST" }, []];
  let now = performance.now();
  t.mock.method(performance, "now", () => now);
  async function slow(context) {
    for (let n = 0; n < 99; n++) await context.step(String(n), () => void (now += 4000));
  }
  const patient = new Client({ timeoutMs: 3_600_000, silenceLimitMs: 3_600_000 });
  const handle = workflow.lambdaHandler(patient, { "node/": slow });
  for (const origin of [
    { httpMethod: "POST", requestContext: {} },
    { requestContext: { http, domainName: "a.execute-api.example" } },
    { httpMethod: "POST", requestContext: { elb: {} } },
    { requestContext: { http, domainName: "a.lambda-url.example" } },
  ]) {
    await handle({ headers, body, ...origin });
    steps.push((await workflow.show(patient, "node/gateway")).steps.length);
  }
  assert.deepEqual(steps, [4, 8, 16, 24]);
});

test("a call that fails before its history is read can't say that its places are free", async () => {
  const call = {
    id: "node/1",
    prefix: "",
    time: 0,
    timeout_ms: 1000,
    call: 7,
    report: true,
    admitted: 1,
    places: 1,
  };
  const broken = { functionKeys: () => Promise.reject(new Error("no cluster")) };
  for (const prefix of ["other/", ""]) {
    const handle = workflow.lambdaHandler(broken, { [prefix]: async () => undefined });
    const { body } = await handle({ httpMethod: "POST", body: JSON.stringify(call) });
    assert.equal(JSON.parse(body).busy, true);
  }
});

test("a refusal has the headers that HTTP asks for", async () => {
  const answer = (options) =>
    workflow.fetchHandler(client, workflows)(new Request("http://function/", options));
  const head = await answer({ method: "HEAD" });
  assert.deepEqual([head.status, head.headers.get("allow"), await head.text()], [405, "POST", ""]);
  const unsigned = await answer({ ...(await callOf("node/unsigned")), headers: {} });
  assert.deepEqual([unsigned.status, unsigned.headers.has("www-authenticate")], [401, true]);
});

test("a Request whose body was read gets an answer that says so", async () => {
  const request = new Request("http://function/", await callOf("node/used"));
  await request.text();
  assert.match(await (await workflow.fetchHandler(client, workflows)(request)).text(), /was read before/);
});

test("a call adds no run to one that has timed out and still reads", async () => {
  const [slow, statuses] = [new Client({ timeoutMs: 60_000, silenceLimitMs: 30_000 }), []];
  const [handle, call] = [workflow.fetchHandler(slow, workflows), await callOf("node/slow", 0)];
  const post = async () => statuses.push((await handle(new Request("http://localhost/", call))).status);
  slow.date = async () => {
    delete slow.date;
    await post();
    return slow.date();
  };
  await post();
  await post();
  assert.deepEqual(statuses, [502, 200, 200]);
});

test("a run that has replayed past its timeout works alone for as long again", async (t) => {
  const [call, statuses] = [await callOf("node/long"), []];
  let now = performance.now();
  t.mock.method(performance, "now", () => now);
  const post = async () => statuses.push((await handle(new Request("http://localhost/", call))).status);
  async function work() {
    if (statuses.length === 0 && statuses.push("twin")) await post();
    now += 30_000;
  }
  async function body(context) {
    now += 100_000;
    for (let n = 0; n < 9; n++) await context.step(String(n), work);
  }
  const patient = new Client({ timeoutMs: 3_600_000, silenceLimitMs: 3_600_000 });
  const handle = workflow.fetchHandler(patient, { "node/": body });
  await post();
  assert.deepEqual(
    [statuses, (await workflow.show(patient, "node/long")).steps.length],
    [["twin", 502, 200], 4],
  );
});
