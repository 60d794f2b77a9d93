// The furthest that a client has seen of the log. An engine tells by it whether the log was restored.
import { RESUME, type Reader } from "./wire.js";
import type { Writer } from "./writer.js";

/** Type, request number, wishes, life and sequence number. */
const RESUME_BYTES = 29;
const TELL_TRIM_POINTS = 1;
const TELL_CROWDED = 2;
const TELL_MISSING = 4;
const TELL_RESTORE = 8;
const TELL_FACTS = 16;

export class Mark {
  /** The tail of the last backup that the log was restored from. */
  restoredAt = 0n;
  clusterName = 0n;
  #life = 0n;
  #seq = 0n;

  /** Writes the message that follows a connection's hello. */
  resume(output: Writer): void {
    const message = Buffer.alloc(RESUME_BYTES);
    message.writeUInt8(RESUME);
    message.writeUInt32LE(TELL_TRIM_POINTS | TELL_CROWDED | TELL_MISSING | TELL_RESTORE | TELL_FACTS, 9);
    message.writeBigUInt64LE(this.#life, 13);
    message.writeBigUInt64LE(this.#seq, 21);
    output.u32(RESUME_BYTES);
    output.bytes(message);
  }

  get seq(): bigint {
    return this.#seq;
  }

  note(life: bigint, seq: bigint): void {
    if (seq <= this.#seq) return;
    this.#life = life;
    this.#seq = seq;
  }

  /**
   * A connection has gone on from its life, or from none. Returns the new one, or nothing if that isn't the
   * mark's, and the mark has risen since the connection showed it.
   */
  onLife(
    { life: oldLife, resumedSeq }: { life: bigint; resumedSeq: bigint },
    message: Reader,
  ): bigint | undefined {
    message.skip(8);
    const life = message.u64();
    if (life !== this.#life && this.#seq !== resumedSeq) return undefined;
    const tail = message.u64();
    if (this.#life === oldLife || tail >= this.#seq) this.#life = life;
    if (tail > this.#seq) this.#seq = tail;
    return life;
  }
}
