/** The calls. */
import { createParser, type EventSourceMessage } from "eventsource-parser";
import type { Feature, FeatureCollection, LineString } from "geojson";
import { requestIn, type Area, type Match } from "./areas.js";
import { Slot, writeAll } from "./batches.js";
import { asMeanderError, BatchError, errorOf, MeanderError, type ErrorReply } from "./errors.js";
import { Attempts, Gateways, type Terms } from "./gateways.js";
import { parse } from "./json.js";
import { layerRequest, request, text, withParams, type Request } from "./requests.js";
import { changeOf, eventOf, itemOf } from "./results.js";
import type { ChangePage, ChangeRow, Item, Row, Saved, WatchEvent } from "./results.js";
import { bodyOf, Doubt, requestOf, type Conditions, type Patch, type Put, type Write } from "./writes.js";

const KEYS_KEPT_MS = 600_000;
const FEED_WAIT_S = 10;
const HEARTBEAT_MS = 6000;
const PAGE_SIZE = 1000;

export interface ClientOptions {
  token?: string;
  /** Default: 30,000. */
  timeoutMs?: number;
  /** Default: true. Without them, a write that may have happened is not repeated. */
  requestKeys?: boolean;
  /** In place of the global one, as for a proxy or a certificate of your own. */
  fetch?: typeof fetch;
}

export interface CallOptions {
  /** Ends the call with the signal's reason. */
  signal?: AbortSignal;
}

type Reading = CallOptions & { values?: boolean };

interface Ranking {
  limit?: number;
  /** A numeric field to sort by, such as "price", or "-rating" for the greatest first. */
  order?: string;
}

/** A call is repeated through other gateways until it has an outcome, or times out. */
export class Client {
  readonly #gateways: Gateways;
  readonly #requestKeys: boolean;

  constructor(urls: string | string[] = "http://localhost:7400", options: ClientOptions = {}) {
    const { token, timeoutMs = 30_000, requestKeys = true, fetch = globalThis.fetch } = options;
    if (!(timeoutMs > 0 && timeoutMs <= KEYS_KEPT_MS)) {
      throw new RangeError(`timeoutMs must be above 0 and at most ${KEYS_KEPT_MS}, for which request keys are kept`);
    }
    this.#gateways = new Gateways([urls].flat(), token, timeoutMs, fetch);
    this.#requestKeys = requestKeys;
  }

  /** Inserts the item, or replaces all of it. */
  put(layer: string, id: string, put: Put): Promise<Saved & { version: string }> {
    return this.#write({ ...put, op: "put", layer, id });
  }

  /** Changes only what is given. */
  patch(layer: string, id: string, patch: Patch): Promise<Saved & { version: string }> {
    return this.#write({ ...patch, op: "patch", layer, id });
  }

  delete(layer: string, id: string, conditions: Conditions = {}): Promise<Saved & { deleted: boolean }> {
    return this.#write({ ...conditions, op: "delete", layer, id });
  }

