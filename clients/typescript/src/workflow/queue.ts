// First in, first out. An array's `shift` takes linear time once it is long.

export class Queue<T> {
  #items: T[] = [];
  #head = 0;

  first(): T | undefined {
    return this.#items[this.#head];
  }

  push(item: T): void {
    this.#items.push(item);
  }

  shift(): void {
    if (2 * ++this.#head < this.#items.length) return;
    this.#items = this.toArray();
    this.#head = 0;
  }

  toArray(): T[] {
    return this.#items.slice(this.#head);
  }
}
