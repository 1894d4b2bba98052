/** What calls return. */
import type { Outline } from "./areas.js";

/** A whole number from 2^53 on is a bigint. */
export type Field = string | number | bigint | boolean;

export interface Item {
  layer: string;
  id: string;
  lat: number;
  lon: number;
  /** Bytes only if it is not UTF-8, and undefined if values were left out. */
  value: string | Uint8Array | undefined;
  fields: Record<string, Field>;
  /** Decimal digits, since it may not fit a number. */
  version: string;
  /** The seconds that it has left. */
  ttlS?: number;
  /** In the answer to a search. */
  distanceM?: number;
  /** In the answer to a search along a route: how far along it is. */
  alongM?: number;
  /** A shape's. Searches and watches leave it out. */
  geometry?: Outline;
}

/** The outcome of a write. */
export interface Saved {
  /** A delete has none. */
  version?: string;
  /** Whether a delete found an item. */
  deleted?: boolean;
  /** As an `add` left them. */
  fields?: Record<string, Field>;
  /** Whether an earlier request with the same key had saved it. */
  replayed?: boolean;
}

export type Change =
  | { op: "put"; layer: string; id: string; version: string; item: Item }
  | { op: "delete" | "expire"; layer: string; id: string; version: string }
  | { op: "drop"; layer: string };

export interface ChangePage {
  changes: Change[];
  /** Save it together with the effects of the changes. */
  cursor: string;
  /** False once the feed has caught up. */
  more: boolean;
}

/** Of a watch or of fences. `idle` only brings a newer cursor. */
export type WatchEvent = { cursor: string } & (
  | { type: "enter" | "update"; item: Item; fence?: string | number }
  | { type: "leave"; layer: string; id: string; version: string; op: Change["op"]; fence?: string | number }
  | { type: "ready" | "idle" }
);

/** An item as a gateway writes it. */
export interface Row extends Pick<Item, "layer" | "id" | "lat" | "lon" | "version" | "geometry"> {
  value?: string;
  value_base64?: string;
  fields?: Record<string, Field>;
  ttl_s?: number;
  distance_m?: number;
  along_m?: number;
}

export type ChangeRow = Row & { op: Change["op"]; fence?: string | number };

export function itemOf(row: Row): Item {
  const { layer, id, lat, lon, version, value_base64: base64 } = row;
  const value = base64 === undefined ? row.value : Uint8Array.from(atob(base64), (char) => char.charCodeAt(0));
  const item: Item = { layer, id, lat, lon, value, fields: row.fields ?? {}, version };
  if (row.ttl_s !== undefined) item.ttlS = row.ttl_s;
  if (row.distance_m !== undefined) item.distanceM = row.distance_m;
  if (row.along_m !== undefined) item.alongM = row.along_m;
  if (row.geometry) item.geometry = row.geometry;
  return item;
}

export function changeOf(row: ChangeRow): Change {
  const { op, layer, id, version } = row;
  if (op === "drop") return { op, layer };
  return op === "put" ? { op, layer, id, version, item: itemOf(row) } : { op, layer, id, version };
}

export function eventOf(type: string | undefined, cursor: string, row: ChangeRow): WatchEvent {
  const { layer, id, version, op, fence } = row;
  if (type === "enter" || type === "update") return { type, cursor, item: itemOf(row), fence };
  if (type === "leave") return { type, cursor, layer, id, version, op, fence };
  return { type: type === "ready" ? type : "idle", cursor };
}
