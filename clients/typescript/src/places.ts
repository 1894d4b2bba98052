/** Bounds a client's connections. */

/** Opening one with TLS takes Node.js some tens of milliseconds, so thousands at once would all time out. */
const MOST_CALLS = 64;
const SLOW_MS = 1000;

export interface Place {
  readonly takenMs: number;
}

/**
 * Lets so many calls be under way, and queues the others.
 *
 * Calls that wait for a range which is out would in time hold every place. So once a call has been answered promptly,
 * which shows that load is not the cause, the slow ones go on without theirs. One does so each second in any case, or
 * no call could come to show that.
 */
export class Places {
  /** Oldest first. */
  readonly #taken = new Set<Place>();
  readonly #waiters = new Set<(place: Place) => void>();
  #queue = this.#waiters.values();
  #probing?: ReturnType<typeof setInterval>;

  /** Whoever gets one must `leave`. The signal ends the wait with its reason. */
  async enter(signal: AbortSignal | undefined): Promise<Place> {
    signal?.throwIfAborted();
    if (this.#taken.size < MOST_CALLS) return this.#take();
    const place = await new Promise<Place | undefined>((resolve) => {
      const wake = (given?: Place): void => {
        signal?.removeEventListener("abort", abort);
        this.#waiters.delete(wake);
        if (this.#waiters.size === 0) clearInterval(this.#probing);
        resolve(given);
      };
      const abort = (): void => wake();
      signal?.addEventListener("abort", abort);
      if (this.#waiters.size === 0) {
        // A new iterator for each waiter would pass all the deleted ones again.
        this.#queue = this.#waiters.values();
        this.#probing = setInterval(() => this.#free(1), SLOW_MS);
      }
      this.#waiters.add(wake);
    });
    if (!place) throw signal?.reason;
    return place;
  }

  leave(place: Place, answered: boolean): void {
    this.#taken.delete(place);
    this.#free(answered && !isSlow(place) ? MOST_CALLS : 0);
  }

  #take(): Place {
    const place = { takenMs: performance.now() };
    this.#taken.add(place);
    return place;
  }

  /** Takes the places of up to so many slow calls, and gives the free ones away. */
  #free(most: number): void {
    for (const place of this.#taken) {
      if (most-- === 0 || !isSlow(place)) break;
      this.#taken.delete(place);
    }
    while (this.#taken.size < MOST_CALLS && this.#waiters.size > 0) this.#queue.next().value?.(this.#take());
  }
}

function isSlow(place: Place): boolean {
  return performance.now() - place.takenMs >= SLOW_MS;
}
