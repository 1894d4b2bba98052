/** One attempt at a request, and when and where the next one goes. */
import { Beginnings } from "./beginnings.js";
import { errorOf, isErrorReply, MeanderError } from "./errors.js";
import { parse } from "./json.js";
import { Places } from "./places.js";
import type { Request } from "./requests.js";

const FIRST_SILENCE_MS = 3000;
const FIRST_PAUSE_MS = 50;
const LONGEST_PAUSE_MS = 2000;

/** `fetch` does not tell how far an upload is. So each so many characters of a body allow one more silence. */
const CHARACTERS_PER_SILENCE = 768 << 10;

/** Node's causes for a request that has reached nobody. A browser gives none. */
const NEVER_SENT = /^(ECONNREFUSED|ENOTFOUND|EAI_AGAIN|UND_ERR_CONNECT_TIMEOUT)$|CERT|^UNABLE_TO_VERIFY/;

/** The monotonic clock stops while the machine sleeps, and the servers go on forgetting keys. So both clocks count. */
class Moment {
  readonly #monotonic = performance.now();
  readonly #wall = Date.now();

  get ageMs(): number {
    return Math.max(performance.now() - this.#monotonic, Date.now() - this.#wall);
  }
}

/** All calls go to one gateway, chosen at random, until it fails. */
export class Gateways {
  readonly urls: string[];
  readonly headers: Record<string, string>;
  current: number;
  /** When a call that has a place last heard from a gateway, other than that it should try again. */
  answered = new Moment();
  readonly beginnings: Beginnings;
  readonly #places = new Places();

