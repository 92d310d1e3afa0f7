import { Invalid, Refused } from "./errors.js";
import type { Reading, Watch } from "./types.js";

/** The end of an actor's `EventLog`. */
export interface Events<E> {
  /** The number of the latest event, or 0 if there has been none. */
  last: number;
  /** Those up to it, the oldest first. */
  events: E[];
}

/** In place of a number: the latest event, and those just before it. */
export const RECENT = -1;

const RETRY_MS = 500;

/**
 * Gives a listener each event after a number, once and in order. If the log has dropped some, the
 * numbers jump.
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
  let announced = after;
  let asking = false;
  let over = false;
  let fail: (failure: unknown) => void;

  const tell = ({ last, events }: Events<E>) => {
    events.forEach((event, index) => {
      const number = last - events.length + 1 + index;
      if (number > seen && !over) listener(event, number);
    });
    seen = Math.max(seen, last);
  };

  const catchUp = async () => {
    asking = true;
    while (seen < announced && !over) {
      await query(seen).then(tell, (failure) => {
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
