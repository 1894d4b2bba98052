/** Many writes, in requests of a size that gateways take. */
import { asMeanderError, errorOf, MeanderError, type ErrorReply } from "./errors.js";
import type { Attempts } from "./gateways.js";
import { stringify } from "./json.js";
import type { Saved } from "./results.js";
import { Doubt, type Body } from "./writes.js";

const MOST_WRITES = 1000;
/** A character takes up to three bytes. */
const MOST_CHARACTERS = 2 << 20;

class Slot {
  readonly size: number;
  readonly doubt: Doubt;
  isFinal = false;

  constructor(
    readonly body: Body,
    public result: Saved | MeanderError,
  ) {
    this.size = stringify(body).length;
    this.doubt = new Doubt(body.key);
  }

  fail(error: MeanderError): void {
    this.result = this.doubt.note(error);
    this.isFinal = !error.isTransient || (error.code === "outcome_unknown" && !this.doubt.key);
  }

  get staysInDoubt(): boolean {
    return this.isFinal && this.result instanceof MeanderError && this.result.code === "outcome_unknown";
  }
}

export async function writeAll(attempts: Attempts, bodies: Body[]): Promise<(Saved | MeanderError)[]> {
  const unsent = new MeanderError("unavailable", "not sent, since an earlier write of the batch did not get through");
  const slots = bodies.map((body) => new Slot(body, unsent));
  for (const chunk of chunks(slots)) {
    if (!(await writeChunk(attempts, chunk))) break;
  }
  return slots.map((slot) => slot.result);
}

function* chunks(slots: Slot[]): Generator<Slot[]> {
  let chunk: Slot[] = [];
  let size = 0;
  for (const slot of slots) {
    if (chunk.length === MOST_WRITES || (size > 0 && size + slot.size > MOST_CHARACTERS)) {
      yield chunk;
      [chunk, size] = [[], 0];
    }
    chunk.push(slot);
    size += slot.size;
  }
  yield chunk;
}

/** False if some write is left without an outcome. */
async function writeChunk(attempts: Attempts, pending: Slot[]): Promise<boolean> {
  while (pending.length > 0) {
    // Only one write of an item is under way, or its repeat could undo the next.
    const firsts = new Map<string, Slot>();
    for (const slot of pending) {
      const name = JSON.stringify([slot.body.layer, slot.body.id]);
      if (!firsts.has(name)) firsts.set(name, slot);
    }
    const sent = [...firsts.values()];
    const failure = await send(attempts, sent);
    if (sent.some((slot) => slot.staysInDoubt)) return false;
    if (sent.some((slot) => slot.isFinal)) attempts.progressed();
    if (failure && !(await attempts.retry(failure))) return false;
    pending = pending.filter((slot) => !slot.isFinal);
  }
  return true;
}

/** Returns the failure of the whole request, or else one that may pass. */
async function send(attempts: Attempts, slots: Slot[]): Promise<MeanderError | undefined> {
  let reply: { results: (Saved | ErrorReply)[] };
  try {
    reply = await attempts.send({ method: "POST", path: "batch", body: { writes: slots.map((slot) => slot.body) } });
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
