// What watchers were pushed, in order. Whether each value ever existed is checked with the reads, in safety.mjs.
import { answered, groupBy } from './history.mjs';

/** Only an update that was lost and sent again, or that depends on a version, may leave and yet be confirmed. */
function checkNothingLeaves(before, after, updates, report) {
  const shown = new Set(after.result);
  const left = before.result.slice(before.version).filter((id) => !shown.has(id)).map((id) => updates.get(id));
  const owed = left.find((u) => u?.version && u.ifVersion === undefined && !(u.resent && !(u.placed?.endMs < before.endMs)));
  if (owed) report('watch-keeps-own-updates', owed.began, before, after);
}

export function checkWatches(records, updates, report) {
  for (const watch of groupBy(records, ({ watch }) => watch).values()) {
    const pushes = watch.filter(({ op }) => op === 'push');
    pushes.filter((push) => !answered(push) && push.status !== 'refused').forEach((push) => report('well-formed', push));
    const values = pushes.filter(answered);
    values.slice(1).forEach((after, i) => {
      const before = values[i];
      if (after.version < before.version) report('watch-never-backwards', before, after);
      else if (after.region === before.region) checkNothingLeaves(before, after, updates, report);
    });
    const end = watch.find(({ op }) => op === 'unwatch');
    const caughtUp = values.some(({ status, version }) => status === 'confirmed' && version >= end?.target);
    if (!caughtUp) report('watch-catches-up', values.at(-1), end);
  }
}
