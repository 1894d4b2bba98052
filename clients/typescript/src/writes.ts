/** What a write asks for. */
import type { Outline } from "./areas.js";
import { MeanderError } from "./errors.js";
import { itemRequest, type Params, type Request } from "./gateways.js";
import type { Field } from "./results.js";

export interface Conditions {
  ifVersion?: string;
  ifAbsent?: boolean;
  ifPresent?: boolean;
  where?: string | string[];
  filter?: string;
  /** Makes your own repeats of the call safe too. By default each call gets a new one. */
  key?: string;
}

interface Contents extends Conditions {
  lat?: number;
  lon?: number;
  value?: string | Uint8Array;
  ttlS?: number;
  /** Layers, in each of which some shape must contain the position. */
  inside?: string | string[];
  /** Layers in which none may. */
  outside?: string | string[];
}

export type Put = Contents & { fields?: Record<string, Field> } & (
    { lat: number; lon: number } | { geometry: Outline }
  );

export interface Patch extends Contents {
  /** null removes a field. */
  fields?: Record<string, Field | null>;
  add?: Record<string, number | bigint>;
  /** null makes a shape a plain item. */
  geometry?: Outline | null;
  upsert?: boolean;
}

/** One write of a batch. */
export type Write = { layer: string; id: string } & (
  ({ op: "put" } & Put) | ({ op: "patch" } & Patch) | ({ op: "delete" } & Conditions)
);

/** A write as a gateway reads it. */
export type Body = Pick<Write, "op" | "layer" | "id" | "key"> & Record<string, unknown>;

/** The key is for a write that has none of its own. Unknown names are passed on, for the gateway to refuse. */
export function bodyOf(write: Write, key: string | undefined): Body {
  const { ifVersion, ifAbsent, ifPresent, ttlS, where, inside, outside, value, ...others } = write as Write & Patch;
  return {
    if_version: ifVersion,
    if_absent: ifAbsent,
    if_present: ifPresent,
    ttl_s: ttlS,
    where: listOf(where),
    inside: listOf(inside),
    outside: listOf(outside),
    ...(value instanceof Uint8Array ? { value_base64: btoa(latin1(value)) } : { value }),
    ...others,
    key: write.key ?? key,
  };
}

function listOf(names: string | string[] | undefined): string[] | undefined {
  return typeof names === "string" ? [names] : names;
}

export function requestOf({ op, layer, id, key, ...others }: Body): Request {
  if (op !== "delete") {
    return { ...itemRequest(op.toUpperCase(), layer, id), body: { ...others, key } };
  }
  // A proxy may drop the body of a DELETE, and with it the conditions.
  const headers = key === undefined ? undefined : { "Idempotency-Key": latin1(new TextEncoder().encode(key)) };
  return { ...itemRequest("DELETE", layer, id, others as Params), headers };
}

/** A character for each byte, as btoa and headers take them. */
function latin1(bytes: Uint8Array): string {
  return Array.from(bytes, (byte) => String.fromCharCode(byte)).join("");
}

/** Remembers whether any attempt at one write may have taken effect. */
export class Doubt {
  #cause?: MeanderError;

  constructor(readonly key: string | undefined) {}

  /** Returns what the caller must be told if this attempt is the last. */
  note(error: MeanderError): MeanderError {
    if (error.code === "outcome_unknown") this.#cause = error;
    // These are recorded under the key, so no earlier attempt can have another outcome.
    if (!this.#cause || (this.key && ["conflict", "not_found", "too_large"].includes(error.code))) return error;
    const then = error === this.#cause ? "" : `; then ${error.message}`;
    const unknown = new MeanderError("outcome_unknown", this.#cause.message + then, { cause: error.cause });
    unknown.key = this.key;
    return unknown;
  }
}
