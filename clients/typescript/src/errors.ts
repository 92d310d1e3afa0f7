/** Why a call did not succeed. The subclass tells what may be done about it. */
export class TernError extends Error {}

/** Not applied, and never will be. */
export class Rejected extends TernError {
  override name = "Rejected";

  /** @param lost its host died, or a later update overtook it. No actor objected, so it may be made anew. */
  constructor(
    reason: string,
    readonly lost = false,
  ) {
    super(reason);
  }
}

/** Not applied by any attempt that there was time for. Safe to make again. */
export class Refused extends TernError {
  override name = "Refused";
}

/** May or may not be applied. Calling again with this idempotency key tells which. */
export class InDoubt extends TernError {
  override name = "InDoubt";

  constructor(
    reason: string,
    readonly idempotencyKey?: string,
  ) {
    super(reason);
  }
}

/** The request or its token is wrong, and the message says how to mend it. */
export class Invalid extends TernError {
  override name = "Invalid";
}

/** The call is confirmed, but its result is no longer kept. Do not make it again. */
export class ResultDropped extends TernError {
  override name = "ResultDropped";

  /** @param version of the actor, which has the update. */
  constructor(readonly version: number) {
    super("the call is confirmed, but its result is no longer kept; read the actor");
  }
}

/** The call has run, but another build made its result, which lacks a field. Do not make it again. */
export class UnreadableResult extends TernError {
  override name = "UnreadableResult";

  /** @param version of the actor, which has the update. */
  constructor(
    field: string,
    readonly version: number,
  ) {
    super(`the call has run, but its result lacks ${field}; write the types again for the actors' build`);
  }
}
