import { Invalid, Refused, Rejected } from "./errors.js";
import type { Reading, Watch } from "./types.js";

/** The end of an actor's `EventLog`. */
export interface Events<E> {
  /** The number of the latest event, or 0 if there has been none. */
  last: number;
  /** Those up to it, the oldest first. */
  events: E[];
  /** For the latest events, something by which a follower knows each again. */
  stamps?: number[];
}

/** In place of a number: the latest event, and those just before it. */
export const RECENT = -1;

const RETRY_MS = 500;
const WENT_BACK = "the log has gone back, as after a restore or a promotion; follow it anew, from 0";

/**
 * Gives a listener each event after a number, once and in order. If the log has dropped some, the
 * numbers jump. It ends as `Invalid` if a restore or a promotion takes back an event that it has given.
 *
 * @param query one that returns `EventLog.after`, such as `room.chat`. That of a multi-instance
 *   actor must be in the confirmed view.
 * @param watching the same query, such as `room.watching().chat`
 * @param after 0 for all that the log has, or `RECENT`
 */
export function follow<E>(
  query: (after: number) => Promise<Events<E>>,
  watching: (after: number, listener: (reading: Reading<Events<E>>) => void) => Watch,
  after: number,
  listener: (event: E, number: number) => void,
): Watch {
  let seen = after;
  let seenStamp: number | undefined;
  let announced = 0;
  let asking = false;
  let over = false;
  let fail: (failure: unknown) => void;

  const tell = ({ last, events, stamps = [] }: Events<E>) => {
    const stampOf = (number: number) => stamps[stamps.length - 1 - (last - number)];
    if (seenStamp !== undefined && (stampOf(seen) ?? seenStamp) !== seenStamp) {
      throw new Invalid(WENT_BACK);
    }
    events.forEach((event, index) => {
      const number = last - events.length + 1 + index;
      if (number > seen && !over) listener(event, number);
    });
    if (last >= seen) {
      seen = last;
      seenStamp = stampOf(last);
    }
  };

  const catchUp = async () => {
    asking = true;
    while (seen < announced && !over) {
      await query(seen).then(tell, (failure) => {
        if (failure instanceof Rejected && failure.message === WENT_BACK) throw new Invalid(WENT_BACK);
        if (!(failure instanceof Refused)) throw failure;
        return new Promise((resume) => setTimeout(resume, RETRY_MS));
      });
    }
    asking = false;
  };

  const watch = watching(RECENT, ({ result, tentative }) => {
    if (tentative) {
      throw new Invalid('tentative events may change their numbers; follow withView("confirmed")');
    }
    if (result.last < announced) throw new Invalid(WENT_BACK);
    announced = result.last;
    if (seen < 0 || result.last - result.events.length <= seen) tell(result);
    else if (!asking) catchUp().catch(fail);
  });
  const close = () => {
    over = true;
    watch.close();
  };
  const ended = new Promise<void>((resolve, reject) => {
    fail = reject;
    watch.ended.then(resolve, reject);
  });
  return { ended: ended.finally(close), close };
}
