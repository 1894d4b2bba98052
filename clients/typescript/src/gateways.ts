/** One attempt at a request, and when and where the next one goes. */
import { errorOf, MeanderError, type ErrorCode, type ErrorReply } from "./errors.js";
import { parse, stringify } from "./json.js";

const FIRST_SILENCE_MS = 3000;
const FIRST_PAUSE_MS = 50;
const LONGEST_PAUSE_MS = 2000;

/** Node's causes for a request that has reached nobody. A browser gives none. */
const NEVER_SENT = ["ECONNREFUSED", "ENOTFOUND", "EAI_AGAIN", "UND_ERR_CONNECT_TIMEOUT"];

export type Params = Record<string, string | string[] | number | boolean | undefined>;

export interface Request {
  method: string;
  path: string;
  params?: Params;
  body?: object;
  headers?: Record<string, string>;
}

export function itemRequest(method: string, layer: string, id: string, params?: Params): Request {
  // A path cannot hold the names "." and "..".
  return { method, path: "layers/-/items/-", params: { layer, id, ...params } };
}

/** All calls go to one gateway, chosen at random, until it fails. */
export class Gateways {
  readonly urls: string[];
  readonly headers: Record<string, string>;
  current: number;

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
    // Compressing an answer costs a gateway more than the search does.
    this.headers = { "Accept-Encoding": "identity", ...(token && { Authorization: `Bearer ${token.trim()}` }) };
  }
}

export interface Terms {
  signal?: AbortSignal;
  /** Whether the request may change something. */
  changes?: boolean;
  /** How long a sound gateway may be silent. */
  waitMs?: number;
  /** Whether it cannot be repeated, so that no gateway is given up before the timeout. */
  once?: boolean;
}

/** The attempts of one call, which end once it has made no progress for the client's timeout. */
export class Attempts {
  #deadline = 0;
  #silenceMs = 0;
  #failures = 0;
  #used = 0;

  constructor(
    private readonly gateways: Gateways,
    private readonly terms: Terms,
  ) {
    this.progressed();
  }

  progressed(): void {
    this.#deadline = performance.now() + this.gateways.timeoutMs + (this.terms.waitMs ?? 0);
    this.#silenceMs = this.terms.once ? this.gateways.timeoutMs : FIRST_SILENCE_MS;
    this.#failures = 0;
  }

  async send<T>(request: Request): Promise<T> {
    let text = "";
    for await (const part of this.stream(request)) text += part;
    return parse(text) as T;
  }

  /** The reply in parts. Any failure to get it is thrown as a MeanderError. */
  async *stream({ method, path, params = {}, body, headers }: Request): AsyncGenerator<string> {
    const { fetch, urls } = this.gateways;
    this.#used = this.gateways.current;
    // URLSearchParams would turn half a surrogate pair into U+FFFD, and so two ids into one.
    const query = Object.entries(params).flatMap(([name, values]) =>
      values === undefined ? [] : [values].flat().map((value) => `${name}=${encodeURIComponent(value)}`),
    );
    const init = {
      method,
      body: body && stringify(body),
      headers: new Headers({ ...this.gateways.headers, ...headers }),
    };
    const url = `${urls[this.#used]}${path}?${query.join("&")}`;
    const end = new AbortController();
    const abort = (): void => end.abort();
    this.terms.signal?.throwIfAborted();
    this.terms.signal?.addEventListener("abort", abort);
    let done = false;
    try {
      const response = await this.#await(fetch(url, { ...init, signal: end.signal }), end);
      if (!response.ok) throw this.#refusal(response, await this.#await(response.text(), end));
      const reader = (response.body as ReadableStream<Uint8Array>).getReader();
      const decoder = new TextDecoder();
      while (!done) {
        const part = await this.#await(reader.read(), end);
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
    if (performance.now() + pauseMs >= this.#deadline) return false;
    await sleep(pauseMs, this.terms.signal);
    return true;
  }

  async #await<T>(pending: Promise<T>, end: AbortController): Promise<T> {
    const leftMs = Math.max(this.#deadline - performance.now(), FIRST_PAUSE_MS);
    const giveUp = (): void => {
      this.#silenceMs *= 2;
      end.abort(new Error("no reply in time"));
    };
    const timer = setTimeout(giveUp, Math.min((this.terms.waitMs ?? 0) + this.#silenceMs, leftMs));
    try {
      return await pending;
    } catch (cause) {
      this.terms.signal?.throwIfAborted();
      const { message, code = "" } = ((cause as Error).cause ?? cause) as Error & { code?: string };
      throw this.#lost(message || code, !NEVER_SENT.includes(code), cause);
    } finally {
      clearTimeout(timer);
    }
  }

  #refusal({ status, headers }: Response, text: string): MeanderError {
    let error: MeanderError;
    try {
      error = errorOf(parse(text) as ErrorReply);
    } catch {
      // It is not a gateway's reply, but that of a proxy.
      const codes: Record<number, ErrorCode> = { 401: "unauthorized", 403: "unauthorized", 429: "overloaded" };
      const message = `the answer was ${status}`;
      error = status >= 500 ? this.#lost(message, true) : new MeanderError(codes[status] ?? "invalid", message);
    }
    error.retryAfterS = Number(headers.get("Retry-After")) || 0;
    return error;
  }

  #lost(message: string, sent: boolean, cause?: unknown): MeanderError {
    const code = sent && this.terms.changes ? "outcome_unknown" : "unavailable";
    return new MeanderError(code, `${this.gateways.urls[this.#used]}: ${message}`, { cause });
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
