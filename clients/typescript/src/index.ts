/** A client of Meander, over its HTTP gateways. */
export type { Area, Box, Circle, Match, Outline } from "./areas.js";
export { Client, type CallOptions, type ClientOptions } from "./client.js";
export { BatchError, MeanderError, type ErrorCode } from "./errors.js";
export type { Change, ChangePage, Field, Item, Saved, WatchEvent } from "./results.js";
export type { Conditions, Patch, Put, Write } from "./writes.js";
