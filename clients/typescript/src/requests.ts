/** Takes a call's arguments exactly as they are when it is made, or refuses them. */
import { kindOf, stringifyGeoJson } from "./json.js";

export type Params = Record<string, string | readonly string[] | number | boolean | undefined>;

/** It shares nothing with the caller, so every attempt sends the same. */
export interface Request {
  readonly method: string;
  readonly path: string;
  /** A member that a gateway's reply has. */
  readonly answer: string;
  /** Each parameter's part of the query. */
  readonly query: Readonly<Record<string, string>>;
  readonly body?: string;
  readonly headers?: Readonly<Record<string, string>>;
}

const TEXTS = ["layer", "id", "field", "cursor", "where", "filter", "order", "inside", "outside"];
const LAYER_LISTS = ["layer", "inside", "outside"];

export function request(method: string, path: string, answer: string, params: Params = {}, shape?: object): Request {
  return withParams({ method, path, answer, query: {}, body: shape && stringifyGeoJson(shape) }, params);
}

export function layerRequest(method: string, path: string, answer: string, layer: string, params?: Params): Request {
  // A path cannot hold the names "." and "..".
  return request(method, `layers/-${path}`, answer, { ...params, layer: text("layer", layer) });
}

export function withParams(base: Request, params: Params): Request {
  const query = { ...base.query };
  for (const [name, values] of Object.entries(params)) {
    if (name === "cursor" && values === "") throw new RangeError("the cursor is empty; to begin anew, leave it out");
    if (values === undefined) continue;
    const taken = TEXTS.includes(name) ? texts(name, values) : [scalar(name, values)];
    // URLSearchParams would turn half a surrogate pair into U+FFFD, and so two ids into one.
    query[name] = taken.map((value) => `${name}=${encodeURIComponent(value)}`).join("&");
  }
  return { ...base, query };
}

export function text(name: string, value: unknown): string {
  if (typeof value !== "string") throw new TypeError(`${name} must be a string, not ${kindOf(value)}`);
  return value;
}

/** Of one text or an array of them. */
export function texts(name: string, values: unknown): string[] {
  const taken = Array.isArray(values) ? Array.from(values, (value) => text(name, value)) : [text(name, values)];
  if (taken.length === 0 && LAYER_LISTS.includes(name)) {
    throw new RangeError(`${name} is an empty list of layers; name one, or leave it out`);
  }
  return taken;
}

function scalar(name: string, value: unknown): string {
  if (!["string", "number", "bigint", "boolean"].includes(typeof value)) {
    throw new TypeError(`${name} cannot be ${kindOf(value)}`);
  }
  return String(value);
}
