/** JSON whose whole numbers stay exact. */
import * as lossless from "lossless-json";

const LONG_WHOLE_NUMBER = /[:,[]-?\d{16,}[,\]}]/;

/** A whole number from 2^53 on becomes a bigint. Most replies have none, and take the far quicker JSON.parse. */
export function parse(text: string): unknown {
  return LONG_WHOLE_NUMBER.test(text) ? lossless.parse(text, null, parseNumber) : JSON.parse(text);
}

function parseNumber(digits: string): number | bigint {
  return lossless.isInteger(digits) && !Number.isSafeInteger(Number(digits)) ? BigInt(digits) : Number(digits);
}

export function stringify(body: object): string {
  return lossless.stringify(body, refuseNonFinite) as string;
}

/** JSON would make null of it, which in a patch removes the field. */
function refuseNonFinite(name: string, value: unknown): unknown {
  if (typeof value === "number" && !Number.isFinite(value)) {
    throw new TypeError(`${name} is ${value}, which cannot be stored`);
  }
  return value;
}
