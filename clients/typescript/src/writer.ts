const SLAB_BYTES = 16 << 10;

/** Builds byte strings one after another in shared slabs, so that most of them allocate nothing. */
export class Writer {
  #slab = Buffer.alloc(0);
  #view = new DataView(this.#slab.buffer);
  #start = 0;
  #at = 0;

  get size(): number {
    return this.#at - this.#start;
  }

  take(): Uint8Array {
    const bytes = new Uint8Array(this.#view.buffer, this.#start, this.size);
    this.#start = this.#at;
    return bytes;
  }

  discard(): void {
    this.#at = this.#start;
  }

  u8(value: number): void {
    this.#reserve(1);
    this.#slab[this.#at++] = value;
  }

  u32(value: number): void {
    this.#reserve(4);
    this.#at += 4;
    this.setU32(this.size - 4, value);
  }

  /** A number must be a safe integer. */
  u64(value: bigint | number): void {
    if (typeof value === "number") {
      this.u32(value >>> 0);
      this.u32(Math.floor(value / 2 ** 32));
      return;
    }
    this.#reserve(8);
    this.#view.setBigUint64(this.#at, value, true);
    this.#at += 8;
  }

  bytes(value: Uint8Array): void {
    this.#reserve(value.length);
    this.#slab.set(value, this.#at);
    this.#at += value.length;
  }

  /** Writes text that is all ASCII. Otherwise it writes nothing and returns false. */
  ascii(text: string): boolean {
    this.#reserve(text.length);
    const slab = this.#slab;
    let at = this.#at;
    for (let index = 0; index < text.length; index++) {
      const unit = text.charCodeAt(index);
      if (unit > 0x7f) return false;
      slab[at++] = unit;
    }
    this.#at = at;
    return true;
  }

  setU8(offset: number, value: number): void {
    this.#slab[this.#start + offset] = value;
  }

  setU32(offset: number, value: number): void {
    this.#view.setUint32(this.#start + offset, value, true);
  }

  #reserve(count: number): void {
    if (this.#at + count <= this.#slab.length) return;
    const slab = Buffer.allocUnsafeSlow(Math.max(SLAB_BYTES, 2 * this.size + count));
    this.#at = this.#slab.copy(slab, 0, this.#start, this.#at);
    this.#start = 0;
    this.#slab = slab;
    this.#view = new DataView(slab.buffer);
  }
}
