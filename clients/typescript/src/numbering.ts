import { randomName } from "./wire.js";

const MOST_ACTORS = 4096;
/** A single-instance actor refuses a player's number that is so far above its floor. */
const MOST_ABOVE_FLOOR = 512;

/** What a key says of the node that it is first sent to. */
export interface KeyTarget {
  regionId: number;
  /** Absent if the node pools no updates. */
  pool?: string;
  timeMs?: number;
}

/** One update's place among its client's updates of one actor. */
export interface Numbered {
  /** Its idempotency key, for the node that is to take it. It stays the same while the node does. */
  key(target: KeyTarget): string;
  end(inDoubt: boolean): void;
}

interface Counter {
  readonly stream: string;
  next: number;
  /** In ascending order. */
  readonly open: Set<number>;
}

/**
 * Numbers updates, so that an actor keeps one record for this client and not one for each update.
 * Each key also tells the floor, below which the actor may forget this stream's outcomes.
 * That of a multi-instance actor names a page of the node's pool too, so that a crowded one need keep no record at all.
 */
export class Numbering {
  /** By actor, least recently used first. */
  private readonly counters = new Map<string, Counter>();
  private stream = newStream();
  private highest = 0;

  /** Nothing, if the actor would refuse the number. */
  next(actor: string, multi: boolean): Numbered | undefined {
    const counter = this.counterOf(actor);
    const [floor = counter.next] = counter.open;
    if (!multi && counter.next - floor >= MOST_ABOVE_FLOOR) return undefined;
    const number = counter.next++;
    counter.open.add(number);
    this.highest = Math.max(this.highest, number);
    let named: string | undefined;
    let page = "";
    return {
      key: ({ regionId, pool, timeMs }) => {
        if (multi && pool !== named) {
          named = pool;
          page = pool === undefined || timeMs === undefined ? "" : `.${pool}.${Math.floor(timeMs / 1000)}`;
        }
        return `tern#${regionId}.${counter.stream}.${number}.${floor}${page}`;
      },
      end: (inDoubt) => (inDoubt ? this.retire(actor, counter) : counter.open.delete(number)),
    };
  }

  private counterOf(actor: string): Counter {
    const known = this.counters.get(actor);
    this.counters.delete(actor);
    for (const [other, { open }] of this.counters) {
      if (this.counters.size < MOST_ACTORS) break;
      if (open.size === 0) this.counters.delete(other);
    }
    const counter = known ?? { stream: this.stream, next: this.highest + 1, open: new Set<number>() };
    this.counters.set(actor, counter);
    return counter;
  }

  /** A key in doubt may be asked after for 15 minutes, so no floor of its stream may pass it. */
  private retire(actor: string, counter: Counter): void {
    if (this.counters.get(actor) === counter) this.counters.delete(actor);
    if (this.stream === counter.stream) this.stream = newStream();
  }
}

function newStream(): string {
  return randomName().slice(0, 16);
}