  /** Any number of writes, not atomically. Those of one item apply in order. Throws a BatchError if any fails. */
  async batch(writes: Iterable<Write>): Promise<Saved[]> {
    const slots = Array.from(writes, (write) => new Slot(bodyOf(write, this.#newKey())));
    const results = await writeAll(this.#gateways, slots, !this.#requestKeys);
    if (results.some((result) => result instanceof MeanderError)) throw new BatchError(results);
    return results;
  }

  /** Deletes every item of the layer. */
  async drop(layer: string): Promise<void> {
    let drop: string | undefined;
    try {
      ({ drop } = await this.#read<{ drop: string }>(layerRequest("POST", "/drops", "drop", layer), {}));
    } catch (error) {
      // A gateway of 0.7.0 gives no name, so its drop is not repeated.
      if (asMeanderError(error).code !== "not_found") throw error;
    }
    await this.#change(
      layerRequest("DELETE", "", "deleted", layer, { drop }),
      new Doubt(undefined),
      drop !== undefined,
    );
  }

  async get(layer: string, id: string, { signal, ...params }: Reading = {}): Promise<Item | undefined> {
    const asked = layerRequest("GET", "/items/-", "version", layer, { ...params, id: text("id", id) });
    try {
      return itemOf(await this.#read<Row>(asked, { signal }));
    } catch (error) {
      // A wrong URL is not found either.
      const { code, message } = asMeanderError(error);
      if (code === "not_found" && message.includes("has no item")) return undefined;
      throw error;
    }
  }

  /** The items in the area in no order, or with a limit the nearest of them, nearest first. */
  async search(area: Area, { signal, ...params }: Match & Reading & Ranking = {}): Promise<Item[]> {
    return this.#search(requestIn(area, undefined, { ...params, versions: true }), signal);
  }

  /** The items within the radius of a route, in order along it unless another is given. */
  async along(
    route: LineString | Feature<LineString>,
    radiusM: number,
    { signal, ...options }: Match & Reading & Ranking = {},
  ): Promise<Item[]> {
    const params = { ...options, radius_m: radiusM, versions: true };
    return this.#search(request("POST", "along", "items", params, route), signal);
  }

  /** Nearest first, a page at a time. An item that moves meanwhile may come twice, or not at all. */
  nearest(area: Area, options: Match & Reading & { pageSize?: number } = {}): AsyncGenerator<Item> {
    const { signal, pageSize = PAGE_SIZE, ...params } = options;
    return this.#pages(requestIn(area, undefined, { ...params, limit: pageSize, versions: true }), signal);
  }

  /** The shapes that contain the point, by layer and then id. Their outlines take a get of each. */
  async containing(
    { lat, lon }: { lat: number; lon: number },
    { signal, ...params }: Match & Reading & { geometry?: boolean } = {},
  ): Promise<Item[]> {
    return this.#search(request("GET", "containing", "items", { ...params, lat, lon, versions: true }), signal);
  }

  async count(area: Area, { signal, ...params }: Match & CallOptions = {}): Promise<number> {
    return (await this.#read<{ count: number }>(requestIn(area, "count", params), { signal })).count;
  }

  /** All of a layer, a page at a time. An item that exists throughout comes once, however it moves. */
  items(layer: string, options: Reading & { pageSize?: number } = {}): AsyncGenerator<Item> {
    const { signal, pageSize = PAGE_SIZE, ...params } = options;
    return this.#pages(layerRequest("GET", "/items", "items", layer, { ...params, limit: pageSize }), signal);
  }

  /** The items with a value in an indexed field, such as "user=u17". One that matches throughout comes once. */
  lookup(layer: string, options: Omit<Match, "layer"> & Reading & { pageSize?: number }): AsyncGenerator<Item> {
    if (!options.where?.length && !options.filter?.length) throw new RangeError("a lookup needs a condition");
    return this.items(layer, options);
  }

  /** Resolves when it is ready. A build that outlasts the timeout goes on, and the same call waits for it again. */
  async createIndex(layer: string, field: string): Promise<void> {
    await this.#changeIndex("PUT", "ready", layer, field);
  }

  async dropIndex(layer: string, field: string): Promise<void> {
    await this.#changeIndex("DELETE", "deleted", layer, field);
  }

  /** The indexed fields, and whether each is ready. */
  async indexes(layer: string, { signal }: CallOptions = {}): Promise<Map<string, boolean>> {
    type Reply = { indexes: { field: string; ready: boolean }[] };
    const asked = layerRequest("GET", "/indexes", "indexes", layer);
    return new Map((await this.#read<Reply>(asked, { signal })).indexes.map(({ field, ready }) => [field, ready]));
  }

  /** The number of items in each. */
  async layers({ signal }: CallOptions = {}): Promise<Map<string, number>> {
    type Reply = { layers: { layer: string; count: number }[] };
    const { layers } = await this.#read<Reply>(request("GET", "layers", "layers"), { signal });
    return new Map(layers.map(({ layer, count }) => [layer, count]));
  }

  /**
   * Every change from the cursor on. Without one: from now, or with `snapshot` every item first.
   * It ends only with `follow: false`, once it has caught up.
   */
  changes(
    options: Pick<Match, "layer"> & CallOptions & { cursor?: string; snapshot?: boolean; follow?: boolean } = {},
  ): AsyncGenerator<ChangePage> {
    const { signal, snapshot = false, follow = true, ...params } = options;
    const asked = request("GET", "changes", "cursor", params);
    if (params.cursor || snapshot) return this.#feed(asked, snapshot, follow, signal);
    return this.#gateways.beginnings.begin(signal, (end) => this.#feed(asked, false, follow, end));
  }

  /** The items of an area, and then each that enters it, changes in it or leaves it. */
  watch(area: Area, { signal, ...params }: Match & Reading & { cursor?: string } = {}): AsyncGenerator<WatchEvent> {
    return this.#events(requestIn(area, "watch", params), signal);
  }

  /** Each item that enters or leaves one of these features, from the cursor on or from now. */
  fences(
    fences: FeatureCollection,
    { signal, ...params }: Pick<Match, "layer"> & CallOptions & { cursor?: string } = {},
  ): AsyncGenerator<WatchEvent> {
    const asked = request("POST", "fences", "", params, fences);
    if (params.cursor) return this.#events(asked, signal);
    return this.#gateways.beginnings.begin(signal, (end) => this.#events(asked, end));
  }

  #changeIndex(method: string, answer: string, layer: string, field: string): Promise<unknown> {
    const asked = layerRequest(method, "/indexes/-", answer, layer, { field: text("field", field) });
    return this.#change(asked, new Doubt(undefined), true);
  }

  #newKey(): string | undefined {
    // randomUUID is missing on pages that are served without TLS.
    return this.#requestKeys ? crypto.getRandomValues(new BigUint64Array(2)).join("-") : undefined;
  }

  async #write<T>(write: Write): Promise<T> {
    const body = bodyOf(write, this.#newKey());
    const alone = requestOf(body);
    if (alone) return this.#change(alone, new Doubt(body.key), body.key !== undefined);
    const [result] = await writeAll(this.#gateways, [new Slot(body)], body.key === undefined);
    if (!(result instanceof MeanderError)) return result as T;
    if (result.code === "conflict") result.item = await this.get(body.layer, body.id).catch(() => undefined);
    throw result;
  }

  #change<T>(asked: Request, doubt: Doubt, repeatable: boolean): Promise<T> {
    return this.#gateways.call({ changes: true, once: !repeatable }, async (attempts) => {
      for (;;) {
        try {
          return await attempts.send<T>(asked);
        } catch (thrown) {
          const error = asMeanderError(thrown);
          const told = doubt.note(error);
          if (!(await attempts.retry(error)) || (error.code === "outcome_unknown" && !repeatable)) throw told;
        }
      }
    });
  }

  #read<T>(asked: Request, terms: Terms): Promise<T> {
    const run = async (attempts: Attempts): Promise<T> => {
      for (;;) {
        try {
          return await attempts.send<T>(asked);
        } catch (error) {
          if (!(await attempts.retry(asMeanderError(error)))) throw error;
        }
      }
    };
    return terms.waitMs ? run(new Attempts(this.#gateways, terms)) : this.#gateways.call(terms, run);
  }

  async #search(asked: Request, signal: AbortSignal | undefined): Promise<Item[]> {
    return (await this.#read<{ items: Row[] }>(asked, { signal })).items.map(itemOf);
  }

  async *#pages(first: Request, signal: AbortSignal | undefined): AsyncGenerator<Item> {
    let after: string | undefined;
    do {
      const reply = await this.#read<{ items: Row[]; next?: string }>(withParams(first, { after }), { signal });
      for (const row of reply.items) {
        signal?.throwIfAborted();
        yield itemOf(row);
      }
      after = reply.next;
    } while (after);
  }

  async *#feed(asked: Request, snapshot: boolean, follow: boolean, signal?: AbortSignal): AsyncGenerator<ChangePage> {
    const waitS = follow ? FEED_WAIT_S : 0;
    for (;;) {
      const start = asked.query.cursor ? { wait_s: waitS } : { start: snapshot ? "snapshot" : undefined };
      type Reply = { changes: ChangeRow[]; cursor: string; more: boolean };
      const { changes, cursor, more } = await this.#read<Reply>(withParams(asked, start), {
        signal,
        waitMs: 1000 * waitS,
      });
      asked = withParams(asked, { cursor });
      yield { changes: changes.map(changeOf), cursor, more };
      if (!follow && !more) return;
    }
  }

  async *#events(first: Request, signal: AbortSignal | undefined): AsyncGenerator<WatchEvent> {
    let asked: Request = { ...first, headers: { Accept: "text/event-stream" } };
    let wasReady = false;
    const attempts = new Attempts(this.#gateways, { signal, waitMs: HEARTBEAT_MS });
    for (;;) {
      try {
        const messages: EventSourceMessage[] = [];
        const parser = createParser({ onEvent: (message) => messages.push(message) });
        for await (const part of attempts.stream(asked)) {
          parser.feed(part);
          for (const { event, id = "", data } of messages.splice(0)) {
            if (event === "error") throw errorOf(parse(data) as ErrorReply);
            asked = withParams(asked, { cursor: id });
            // Each gateway gives one.
            yield eventOf(wasReady && event === "ready" ? undefined : event, id, parse(data) as ChangeRow);
            wasReady ||= event === "ready";
            attempts.progressed();
          }
        }
        throw new MeanderError("unavailable", "the stream of events has ended");
      } catch (error) {
        if (!(await attempts.retry(asMeanderError(error)))) throw error;
      }
    }
  }
}
