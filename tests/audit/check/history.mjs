// Ways to look at a list of attempts, for all the checks.
export function groupBy(items, keyOf) {
  const groups = new Map();
  for (const item of items) groups.get(keyOf(item))?.push(item) ?? groups.set(keyOf(item), [item]);
  return groups;
}

export const byActor = (items) => groupBy(items, ({ type, key }) => `${type}/${key}`);
export const earliest = (items, field) => items.reduce((a, b) => (!a || b[field] < a[field] ? b : a), undefined);
export const answered = ({ status }) => status === 'confirmed' || status === 'tentative';

/** Reports each step whose place is before that of a step which had ended when it began. */
export function checkRealTime(steps, report) {
  const ended = steps.filter(({ end }) => end).sort((a, b) => a.end.endMs - b.end.endMs);
  let next = 0;
  let furthest;
  for (const step of steps.filter(({ start }) => start).sort((a, b) => a.start.startMs - b.start.startMs)) {
    for (; next < ended.length && ended[next].end.endMs < step.start.startMs; next++) {
      if (!furthest || ended[next].place > furthest.place) furthest = ended[next];
    }
    if (furthest?.place > step.place) report(furthest.end, step.start);
  }
}
