// One connection to an engine: its socket, its greeting, its framing, and whether it is alive.
import type net from "node:net";
import tls from "node:tls";

import type { Clock } from "./clock.js";
import { Dialer, type Rotation } from "./dialer.js";
import type { Mark } from "./mark.js";
import { type Request, waitOffsetOf } from "./request.js";
import type { Endpoint, Settings } from "./settings.js";
import { ASK_PROGRESS, HELLO, Malformed, Reader } from "./wire.js";
import { Writer } from "./writer.js";

/** Every engine's certificate has this name, wherever it runs. */
const SERVER_NAME = "metalog";
/** For the key exchange, cheapest first. Some systems would prefer P-384, which costs twenty times as much. */
const TLS_GROUPS = "X25519:P-256:P-384:P-521";
/** The engine starts on this much while a long turn of the event loop makes more. */
const FLUSH_BYTES = 12 << 10;
/** Type, request number and timeout. */
const HEAD_BYTES = 13;
/** Less than this crosses any usable link well within the silence limit. */
const QUICK_BYTES = 4 << 10;

/** Request numbers below those of operations. */
export const PING = 1;
export const TRIAL = 2;

type Sendable = Pick<Request<unknown>, "type" | "body">;

export interface Listener {
  onEstablished(): void;
  onMessage(message: Reader): void;
  onLost(reason: string): void;
}

export class Connection {
  established = false;
  closed = false;
  /** Of its answers. */
  life = 0n;
  /** The mark that it began with. */
  readonly resumedSeq: bigint;
  /** As it has told. */
  trimmedBefore = 0n;
  answersOwed = 0;
  silentSince = 0;
  pingedAt = Infinity;
  #socket: net.Socket | undefined;
  readonly #dialer: Dialer;
  readonly #clock: Clock;
  readonly #listener: Listener;
  readonly #output = new Writer();
  #flushIsDue = false;
  #unsentBytes = 0;
  #quickBytes = QUICK_BYTES;
  #input: Buffer[] = [];
  #missingBytes = 0;

  constructor(
    { address, ca }: Endpoint,
    rotation: Rotation,
    settings: Settings,
    clock: Clock,
    mark: Mark,
    listener: Listener,
  ) {
    this.#clock = clock;
    this.#listener = listener;
    this.#greet(Buffer.from(settings.token));
    this.resumedSeq = mark.seq;
    mark.resume(this.#output);
    this.#dialer = new Dialer(address, settings.silenceLimitMs / 4, rotation, {
      onProgress: () => this.noteActivity(clock.read()),
      onConnected: (socket) => this.#adopt(socket, ca),
      onFailed: (error) => this.#fail(error),
    });
  }

  get lookingUp(): boolean {
    return this.#dialer.lookingUp;
  }

  /** Whether part of a message has arrived. */
  get receiving(): boolean {
    return this.#input.length > 0;
  }

  send({ type, body }: Sendable, number: number, timeoutMs: number, waitMs = 0): void {
    if ((this.#quickBytes -= HEAD_BYTES + body.length) < 0) {
      // On a slow link a ping waits behind the requests, so the engine is asked to say that they arrive.
      this.#quickBytes = Infinity;
      this.send({ type: ASK_PROGRESS, body: new Uint8Array() }, PING, 0);
    }
    const output = this.#output;
    output.u32(HEAD_BYTES + body.length);
    output.u8(type);
    output.u64(number);
    output.u32(Math.max(Math.ceil(timeoutMs), 1));
    output.bytes(body);
    if (waitMs > 0) output.setU32(output.size - body.length + waitOffsetOf(type), Math.ceil(waitMs));
    this.answersOwed++;
    if (output.size >= FLUSH_BYTES) {
      this.#flush();
    } else if (!this.#flushIsDue) {
      this.#flushIsDue = true;
      // A server's requests each come in a callback of their own, and a tick would write once for each.
      setImmediate(this.#flushAtTurnEnd);
    }
  }

  close(): void {
    this.closed = true;
    this.#dialer.cancel();
    this.#socket?.destroy();
  }

  noteActivity(now: number): void {
    this.silentSince = now;
    this.pingedAt = Infinity;
  }

  /** An engine that is taking long requests in is alive, though a ping waits behind them. */
  measureBacklog(now: number): number {
    const unsent = this.#socket?.writableLength ?? 0;
    if (unsent < this.#unsentBytes) this.noteActivity(now);
    return (this.#unsentBytes = unsent);
  }

  #greet(token: Buffer): void {
    const magicAndVersion = Buffer.from("MLOG\x01\x00");
    this.#output.u32(1 + magicAndVersion.length + 4 + token.length);
    this.#output.u8(HELLO);
    this.#output.bytes(magicAndVersion);
    this.#output.u32(token.length);
    this.#output.bytes(token);
  }

  #adopt(socket: net.Socket, ca: Buffer | undefined): void {
    this.noteActivity(this.#clock.read());
    this.#socket = ca
      ? tls.connect({
          socket,
          ca,
          servername: SERVER_NAME,
          minVersion: "TLSv1.3",
          ecdhCurve: TLS_GROUPS,
          rejectUnauthorized: true,
        })
      : socket;
    // The session's timer keeps the process alive, and only while something is pending.
    this.#socket
      .unref()
      .on("secureConnect", () => this.#begin())
      .on("data", (data) => this.#receive(data))
      .on("error", (error) => this.#fail(error))
      .on("close", () => this.#lose("the peer closed it"));
    if (!ca) this.#begin();
  }

  #begin(): void {
    if (this.closed) return;
    this.established = true;
    this.noteActivity(this.#clock.read());
    this.#listener.onEstablished();
    this.#flush();
  }

  readonly #flushAtTurnEnd = (): void => {
    this.#flushIsDue = false;
    this.#flush();
  };

  #flush(): void {
    if (this.established && !this.closed && this.#output.size > 0) this.#socket?.write(this.#output.take());
  }

  #receive(data: Buffer): void {
    this.noteActivity(this.#clock.read());
    if (this.#input.length > 0) {
      this.#input.push(data);
      this.#missingBytes -= data.length;
      if (this.#missingBytes > 0) return;
      data = Buffer.concat(this.#input);
    }
    const reader = new Reader(data);
    try {
      while (!this.closed && (this.#missingBytes = reader.advance()) === 0) this.#listener.onMessage(reader);
    } catch (error) {
      if (!(error instanceof Malformed)) throw error;
      this.#lose("the peer doesn't speak Metalog's binary protocol");
    }
    const rest = reader.rest();
    this.#input = rest.length > 0 ? [rest] : [];
  }

  #fail(error: NodeJS.ErrnoException): void {
    this.#lose(error.message || String(error.code));
  }

  #lose(reason: string): void {
    if (!this.closed) this.#listener.onLost(reason);
  }
}
