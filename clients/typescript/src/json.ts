/** JSON whose whole numbers stay exact. */
import * as lossless from "lossless-json";

const LONG_WHOLE_NUMBER = /[:,[]-?\d{16,}[,\]}]/;
const JSON_KINDS = ["Undefined", "Null", "Boolean", "BigInt", "String", "Array", "Object"];

/** A whole number from 2^53 on becomes a bigint. Most replies have none, and take the far quicker JSON.parse. */
export function parse(text: string): unknown {
  return LONG_WHOLE_NUMBER.test(text) ? lossless.parse(text, null, parseNumber) : JSON.parse(text);
}

function parseNumber(digits: string): number | bigint {
  return lossless.isInteger(digits) && !Number.isSafeInteger(Number(digits)) ? BigInt(digits) : Number(digits);
}

export function stringify(body: object): string {
  return lossless.stringify(body, exactly) as string;
}

/** For an area, a route or fences. A feature's `properties` may hold anything, and are not stored. */
export function stringifyGeoJson(shape: object): string {
  return lossless.stringify(shape, (name, value) =>
    typeof value === "number" ? exactly(name, value) : value,
  ) as string;
}

/** JSON would make `{}` of a Map or a Blob, and null of NaN or a bad Date, which in a patch removes the field. */
function exactly(name: string, value: unknown): unknown {
  if (typeof value === "number") {
    if (!Number.isFinite(value)) throw new TypeError(`${name} is ${value}, which cannot be stored`);
    // A gateway would take such a double's shortest digits for another whole number.
    return Math.abs(value) >= 2 ** 53 && value >= -(2 ** 63) && value < 2 ** 63 ? BigInt(value) : value;
  }
  if (!JSON_KINDS.includes(kindOf(value))) throw new TypeError(`${name} is a ${kindOf(value)}, which cannot be stored`);
  return value;
}

/** Such as "String", "Null" or "Map", also of a value from another realm. */
export function kindOf(value: unknown): string {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}
