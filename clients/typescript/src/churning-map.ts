/**
 * A Map whose entries come and go quickly. V8 links each of a Map's old tables to the next. Once one has been promoted,
 * every later entry would therefore outlive the young generation. A copy now and then ends that chain.
 */
export class ChurningMap<K, V> {
  #entries = new Map<K, V>();
  #setsLeft = 0;

  get size(): number {
    return this.#entries.size;
  }

  get(key: K): V | undefined {
    return this.#entries.get(key);
  }

  set(key: K, value: V): void {
    if (this.#setsLeft-- === 0) {
      const copy = new Map<K, V>();
      this.#entries.forEach((each, name) => copy.set(name, each));
      this.#entries.clear();
      this.#entries = copy;
      this.#setsLeft = 256 + 4 * copy.size;
    }
    this.#entries.set(key, value);
  }

  delete(key: K): boolean {
    return this.#entries.delete(key);
  }

  /** As they are now. */
  entries(): [K, V][] {
    return [...this.#entries];
  }
}
