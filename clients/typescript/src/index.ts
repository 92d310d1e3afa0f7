export { Tern, type Options } from "./client.js";
export type { Endpoint } from "./connection.js";
export { InDoubt, Invalid, Refused, Rejected, ResultDropped, TernError, UnreadableResult } from "./errors.js";
export { type Events, follow, RECENT } from "./events.js";
export type { Structs } from "./results.js";
export type { ActorType, Confirmed, Reading, Reference, Tentative, View, Watch } from "./types.js";
