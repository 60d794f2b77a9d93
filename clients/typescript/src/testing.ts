// Tests of workflows against the real server, with skipped time.
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { createServer, type Server } from "node:http";
import type { AddressInfo } from "node:net";
import { createInterface } from "node:readline";

import { Client } from "./client.js";
import { checkOptions } from "./options.js";
import { nodeHandler } from "./workflow/index.js";

type Workflows = Parameters<typeof nodeHandler>[1];

export interface SandboxOptions {
  /** The default is METALOG_BINARY, or else the `metalog` on the path. */
  binary?: string | undefined;
  timeoutMs?: number | undefined;
}

const UNITS_MS = { ms: 1, seconds: 1e3, minutes: 60e3, hours: 3600e3, days: 86_400e3 };

export type Skip = Partial<Record<keyof typeof UNITS_MS, number>>;

/** A private cluster that calls the given functions, by prefix. Closing it deletes its data. */
export class Sandbox {
  static async start(workflows: Workflows = {}, options: SandboxOptions = {}): Promise<Sandbox> {
    checkOptions(options, { binary: true, timeoutMs: true });
    const { binary = process.env.METALOG_BINARY ?? "metalog", timeoutMs = 60e3 } = options;
    const server = createServer().listen(0, "127.0.0.1").unref();
    await once(server, "listening");
    const url = `http://127.0.0.1:${String((server.address() as AddressInfo).port)}/`;
    // It ends with its input, so it outlives no test that is killed.
    const cluster = spawn(binary, ["sandbox", "run", "--until-eof", "--function", `=${url}`], {
      stdio: ["pipe", "pipe", "inherit"],
    });
    try {
      await once(cluster, "spawn");
      const values: string[] = [];
      for await (const line of createInterface(cluster.stdout))
        if (values.push(line.replace(/^\w+=/, "")) === 2) break;
      const [endpoint, http] = values;
      if (!endpoint || !http)
        throw new Error(`\`${binary} sandbox run\` has failed. It needs release 0.6.0 or later`);
      const sandbox = new Sandbox(
        endpoint,
        http,
        new Client({ endpoints: [endpoint], token: "", timeoutMs }),
        server,
        cluster,
      );
      sandbox.serve(workflows);
      return sandbox;
    } catch (error) {
      server.close();
      cluster.stdin.end();
      throw error;
    }
  }

  private constructor(
    readonly endpoint: string,
    readonly url: string,
    readonly client: Client,
    private readonly server: Server,
    private readonly cluster: ChildProcess,
  ) {}

  /** Replaces its functions, as a deploy would. */
  serve(workflows: Workflows): void {
    const handler = nodeHandler(this.client, workflows);
    this.server
      .removeAllListeners("request")
      .on("request", (request, response) => void handler(request, response));
  }

  /** Its time, in Unix milliseconds. */
  async now(): Promise<number> {
    return Number(((await this.client.api("GET", "/v1/clock")) as { time: number | bigint }).time);
  }

  /** Skips from timer to timer, and resolves once no call is open or due. So with nothing it only waits. */
  async advance(skip: Skip = {}): Promise<void> {
    if (typeof skip !== "object") throw new TypeError("a skip is an object, such as { days: 3 }");
    let ms = 0;
    for (const [unit, count] of Object.entries(skip)) ms += count * UNITS_MS[unit as keyof Skip];
    if (!(ms >= 0)) throw new RangeError(`a skip goes forward, by ${Object.keys(UNITS_MS).join(", ")}`);
    await this.client.api("POST", "/v1/clock/advance", {
      parameters: { to: (await this.now()) + Math.floor(ms) },
    });
  }

  async close(): Promise<void> {
    this.server.close();
    this.server.closeAllConnections();
    this.client.close();
    if (this.cluster.kill()) await once(this.cluster, "exit");
  }
}
