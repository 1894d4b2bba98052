/** Why a call has failed. */
import { itemOf, type Item, type Row, type Saved } from "./results.js";

/** Those with which a gateway gives each code. */
const STATUSES = {
  invalid: [400, 405, 415],
  unauthorized: [401, 403],
  not_found: [404],
  conflict: [409],
  cursor_expired: [410],
  too_large: [413],
  overloaded: [429],
  unavailable: [503],
  outcome_unknown: [504],
};

export type ErrorCode = keyof typeof STATUSES;

/** A call has failed. Unless the code is `outcome_unknown`, it has changed nothing. */
export class MeanderError extends Error {
  override name = "MeanderError";
  /** With `conflict`: the item as it was just afterwards. The results of a batch have none. */
  item?: Item;
  /** With `conflict`: the ids of the shapes that an `outside` met. A replay has none. */
  zones?: string[];
  /** With `outcome_unknown`: repeat the write with this key to learn its outcome, and to have it applied once. */
  key?: string;
  retryAfterS = 0;
  /** Whether it is the outcome of an earlier request with the same key. */
  replayed = false;

  constructor(
    readonly code: ErrorCode,
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }

  /** Whether the same call may succeed later. */
  get isTransient(): boolean {
    return ["overloaded", "unavailable", "outcome_unknown"].includes(this.code);
  }
}

/** Some writes of a batch have failed. The others are saved. */
export class BatchError extends Error {
  override name = "BatchError";

  /** @param results one for each write, in order */
  constructor(readonly results: (Saved | MeanderError)[]) {
    const failures = results.filter((result) => result instanceof MeanderError);
    super(`${failures.length} of ${results.length} writes failed, the first with: ${failures[0]?.message}`);
  }
}

export interface ErrorReply {
  error: { code: ErrorCode; message: string };
  item?: Row;
  zones?: string[];
  replayed?: boolean;
}

export function isErrorReply(reply: Partial<ErrorReply>, status: number): reply is ErrorReply {
  return Object.entries(STATUSES).some(([code, statuses]) => code === reply.error?.code && statuses.includes(status));
}

export function errorOf(reply: ErrorReply): MeanderError {
  const error = new MeanderError(reply.error.code, reply.error.message);
  error.item = reply.item && itemOf(reply.item);
  error.zones = reply.zones;
  error.replayed = reply.replayed ?? false;
  return error;
}

/** For a catch clause: anything else, such as the caller's abort, is thrown on. */
export function asMeanderError(thrown: unknown): MeanderError {
  if (thrown instanceof MeanderError) return thrown;
  throw thrown;
}
