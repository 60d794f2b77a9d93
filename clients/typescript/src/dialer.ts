// Gets from an endpoint's address to a connected socket.
import dns from "node:dns";
import net from "node:net";

import type { Endpoint } from "./settings.js";

export interface DialListener {
  /** A further address is being dialled. */
  onProgress(): void;
  onConnected(socket: net.Socket): void;
  onFailed(error: Error): void;
}

/**
 * What a name's dials remember. A paused engine's kernel still accepts connections, and would win every race.
 * So each dial begins after the address that won the last.
 */
export interface Rotation {
  lastAddress?: string | undefined;
  hasOthers: boolean;
}

/**
 * A name's first address may be silent. So each is dialled `staggerMs` after the one before, or as soon as that
 * has failed, and the first to get through wins, as in RFC 8305. Node's `autoSelectFamily` ends each dial when
 * it begins the next, so it never reaches an engine that is further away than that.
 */
export class Dialer {
  lookingUp = false;
  #addresses: net.NetConnectOpts[] = [];
  readonly #dials = new Set<net.Socket>();
  #timer: NodeJS.Timeout | undefined;

  constructor(
    address: Endpoint["address"],
    private readonly staggerMs: number,
    private readonly rotation: Rotation,
    private readonly listener: DialListener,
  ) {
    if ("host" in address && !net.isIP(address.host)) {
      this.#lookUp(address.host, address.port);
    } else {
      this.#dial(address);
    }
  }

  /** Closes its sockets, and calls nothing more. */
  cancel(): void {
    this.lookingUp = false;
    clearTimeout(this.#timer);
    for (const socket of this.#dials) socket.destroy();
    this.#dials.clear();
  }

  #lookUp(host: string, port: number): void {
    this.lookingUp = true;
    dns.lookup(host, { all: true }, (error, found) => {
      if (!this.lookingUp) return;
      this.lookingUp = false;
      if (error) return this.listener.onFailed(error);
      const hosts = found.map(({ address }) => address);
      hosts.push(...hosts.splice(0, hosts.indexOf(this.rotation.lastAddress ?? "") + 1));
      this.rotation.hasOthers = hosts.length > 1;
      this.#addresses = hosts.map((address) => ({ host: address, port }));
      this.#dialNext();
    });
  }

  #dialNext(): void {
    clearTimeout(this.#timer);
    const address = this.#addresses.shift();
    if (!address) return;
    this.listener.onProgress();
    this.#dial(address);
    this.#timer = setTimeout(() => this.#dialNext(), this.staggerMs).unref();
  }

  #dial(address: net.NetConnectOpts): void {
    const socket = net.connect(address).unref().setNoDelay();
    this.#dials.add(socket);
    socket.on("connect", () => {
      if (!this.#dials.delete(socket)) return;
      this.cancel();
      if ("host" in address) this.rotation.lastAddress = address.host;
      this.listener.onConnected(socket);
    });
    socket.on("error", (error) => {
      if (!this.#dials.delete(socket)) return;
      this.#dialNext();
      if (this.#dials.size === 0) this.listener.onFailed(error);
    });
  }
}
