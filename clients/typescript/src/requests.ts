import { backoffMs } from "./connection.js";
import { InDoubt, Invalid, Refused, type TernError } from "./errors.js";
import type { Confirmed, Reading, Tentative } from "./types.js";
import { failureOf, type Frame, type Reply } from "./wire.js";

/** A request's way to whichever node the client is connected to. */
export interface Line {
  /** Sends nothing while there is no connection. */
  send(frame: Frame): void;
  /** The region that the connection leads to just now. */
  region(): number | undefined;
  /** Forgets the request. */
  end(): void;
}

/** Something that the client carries from one connection to the next, until it ends. */
export abstract class Request {
  private failures = 0;
  private retry?: ReturnType<typeof setTimeout>;

  constructor(protected readonly line: Line) {}

  /** Sends, or sends again. */
  abstract attempt(): void;
  abstract receive(reply: Reply): void;
  abstract fail(failure: TernError): void;

  /** Says that no reply will come to what was sent. */
  dropped(): void {
    clearTimeout(this.retry);
  }

  protected attemptLater(): void {
    clearTimeout(this.retry);
    this.retry = setTimeout(() => this.attempt(), backoffMs(++this.failures));
  }

  protected end(): void {
    clearTimeout(this.retry);
    this.line.end();
  }
}

/** A promise and the means to settle it. It is no error if nobody awaits it. */
class Promised<T> {
  resolve!: (value: T) => void;
  reject!: (failure: unknown) => void;
  readonly promise = new Promise<T>((resolve, reject) => Object.assign(this, { resolve, reject }));

  constructor() {
    this.promise.catch(() => {});
  }
}

/** What makes a call safe to repeat. */
export interface Repeating {
  /** Absent for a request that changes nothing. */
  idempotencyKey?: string;
  /** Whether the key holds only within the region that first saw it. */
  regional?: boolean;
  /** Present from the start if the call was made before, and only its verdict is wanted. */
  receipt?: string;
}

/** A request with one outcome, which for a tentative update comes after a first answer. */
export class Call extends Request {
  readonly first = new Promised<Reply>();
  readonly last = new Promised<Reply>();
  private readonly deadline: ReturnType<typeof setTimeout>;
  private receipt?: string;
  private sentTo?: number;
  private inFlight = false;
  private doubtful = false;
  private trouble = "no node could be reached";

  constructor(
    line: Line,
    private readonly frame: Frame,
    private readonly repeating: Repeating,
    timeoutMs: number,
  ) {
    super(line);
    this.receipt = repeating.receipt;
    this.deadline = setTimeout(() => this.fail(new Refused(this.trouble)), timeoutMs);
  }

  attempt(): void {
    const region = this.line.region();
    if (!region) return;
    if (this.receipt) {
      this.line.send({ op: "follow", receipt: this.receipt });
    } else if (this.doubtful && this.repeating.regional && region !== this.sentTo) {
      this.fail(new Refused("only the region that was called can tell what became of this call"));
    } else {
      this.line.send(this.frame);
      this.inFlight = true;
      this.sentTo = region;
    }
  }

  receive(reply: Reply): void {
    this.inFlight = false;
    if (reply.status === "refused" || reply.status === "in_doubt") {
      this.doubtful ||= reply.status === "in_doubt";
      this.trouble = reply.reason ?? reply.status;
      this.attemptLater();
    } else if (reply.status === "rejected" || reply.status === "invalid") {
      this.fail(failureOf(reply));
    } else if (reply.receipt) {
      // From here on the verdict is awaited for as long as it takes, as through a partition.
      clearTimeout(this.deadline);
      this.receipt = reply.receipt;
      this.doubtful = true;
      this.first.resolve(reply);
    } else {
      this.end();
      this.first.resolve(reply);
      this.last.resolve(reply);
    }
  }

  override dropped(): void {
    super.dropped();
    this.doubtful ||= this.inFlight;
    this.inFlight = false;
  }

  /** Only a rejection says anything of the attempts that went unanswered. */
  fail(failure: TernError): void {
    const { idempotencyKey } = this.repeating;
    const open = idempotencyKey !== undefined && (this.doubtful || this.inFlight);
    const undecided = failure instanceof Refused || failure instanceof Invalid;
    const told = open && undecided ? new InDoubt(failure.message, idempotencyKey) : failure;
    this.end();
    this.first.reject(told);
    this.last.reject(told);
  }

  async confirmed<T>(): Promise<Confirmed<T>> {
    const { result, version = 0 } = await this.last.promise;
    return { result: result as T, version };
  }

  async tentative<T>(): Promise<Tentative<T>> {
    const { result, version = 0, objection, receipt } = await this.first.promise;
    const verdict = this.confirmed<T>();
    verdict.catch(() => {});
    return { result: result as T | null, version, objection, receipt, verdict };
  }

  protected override end(): void {
    clearTimeout(this.deadline);
    super.end();
  }
}

export function readingOf<T>({ result, version = 0, status, staleMs = 0 }: Reply): Reading<T> {
  return { result: result as T, version, tentative: status === "tentative", staleMs };
}

/** A watch. It names the last value that it was given, so no node can take it backwards. */
export class Watching extends Request {
  readonly ended = new Promised<void>();
  private mark?: string;

  constructor(
    line: Line,
    private readonly frame: Frame,
    private readonly listener: (reading: Reading<unknown>) => void,
  ) {
    super(line);
  }

  attempt(): void {
    this.line.send({ ...this.frame, after: this.mark });
  }

  receive(reply: Reply): void {
    if (reply.mark) {
      this.mark = reply.mark;
      this.tell(readingOf(reply));
    } else if (reply.status === "refused") {
      this.attemptLater();
    } else {
      this.fail(failureOf(reply));
    }
  }

  fail(failure: unknown): void {
    this.ended.reject(failure);
    this.close();
  }

  close(): void {
    this.line.send({ op: "unwatch" });
    this.end();
    this.ended.resolve();
  }

  private tell(reading: Reading<unknown>): void {
    try {
      this.listener(reading);
    } catch (failure) {
      this.fail(failure);
    }
  }
}
