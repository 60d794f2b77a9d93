/** A binary heap. */
export class Heap<T> {
  readonly #items: T[] = [];

  constructor(private readonly before: (one: T, other: T) => boolean) {}

  first(): T | undefined {
    return this.#items[0];
  }

  push(item: T): void {
    let at = this.#items.push(item) - 1;
    while (at > 0 && this.#raise(at)) at = (at - 1) >> 1;
  }

  pop(): void {
    const items = this.#items;
    const last = items.pop() as T;
    if (items.length > 0) items[0] = last;
    for (let child = 1; child < items.length; child = 2 * child + 1) {
      if (child + 1 < items.length && this.before(items[child + 1] as T, items[child] as T)) child++;
      if (!this.#raise(child)) return;
    }
  }

  /** Swaps an item with its parent, if it comes before that. */
  #raise(at: number): boolean {
    const above = (at - 1) >> 1;
    const [item, parent] = [this.#items[at] as T, this.#items[above] as T];
    if (!this.before(item, parent)) return false;
    this.#items[above] = item;
    this.#items[at] = parent;
    return true;
  }
}
