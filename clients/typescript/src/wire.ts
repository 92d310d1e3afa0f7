import { InDoubt, Invalid, Refused, Rejected, type TernError } from "./errors.js";
import { parseExactly } from "./exact.js";

/** What a node sends: the body of an HTTP answer, and the id of the request. */
export interface Reply {
  id: number;
  status: "confirmed" | "tentative" | "rejected" | "refused" | "in_doubt" | "invalid" | "ok";
  result?: unknown;
  /** Whether the result is null only because it is no longer kept. */
  resultDropped?: boolean;
  version?: number;
  staleMs?: number;
  receipt?: string;
  objection?: string;
  reason?: string;
  lost?: boolean;
  /** For a doubt or a refusal: whether asking again is in vain. */
  final?: boolean;
  /** For a refusal: whether a retry would add to an overload. */
  overloaded?: boolean;
  /** In a heartbeat: the node will close the socket once its open calls are answered. */
  stopping?: boolean;
  /** For a query that threw: whether its view had tentative updates. */
  tentative?: boolean;
  /** At the end of a task: the versions to which it brought multi-instance actors. */
  seen?: string;
  mark?: string;
  region?: string;
  regionId?: number;
  pool?: string;
  /** The time by which the region dates calls. A greeting and a ping are told it. */
  timeMs?: number;
  key?: string;
  /** From 2 on, a node knows numbered keys and renews tokens. A greeting is told it. */
  protocol?: number;
  /** In a greeting: the longest that the node will be silent while anything is open. */
  heartbeatMs?: number;
  /** How long the token that was just taken has left. */
  expiresInMs?: number;
}

/** What a client sends. clients/README.md lists the operations. */
export interface Frame {
  op: "hello" | "call" | "follow" | "watch" | "unwatch" | "mint" | "ping" | "renew";
  [field: string]: unknown;
}

/** A node drops the connection on a larger message. */
const LARGEST_BYTES = 64 << 10;
/** For what is added as a message is sent: its id, and a mark, a version, or a key and its date. */
const SPARE_BYTES = 180;

/** Random, so that no string of the application's can be taken for one that was wrapped here. */
const WRAP = randomName();
const WRAPPED = new RegExp(`"${WRAP}(-?[\\d.]+)"`, "g");

/** A frame as text, which later changes to the objects in it do not reach. */
export function encode(frame: Frame): string {
  const text = JSON.stringify(frame, exactly).replace(WRAPPED, "$1");
  const room = LARGEST_BYTES - SPARE_BYTES;
  if (3 * text.length > room && new TextEncoder().encode(text).length > room) {
    throw new Invalid(`a message may have ${room} bytes; make larger calls over HTTP`);
  }
  return text;
}

/** An encoded frame with the fields that are known only as it is sent. */
export function withFields(encoded: string, fields: { id: number }): string {
  return `${JSON.stringify(fields).slice(0, -1)},${encoded.slice(1)}`;
}

/** Refuses what `JSON.stringify` would turn into null or `{}`, and keeps it from rounding. */
function exactly(this: Record<string, unknown>, name: string, value: unknown): unknown {
  if (typeof value === "number" && !Number.isFinite(value)) {
    throw new Invalid(`${value} cannot be sent; give a finite number`);
  }
  if (value === null && this[name] instanceof Date) {
    throw new Invalid("an invalid Date cannot be sent");
  }
  if (typeof value === "function") {
    throw new Invalid("a function cannot be sent");
  }
  if (value instanceof Map || value instanceof Set) {
    throw new Invalid("a Map or a Set cannot be sent; give an object or an array");
  }
  if (Object.is(value, -0)) return `${WRAP}-0.0`;
  const large = Number.isInteger(value) && !Number.isSafeInteger(value);
  return large || typeof value === "bigint" ? WRAP + BigInt(value as number | bigint) : value;
}

export function decode(text: string): Reply {
  return parseExactly(text) as Reply;
}

export function failureOf({ status, reason = status, lost }: Reply): TernError {
  if (status === "rejected") return new Rejected(reason, lost);
  if (status === "refused") return new Refused(reason);
  return status === "in_doubt" ? new InDoubt(reason) : new Invalid(reason);
}

/** 128 random bits, as text. Node 18 has no global `crypto`; these names need only differ. */
export function randomName(): string {
  const words =
    globalThis.crypto?.getRandomValues(new Uint32Array(4)) ??
    Uint32Array.from({ length: 4 }, () => Math.random() * 2 ** 32);
  return Array.from(words, (word) => word.toString(16).padStart(8, "0")).join("");
}
