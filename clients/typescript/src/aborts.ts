// Which calls each AbortSignal ends. Node walks all of a signal's listeners to add one, so calls share one.
export class Aborts<Call> {
  readonly #watched = new Map<AbortSignal, { calls: Set<Call>; listener: () => void }>();

  constructor(private readonly abort: (call: Call) => void) {}

  add(signal: AbortSignal, call: Call): void {
    let watch = this.#watched.get(signal);
    if (!watch) {
      const calls = new Set<Call>();
      watch = { calls, listener: () => calls.forEach((aborted) => this.abort(aborted)) };
      this.#watched.set(signal, watch);
      signal.addEventListener("abort", watch.listener);
    }
    watch.calls.add(call);
  }

  delete(signal: AbortSignal, call: Call): void {
    const watch = this.#watched.get(signal);
    if (!watch?.calls.delete(call) || watch.calls.size > 0) return;
    this.#watched.delete(signal);
    signal.removeEventListener("abort", watch.listener);
  }
}
