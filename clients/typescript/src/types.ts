import type { Shape, Structs } from "./results.js";

/** A result that is saved, or was read from saved state. */
export interface Confirmed<T> {
  /** Reading it throws `ResultDropped` if it is no longer kept, and `UnreadableResult` if it lacks a field. */
  result: T;
  /** How many updates the actor had applied. */
  version: number;
}

/** What a query or a watch saw, and how far it can be trusted. */
export interface Reading<T> extends Confirmed<T> {
  /** Whether it also holds this region's unconfirmed updates, on top of `version`. */
  tentative: boolean;
  /** For a copy out of touch with its sequencer, since how long; otherwise 0. */
  staleMs: number;
}

/** The first answer to an update of a multi-instance actor: what the region's copy expects. */
export interface Tentative<T> {
  /** Null if the update failed on the copy's view, or a repeat found it already queued. It may throw as a `Confirmed` does. */
  result: T | null;
  version: number;
  /** Why it failed on that view. The sequencer still has the last word. */
  objection?: string;
  /** Absent if the first answer was already the confirmation. */
  receipt?: string;
  /** The confirmed result, which may differ, or a failure with `Rejected`. */
  verdict: Promise<Confirmed<T>>;
}

/** A standing query. */
export interface Watch {
  /** Resolves on `close`. Fails if the query or the listener throws, or the request is invalid. */
  ended: Promise<void>;
  close(): void;
}

/** Which state a query of a multi-instance actor reads. */
export type View = "tentative" | "confirmed" | "latest";

/** An actor's methods by kind, with the signatures that they have in Java. */
export interface Methods {
  updates: object;
  queries: object;
  tasks: object;
}

/** What `tern types` writes for each actor. */
export interface ActorType<I extends "single" | "multi", M extends Methods> {
  name: string;
  instances: I;
  names: { [Kind in keyof Methods]: (keyof M[Kind] & string)[] };
  /** For each method whose result holds records, the fields that it must have. */
  results?: Record<string, Shape>;
  structs?: Structs;
}

type Arguments<F> = F extends (...args: infer A) => unknown ? A : never;
type Result<F> = F extends (...args: never) => infer R ? R : never;
type Results<M> = { [K in keyof M]: (...args: Arguments<M[K]>) => Promise<Result<M[K]>> };
type Confirmations<M> = {
  [K in keyof M]: (...args: Arguments<M[K]>) => Promise<Confirmed<Result<M[K]>>>;
};
type Readings<M> = { [K in keyof M]: (...args: Arguments<M[K]>) => Promise<Reading<Result<M[K]>>> };
type Tentatives<M> = {
  [K in keyof M]: (...args: Arguments<M[K]>) => Promise<Tentative<Result<M[K]>>>;
};
type Watches<M> = {
  [K in keyof M]: (
    ...args: [...Arguments<M[K]>, listener: (reading: Reading<Result<M[K]>>) => void]
  ) => Watch;
};

/** A way to call one actor. It has the same methods and options as the reference in Java. */
export type Reference<I extends "single" | "multi", M extends Methods> = Results<
  M["updates"] & M["queries"] & M["tasks"]
> & {
  /** Calls whose results carry their version. */
  withVersion(): Confirmations<M["updates"]> & Readings<M["queries"]>;
  /** Queries whose changes are pushed to a listener, which is the last argument. With a rate, it is given at most one value in each such time. */
  watching(rate?: { everyMs: number }): Watches<M["queries"]>;
  /** Names the call, so that repeating it, even from another client, applies it once. */
  withIdempotencyKey(name: string): Reference<I, M>;
  /** Hangs the spans of the call under the one that this W3C `traceparent` names. */
  withTraceparent(traceparent: string): Reference<I, M>;
  /** Has an update rejected unless the actor is at this version. */
  ifVersion(version: number): Reference<I, M>;
} & (I extends "multi"
    ? {
        /** Updates that this region answers at once. */
        tentatively(): Tentatives<M["updates"]>;
        /** Chooses the state that queries read; tentative unless told. */
        withView(view: View): Reference<I, M>;
      }
    : {
        /** Asks that the actor first move to the caller's region. */
        moveHere(): Reference<I, M>;
      });
