/** Many writes, in requests of a size that gateways take. */
import { asMeanderError, errorOf, MeanderError, type ErrorReply } from "./errors.js";
import type { Attempts, Gateways } from "./gateways.js";
import { stringify } from "./json.js";
import type { Saved } from "./results.js";
import { Doubt, type Body } from "./writes.js";

const MOST_WRITES = 1000;
/** With its commas, a request stays within the 1 MiB that nginx takes by default. */
const MOST_BYTES = 1_000_000;

const UTF_8 = new TextEncoder();

/** One write, as it was when this was made. */
export class Slot {
  readonly item: string;
  readonly text: string;
  readonly doubt: Doubt;
  result?: Saved | MeanderError;
  isFinal = false;

  constructor(body: Body) {
    this.item = JSON.stringify([body.layer, body.id]);
    this.text = stringify(body);
    this.doubt = new Doubt(body.key);
  }

  fail(error: MeanderError): void {
    this.result = this.doubt.note(error);
    this.isFinal = !error.isTransient || (error.code === "outcome_unknown" && !this.doubt.key);
  }

  get isInDoubt(): boolean {
    return this.result instanceof MeanderError && this.result.code === "outcome_unknown";
  }
}

export async function writeAll(gateways: Gateways, slots: Slot[], once: boolean): Promise<(Saved | MeanderError)[]> {
  await gateways.call({ changes: true, once }, async (attempts) => {
    for (const chunk of chunks(slots)) {
      if (!(await writeChunk(attempts, chunk))) break;
    }
  });
  const unsent = new MeanderError("unavailable", "not sent, since an earlier write of the batch did not get through");
  return slots.map((slot) => slot.result ?? unsent);
}

function* chunks(slots: Slot[]): Generator<Slot[]> {
  let chunk: Slot[] = [];
  let size = 0;
  for (const slot of slots) {
    const bytes = UTF_8.encode(slot.text).length;
    if (chunk.length === MOST_WRITES || (size > 0 && size + bytes > MOST_BYTES)) {
      yield chunk;
      [chunk, size] = [[], 0];
    }
    chunk.push(slot);
    size += bytes;
  }
  yield chunk;
}

/** False if some write is left without an outcome. */
async function writeChunk(attempts: Attempts, pending: Slot[]): Promise<boolean> {
  while (pending.length > 0) {
    // Only one write of an item is under way, or its repeat could undo the next.
    const firsts = new Map<string, Slot>();
    for (const slot of pending) {
      if (!firsts.has(slot.item)) firsts.set(slot.item, slot);
    }
    const sent = [...firsts.values()];
    const failure = await send(attempts, sent);
    const inDoubt = sent.filter((slot) => slot.isInDoubt);
    if (inDoubt.some((slot) => slot.isFinal)) return false;
    // The progress of others must not keep a write in doubt going until its key is forgotten.
    if (inDoubt.length === 0 && sent.some((slot) => slot.isFinal)) attempts.progressed();
    // Only a write that is alone in its request can make that too large.
    if (failure && failure.code !== "too_large" && !(await attempts.retry(failure))) return false;
    pending = pending.filter((slot) => !slot.isFinal);
  }
  return true;
}

/** Returns the failure of the whole request, or else one that may pass. */
async function send(attempts: Attempts, slots: Slot[]): Promise<MeanderError | undefined> {
  let reply: { results: (Saved | ErrorReply)[] };
  try {
    const body = `{"writes":[${slots.map((slot) => slot.text).join(",")}]}`;
    reply = await attempts.send({ method: "POST", path: "batch", answer: "results", query: {}, body });
  } catch (thrown) {
    const error = asMeanderError(thrown);
    slots.forEach((slot) => slot.fail(error));
    return error;
  }
  let transient: MeanderError | undefined;
  slots.forEach((slot, i) => {
    const result = reply.results[i] as Saved | ErrorReply;
    if ("error" in result) {
      const error = errorOf(result);
      slot.fail(error);
      if (!slot.isFinal) transient = error;
    } else {
      slot.result = result;
      slot.isFinal = true;
    }
  });
  return transient;
}
