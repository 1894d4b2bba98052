/** Orders a client's calls after the feeds that it has been asked for. */
import { MeanderError } from "./errors.js";

/** The wait is counted in these, so that the time for which the process itself was busy hardly counts. */
const TICK_MS = 100;

/**
 * A feed without a cursor begins when it is asked for, and later calls wait for that. So it misses no change that comes
 * after one of those. But a feed needs more ranges than most calls do. One that holds a call up for too long fails.
 */
export class Beginnings {
  /** Each says that a call waits, and gives the end of that wait. */
  readonly #pending = new Set<() => Promise<void>>();

  constructor(private readonly patienceMs: number) {}

  /** The signal ends the wait early. */
  async wait(signal: AbortSignal | undefined): Promise<void> {
    if (this.#pending.size === 0 || signal?.aborted) return;
    const over = Promise.all(Array.from(this.#pending, (holdUp) => holdUp()));
    await new Promise<void>((resolve) => {
      const wake = (): void => {
        signal?.removeEventListener("abort", wake);
        resolve();
      };
      signal?.addEventListener("abort", wake);
      void over.then(wake);
    });
  }

  begin<T>(signal: AbortSignal | undefined, open: (signal: AbortSignal) => AsyncGenerator<T>): AsyncGenerator<T> {
    const end = new AbortController();
    const abort = (): void => end.abort(signal?.reason);
    if (signal?.aborted) abort();
    signal?.addEventListener("abort", abort);
    const feed = open(end.signal);
    const first = this.#firstOf(feed);
    first.catch(() => end.abort());
    async function* rest(): AsyncGenerator<T | undefined> {
      try {
        yield undefined;
        yield await first;
        yield* feed;
      } finally {
        signal?.removeEventListener("abort", abort);
        end.abort();
        await feed.return(undefined);
      }
    }
    // A generator that has yet to start would not pass a `return` on.
    const begun = rest();
    void begun.next();
    return begun as AsyncGenerator<T>;
  }

  #firstOf<T>(feed: AsyncGenerator<T>): Promise<T> {
    let fail: (error: MeanderError) => void;
    const first = new Promise<T>((resolve, reject) => {
      fail = reject;
      feed.next().then(({ value }) => resolve(value as T), reject);
    });
    let leftMs = this.patienceMs;
    const tick = (): void => {
      leftMs -= TICK_MS;
      if (leftMs <= 0) fail(new MeanderError("unavailable", "it could not begin before the client's later calls"));
    };
    let ticking: ReturnType<typeof setInterval> | undefined;
    const holdUp = (): Promise<void> => {
      ticking ??= setInterval(tick, TICK_MS);
      return over;
    };
    const over = Promise.allSettled([first]).then(() => {
      clearInterval(ticking);
      this.#pending.delete(holdUp);
    });
    this.#pending.add(holdUp);
    return first;
  }
}