  constructor(
    urls: string[],
    token: string | undefined,
    readonly timeoutMs: number,
    readonly fetch: typeof globalThis.fetch,
  ) {
    if (urls.length === 0 || !urls.every((url) => /^https?:\/\//.test(url))) {
      throw new TypeError(`give one or more URLs such as http://localhost:7400, not ${JSON.stringify(urls)}`);
    }
    this.urls = urls.map((url) => url.replace(/\/*$/, "/v1/"));
    this.current = Math.floor(Math.random() * urls.length);
    this.beginnings = new Beginnings(Math.max(FIRST_SILENCE_MS, timeoutMs / 10));
    // Compressing an answer costs a gateway more than the search does.
    this.headers = { "Accept-Encoding": "identity", ...(token && { Authorization: `Bearer ${token.trim()}` }) };
  }

  /** Runs a call once it has a place. While it queues, the answers to others are its progress. */
  async call<T>(terms: Terms, run: (attempts: Attempts) => Promise<T>): Promise<T> {
    await this.beginnings.wait(terms.signal);
    const asked = new Moment();
    const place = await this.#places.enter(terms.signal);
    const answered = this.answered;
    try {
      return await run(new Attempts(this, terms, asked.ageMs < answered.ageMs ? asked : answered));
    } finally {
      this.#places.leave(place, this.answered !== answered);
    }
  }
}

export interface Terms {
  signal?: AbortSignal;
  /** Whether the request may change something. */
  changes?: boolean;
  /** How long a sound gateway may be silent. A call that has one takes no place. */
  waitMs?: number;
  /** Whether it cannot be repeated, so that no gateway is given up before the timeout. */
  once?: boolean;
}

/** The attempts of one call. None is sent once the call has made no progress for the client's timeout. */
export class Attempts {
  #silences = 0;
  #failures = 0;
  #used: number;

  constructor(
    private readonly gateways: Gateways,
    private readonly terms: Terms,
    private since = new Moment(),
  ) {
    this.#used = gateways.current;
  }

  progressed(): void {
    this.since = new Moment();
    this.#silences = 0;
    this.#failures = 0;
  }

  get #leftMs(): number {
    return this.gateways.timeoutMs + (this.terms.waitMs ?? 0) - this.since.ageMs;
  }

  async send<T>(request: Request): Promise<T> {
    let text = "";
    for await (const part of this.stream(request)) text += part;
    const reply = parseObject(text);
    if (!(request.answer in reply)) throw this.#foreign(200);
    return reply as T;
  }

  /** The reply in parts, for as long as they keep coming. Any failure to get it is thrown as a MeanderError. */
  async *stream({ method, path, query, body, headers }: Request): AsyncGenerator<string> {
    const { fetch, urls } = this.gateways;
    this.terms.signal?.throwIfAborted();
    // This process may have been paused until the write's key was forgotten.
    if (this.#leftMs <= 0) throw new MeanderError("unavailable", "the time ran out before the request could be sent");
    this.#used = this.gateways.current;
    const url = `${urls[this.#used]}${path}?${Object.values(query).filter(Boolean).join("&")}`;
    const end = new AbortController();
    const init: RequestInit = {
      method,
      body,
      headers: new Headers({ ...this.gateways.headers, ...headers }),
      // Following one would make a GET of a write.
      redirect: "manual",
      signal: end.signal,
    };
    const patienceMs = this.#patienceMs();
    const uploadMs = (patienceMs * (body?.length ?? 0)) / CHARACTERS_PER_SILENCE;
    const abort = (): void => end.abort();
    this.terms.signal?.addEventListener("abort", abort);
    let done = false;
    try {
      const response = await this.#await(fetch(url, init), patienceMs + uploadMs, end);
      if (!response.ok || !response.body) {
        throw this.#refusal(method, response, await this.#await(response.text(), patienceMs, end));
      }
      const reader = (response.body as ReadableStream<Uint8Array>).getReader();
      const decoder = new TextDecoder();
      while (!done) {
        const part = await this.#await(reader.read(), patienceMs, end);
        this.#answered();
        yield decoder.decode(part.value, { stream: true });
        done = part.done;
      }
    } finally {
      this.terms.signal?.removeEventListener("abort", abort);
      if (!done) abort();
    }
  }

  /** Waits until the next attempt is due. False if there is to be none. */
  async retry(error: MeanderError): Promise<boolean> {
    if (!error.isTransient) return false;
    const count = this.gateways.urls.length;
    if (this.gateways.current === this.#used) this.gateways.current = (this.#used + 1) % count;
    // Each gateway gets one attempt before the pauses grow.
    const longestMs = Math.min(FIRST_PAUSE_MS * 2 ** Math.floor(++this.#failures / count), LONGEST_PAUSE_MS);
    const pauseMs = longestMs * Math.random() + error.retryAfterS * (1000 + 500 * Math.random());
    if (pauseMs + FIRST_PAUSE_MS >= this.#leftMs) return false;
    await sleep(pauseMs, this.terms.signal);
    return true;
  }

  /** It doubles once each gateway has been silent. The last attempt gets all the time that is left. */
  #patienceMs(): number {
    const rounds = Math.floor(this.#silences / this.gateways.urls.length);
    const firstMs = this.terms.once ? this.gateways.timeoutMs : FIRST_SILENCE_MS;
    const silenceMs = (this.terms.waitMs ?? 0) + firstMs * 2 ** rounds;
    const leftMs = Math.max(this.#leftMs, FIRST_PAUSE_MS);
    return leftMs < (rounds ? 3 : 1) * silenceMs ? leftMs : silenceMs;
  }

  async #await<T>(pending: Promise<T>, ms: number, end: AbortController): Promise<T> {
    const giveUp = (): void => {
      this.#silences++;
      end.abort(new Error("no reply in time"));
    };
    const timer = setTimeout(giveUp, ms);
    try {
      return await pending;
    } catch (cause) {
      this.terms.signal?.throwIfAborted();
      const { message, code = "" } = ((cause as Error).cause ?? cause) as Error & { code?: string };
      throw this.#lost(message || code, !NEVER_SENT.test(code), cause);
    } finally {
      clearTimeout(timer);
    }
  }

  #answered(): void {
    if (!this.terms.waitMs) this.gateways.answered = new Moment();
  }

  #refusal(method: string, { status, headers }: Response, text: string): MeanderError {
    const reply = parseObject(text);
    let error = isErrorReply(reply, status) && headers.has("X-Request-Id") ? errorOf(reply) : this.#foreign(status);
    // Only a proxy names itself, and it may have sent a PUT or DELETE to another gateway first.
    if (error.isTransient && (headers.has("Server") || headers.has("Via")) && ["PUT", "DELETE"].includes(method)) {
      error = this.#lost(`${error.message}, though a proxy may have sent it elsewhere before`, true);
    }
    error.retryAfterS = Number(headers.get("Retry-After")) || 0;
    if (!error.isTransient) this.#answered();
    return error;
  }

  /** A proxy's reply does not say what has become of the request. */
  #foreign(status: number): MeanderError {
    return this.#lost(`the answer was ${status}, and not as a gateway gives it`, true);
  }

  #lost(message: string, sent: boolean, cause?: unknown): MeanderError {
    const code = sent && this.terms.changes ? "outcome_unknown" : "unavailable";
    return new MeanderError(code, `${this.gateways.urls[this.#used]}: ${message}`, { cause });
  }
}

/** Empty unless the text is a JSON object. */
function parseObject(text: string): object {
  try {
    const parsed = parse(text);
    return typeof parsed === "object" && parsed !== null ? parsed : {};
  } catch {
    return {};
  }
}

/** Ends early if the signal is aborted. */
function sleep(ms: number, signal: AbortSignal | undefined): Promise<void> {
  return new Promise((resolve) => {
    const wake = (): void => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, ms);
    signal?.addEventListener("abort", wake);
  });
}
