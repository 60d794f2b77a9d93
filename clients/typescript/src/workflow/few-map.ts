/** A Map that mostly has one entry or none. A real one would then make a new table after every few deletions. */
export class FewMap<K, V extends object> {
  #key: K | undefined;
  #value: V | undefined;
  /** All the entries, from when there were two until there are none. */
  #many: Map<K, V> | undefined;

  get size(): number {
    return this.#many?.size ?? (this.#value ? 1 : 0);
  }

  has(key: K): boolean {
    return this.#many?.has(key) ?? (!!this.#value && this.#key === key);
  }

  set(key: K, value: V): void {
    if (this.#value && this.#key !== key) {
      this.#many = new Map([[this.#key as K, this.#value]]);
      this.#key = this.#value = undefined;
    }
    if (this.#many) return void this.#many.set(key, value);
    this.#key = key;
    this.#value = value;
  }

  delete(key: K): boolean {
    const wasThere = this.#many?.delete(key) ?? this.has(key);
    if (wasThere && !this.#many?.size) this.clear();
    return wasThere;
  }

  clear(): void {
    this.#key = this.#value = this.#many = undefined;
  }

  /** The entry's value, if there is just one. */
  only(): V | undefined {
    return this.#many?.size === 1 ? [...this.#many.values()][0] : this.#value;
  }

  values(): Iterable<V> {
    return this.#many?.values() ?? (this.#value ? [this.#value] : []);
  }
}
