import { InDoubt, Invalid, Refused, Rejected, type TernError } from "./errors.js";

/** What a node sends: the body of an HTTP answer, and the id of the request. */
export interface Reply {
  id: number;
  status: "confirmed" | "tentative" | "rejected" | "refused" | "in_doubt" | "invalid" | "ok";
  result?: unknown;
  version?: number;
  staleMs?: number;
  receipt?: string;
  objection?: string;
  reason?: string;
  lost?: boolean;
  mark?: string;
  region?: string;
  regionId?: number;
  key?: string;
}

/** What a client sends. docs/watching.md lists the operations. */
export interface Frame {
  op: "hello" | "call" | "follow" | "watch" | "unwatch" | "mint" | "ping";
  [field: string]: unknown;
}

/** A node drops the connection on a larger message. */
const LARGEST_BYTES = 64 << 10;

/** Random, so that no string of the application's can be taken for a wrapped integer. */
const BIG = randomName();
const WRAPPED = new RegExp(`"${BIG}(-?\\d+)"`, "g");
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

export function encode(id: number, frame: Frame): string {
  const wrap = (_: string, value: unknown) => (typeof value === "bigint" ? BIG + value : value);
  const text = JSON.stringify({ id, ...frame }, wrap).replace(WRAPPED, "$1");
  if (3 * text.length > LARGEST_BYTES && new TextEncoder().encode(text).length > LARGEST_BYTES) {
    throw new Invalid(`a message may have ${LARGEST_BYTES} bytes; make larger calls over HTTP`);
  }
  return text;
}

/** An integer that a `number` would round comes out as a `bigint`. */
export function decode(text: string): Reply {
  if (!/\d{16}/.test(text)) return JSON.parse(text);
  const wrapped = text.replace(STRING_OR_NUMBER, (token) =>
    /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token)) ? `"${BIG}${token}"` : token,
  );
  return JSON.parse(wrapped, (_, value) =>
    typeof value === "string" && value.startsWith(BIG) ? BigInt(value.slice(BIG.length)) : value,
  );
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
