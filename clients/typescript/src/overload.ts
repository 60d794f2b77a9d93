// What keeps a session from adding to an overload. docs/protocol/traffic.md has the rules.

const USUAL_SIZE = 32_768;
const LEAST_SIZE = 8;
const CAUTIOUS_ROUNDS = 4;
const LONG_QUEUE_MS = 200;
/** An engine tells of a queue that lasts at least once in this time. */
const SHORTEST_ROUND_MS = 20;
const LONGEST_ROUND_MS = 200;
/** A program that replaces each call that ends leaves no room for old ones, unless they have a share. */
const TURNS_FOR_EACH_OLDEST = 8;
/** Savings are kept as time, which also earns them. */
const REPEAT_PRICE_MS = 20;
const MOST_SAVED_MS = 500 * REPEAT_PRICE_MS;

/** How many operations may be under way. It shrinks while an engine says that they queue. */
export class Window {
  crowdedUntil = -Infinity;
  #size = USUAL_SIZE;
  #taken = 0;
  #peak = 0;
  #earlierPeak = 0;
  /** Negative in a round in which it has shrunk. */
  #quietRounds = CAUTIOUS_ROUNDS;
  #roundBegan = -Infinity;

  get hasRoom(): boolean {
    return this.#taken < this.#size;
  }

  /** Operations that wait for a shard that is down bring no answers, so a full window grows by this time. */
  get growsBy(): number {
    return Math.max(this.#roundBegan, this.crowdedUntil) + LONGEST_ROUND_MS;
  }

  enter(): void {
    this.#peak = Math.max(this.#peak, ++this.#taken);
  }

  leave(): void {
    this.#taken--;
  }

  onCrowded(queuedMs: number, now: number): void {
    this.crowdedUntil = now + queuedMs;
    if (this.#quietRounds < 0) return;
    const used = Math.min(this.#size, Math.max(this.#peak, this.#earlierPeak));
    this.#size = Math.max(used * (queuedMs > LONG_QUEUE_MS ? 1 / 2 : 7 / 8), LEAST_SIZE);
    this.#quietRounds = -1;
    this.#roundBegan = now;
  }

  /** A round ends when an operation that was sent in it is answered. */
  onAnswer(sentAt: number, now: number): void {
    if (sentAt >= this.#roundBegan && now >= this.#roundBegan + SHORTEST_ROUND_MS) this.#endRound(now);
  }

  onTime(now: number): void {
    if (now >= this.growsBy) this.#endRound(now);
  }

  #endRound(now: number): void {
    this.#earlierPeak = this.#peak;
    this.#peak = this.#taken;
    this.#roundBegan = now;
    if (++this.#quietRounds === 0) return;
    const grown = this.#size * (this.#quietRounds > CAUTIOUS_ROUNDS ? 2 : 9 / 8);
    this.#size = Math.min(grown, Math.max(USUAL_SIZE, 2 * this.#earlierPeak));
  }
}

/** Operations in order of arrival. An array's `shift` takes linear time once it is long. */
export class Line<T extends { sentAt: number; deadline: number }> {
  #items: (T | undefined)[] = [];
  #head = 0;
  #turns = 0;

  get isEmpty(): boolean {
    return this.#head === this.#items.length;
  }

  push(item: T): void {
    this.#items.push(item);
  }

  takeOldest(): T | undefined {
    const item = this.#items[this.#head];
    this.#items[this.#head++] = undefined;
    if (2 * this.#head >= this.#items.length) this.withdraw(() => false);
    return item;
  }

  /**
   * They go in order while that serves them all in time. Once the oldest has used half of its time, some must
   * fail, and in order all would be late. So the newest go first then.
   */
  takeNext(now: number): T | undefined {
    const oldest = this.#items[this.#head];
    const isLate = oldest && 2 * now >= oldest.sentAt + oldest.deadline;
    return isLate && ++this.#turns % TURNS_FOR_EACH_OLDEST ? this.#items.pop() : this.takeOldest();
  }

  withdraw(due: (item: T) => boolean): T[] {
    const withdrawn: T[] = [];
    const kept: T[] = [];
    for (const item of this.#items) if (item) (due(item) ? withdrawn : kept).push(item);
    this.#items = kept;
    this.#head = 0;
    return withdrawn;
  }
}

/** How often operations that were refused as `overloaded` may be repeated. Answers earn the repeats. */
export class RetryBudget {
  #savedMs = MOST_SAVED_MS;
  #savedUntil = -Infinity;

  get nextTime(): number {
    return this.#savedUntil + REPEAT_PRICE_MS - this.#savedMs;
  }

  onAnswer(wasRepeated: boolean): void {
    this.#savedMs += REPEAT_PRICE_MS * (wasRepeated ? 1.5 : 0.1);
  }

  take(now: number): boolean {
    if (now < this.nextTime) return false;
    this.#savedMs = Math.min(this.#savedMs + now - this.#savedUntil, MOST_SAVED_MS) - REPEAT_PRICE_MS;
    this.#savedUntil = now;
    return true;
  }
}
