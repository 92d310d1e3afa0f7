// What one socket, one caller or one region may rely on after what it has sent or been told of a multi-instance actor.
import { answered, checkRealTime, groupBy } from './history.mjs';

const bySocket = (attempts) => groupBy(attempts.filter(({ socket }) => socket !== undefined), ({ socket }) => socket).values();

/** No fault excuses anything here. A key that is sent again keeps the place of its first sending, even a refused one. */
export function checkSocketOrder(updates, report) {
  const firstSendings = [...updates.values()]
    .filter(({ version }) => version)
    .map(({ attempts, version }) => ({ ...attempts.find(({ op }) => op === 'write'), appliedAs: version }));
  for (const own of bySocket(firstSendings)) {
    own.sort((a, b) => a.sent - b.sent);
    own.slice(1).forEach((later, i) => later.appliedAs < own[i].appliedAs && report('socket-order', own[i], later));
  }
}

export function checkViewsNeverGoBack(attempts, updates, timeline, report) {
  const told = attempts.filter((attempt) => answered(attempt) && attempt.version !== undefined);
  const isConfirmedView = ({ op, view }) => op === 'read' && view === 'confirmed';
  const steps = (some) => some.map((answer) => ({ place: answer.version, start: isConfirmedView(answer) && answer, end: answer }));
  told.filter((read) => isConfirmedView(read) && read.version < read.minVersion).forEach((read) => report('never-less-than-told', read));
  for (const own of bySocket(told)) checkRealTime(steps(own), (first, second) => report('never-less-than-told', first, second));

  // A region saves a state before it shows it, and always before it gives the verdicts in it.
  const isVerdict = ({ id, status, region }) => id && status === 'confirmed' && updates.get(id).region === region;
  const isSaved = (answer) => isVerdict(answer) || (answer.op === 'read' && answer.view !== 'latest' && !timeline.mayBeUnsaved(answer));
  for (const own of groupBy(told, ({ region }) => region).values()) {
    checkRealTime(steps(own).map((step) => ({ ...step, end: isSaved(step.end) && step.end })), (first, second) => {
      if (timeline.leftBetween(first, second)) return;
      report(timeline.mayBeFromReplacedHost(second) ? 'note: older view in a failover' : 'region-never-back', first, second);
    });
  }
}
