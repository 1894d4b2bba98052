/** Bounds a client's connections. */

/** Opening one with TLS takes Node.js some tens of milliseconds, so thousands at once would all time out. */
const MOST_CALLS = 64;

interface Waiter {
  wake: () => void;
  next?: Waiter;
}

/** Lets so many calls be under way, and queues the others. */
export class Places {
  #free = MOST_CALLS;
  #first?: Waiter;
  #last?: Waiter;

  /** Whoever gets one must `leave`. The signal ends the wait with its reason. */
  async enter(signal: AbortSignal | undefined): Promise<void> {
    signal?.throwIfAborted();
    if (this.#free > 0) {
      this.#free--;
      return;
    }
    const entered = await new Promise<boolean>((resolve) => {
      const abort = (): void => {
        waiter.wake = () => queueMicrotask(() => this.leave());
        resolve(false);
      };
      const waiter: Waiter = {
        wake: () => {
          signal?.removeEventListener("abort", abort);
          resolve(true);
        },
      };
      signal?.addEventListener("abort", abort, { once: true });
      if (this.#first && this.#last) this.#last.next = waiter;
      this.#first ??= waiter;
      this.#last = waiter;
    });
    if (!entered) signal?.throwIfAborted();
  }

  leave(): void {
    const waiter = this.#first;
    this.#first = waiter?.next;
    if (waiter) waiter.wake();
    else this.#free++;
  }
}
