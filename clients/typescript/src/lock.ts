// A lock with a lease and a fencing number.
import { setTimeout as sleep } from "node:timers/promises";

import type { Client } from "./client.js";
import { spellingOf } from "./naming.js";
import { CALL, checkOptions } from "./options.js";
import { unlessOutage } from "./paging.js";
import { checkedMs, drawId } from "./request.js";
import type { ApiOptions, CallOptions, Seq } from "./values.js";

const LONGEST_WAIT_MS = 3_600_000;

export interface LockOptions {
  /** The default is 10 s. */
  leaseMs?: number;
}

/**
 * A holder that is frozen or cut off for `leaseMs` loses the lock without knowing. Each holder's fence is higher
 * than all before it, so have the guarded resource refuse a lower one than it has seen.
 */
export class Lock {
  readonly name: string;
  readonly #leaseMs: number;

  constructor(
    private readonly client: Client,
    name: string,
    options: LockOptions = {},
  ) {
    checkOptions(options, { leaseMs: true });
    this.name = spellingOf("a lock's name", name);
    this.#leaseMs = checkedMs("leaseMs", options.leaseMs ?? 10_000);
  }

  /** Waits for the lock, renews it while `work` runs, and releases it. */
  async hold<T>(work: (fence: bigint) => T | Promise<T>, options: CallOptions = {}): Promise<T> {
    checkOptions(options, CALL);
    let fence;
    while (fence === undefined) fence = await this.acquire(options);
    const ended = new AbortController();
    this.#keep(fence, ended.signal).catch(() => undefined);
    try {
      return await work(fence);
    } finally {
      ended.abort();
      await this.release(fence).catch(() => undefined); // The lease then ends by itself.
    }
  }

  /** Gives the fence, or undefined if others have had the lock for `waitMs`. Waiters get it in order. */
  async acquire(options: CallOptions & { waitMs?: number } = {}): Promise<bigint | undefined> {
    checkOptions(options, { ...CALL, waitMs: true });
    const id = drawId();
    let leftMs = options.waitMs ?? Infinity;
    do {
      const call = { ...options, id, waitMs: Math.min(leftMs, LONGEST_WAIT_MS) };
      const { fence } = (await this.#post("acquire", { lease: this.#leaseMs / 1000 }, call)) as {
        fence: number | null;
      };
      if (fence !== null) return BigInt(fence);
    } while ((leftMs -= LONGEST_WAIT_MS) > 0);
    return undefined;
  }

  /** Begins the lease anew. It fails with `conflict` if the lock has been lost. */
  async renew(fence: Seq, options: CallOptions = {}): Promise<void> {
    checkOptions(options, CALL);
    await this.#post("renew", { fence, lease: this.#leaseMs / 1000 }, options);
  }

  /** It does nothing if that holder has lost the lock. */
  async release(fence: Seq, options: CallOptions = {}): Promise<void> {
    checkOptions(options, CALL);
    await this.#post("release", { fence }, options);
  }

  async #keep(fence: bigint, signal: AbortSignal): Promise<never> {
    for (;;) {
      await sleep(this.#leaseMs / 3, undefined, { signal });
      await unlessOutage(this.renew(fence, { signal }));
    }
  }

  #post(verb: string, parameters: ApiOptions["parameters"], call: ApiOptions): Promise<unknown> {
    return this.client.api("POST", `/v1/locks/${verb}`, {
      ...call,
      parameters: { name: this.name, ...parameters },
    });
  }
}
