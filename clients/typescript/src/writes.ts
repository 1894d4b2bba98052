/** What a write asks for. */
import type { Outline } from "./areas.js";
import { MeanderError } from "./errors.js";
import { kindOf, stringify } from "./json.js";
import { layerRequest, text, texts, type Params, type Request } from "./requests.js";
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
  value?: string | ArrayBuffer | ArrayBufferView;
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
    where: listOf("where", where),
    inside: listOf("inside", inside),
    outside: listOf("outside", outside),
    ...valueOf(value),
    ...others,
    layer: text("layer", write.layer),
    id: text("id", write.id),
    key: write.key ?? key,
  };
}

function listOf(name: string, given: unknown): string[] | undefined {
  return given === undefined ? undefined : texts(name, given);
}

function valueOf(value: Contents["value"]): object {
  const view = kindOf(value).endsWith("ArrayBuffer") ? new DataView(value as ArrayBuffer) : value;
  if (!ArrayBuffer.isView(view)) return { value };
  const bytes = new Uint8Array(view.buffer, view.byteOffset, view.byteLength);
  return { value_base64: btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join("")) };
}

/** Undefined if it is only safe in a batch: proxies repeat a PUT or DELETE, and a header may not keep its key. */
export function requestOf({ op, layer, id, key, ...others }: Body): Request | undefined {
  if (op === "patch" || (op === "put" && key !== undefined)) {
    const body = stringify({ ...others, key });
    return { ...layerRequest(op.toUpperCase(), "/items/-", "version", layer, { id }), body };
  }
  if (key === undefined || !/^[!#-~]+$/.test(key)) return undefined;
  // A proxy may drop the body of a DELETE, and with it the conditions.
  const request = layerRequest("DELETE", "/items/-", "deleted", layer, { ...(others as Params), id });
  return { ...request, headers: { "Idempotency-Key": key } };
}

/** Remembers whether any attempt at one write may have taken effect. */
export class Doubt {
  #cause?: MeanderError;

  constructor(readonly key: string | undefined) {}

  /** Returns what the caller must be told if this attempt is the last. */
  note(error: MeanderError): MeanderError {
    if (error.code === "outcome_unknown") this.#cause = error;
    if (!this.#cause || (this.key && isRecorded(error))) return error;
    const then = error === this.#cause ? "" : `; then ${error.message}`;
    const unknown = new MeanderError("outcome_unknown", this.#cause.message + then, { cause: error.cause });
    unknown.key = this.key;
    return unknown;
  }
}

/** Whether no earlier attempt under the key can have another outcome. A wrong URL is not found either. */
function isRecorded({ replayed, code, message }: MeanderError): boolean {
  return replayed || code === "conflict" || message.startsWith("there is no item");
}
