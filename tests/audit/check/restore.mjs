// What was read after a restore, against the true history, which the read-back gave before the disaster.
import { isFinal, isUnapplied } from '../record/client.mjs';
import { byActor, earliest, groupBy } from './history.mjs';

const isConfirmed = ({ status }) => status === 'confirmed';
const same = (a, b) => JSON.stringify(a) === JSON.stringify(b);

/** The lost region cannot have owned an actor that was born elsewhere, and that it never pulled. */
function livedElsewhere(history, lost) {
  const own = history.filter(({ region }) => region === lost);
  const born = earliest(history.filter((call) => call.op === 'write' && isConfirmed(call)), 'endMs');
  return lost && !history[0].party && born && own.every(({ move, startMs }) => !move && startMs > born.endMs);
}

function checkState(history, back, { backupStartMs, backupEndMs, lost }, report) {
  const last = history.findLast((call) => call.readBack && call.op === 'read' && call.view !== 'tentative');
  if (back.status === 'rejected') {
    if (last?.status !== 'rejected') report('restore-invents-nothing', last, back);
    return;
  }
  const isSaved = (call) => call.endMs < backupStartMs && call.version !== undefined;
  const newer = history.find((call) => isSaved(call) && (call.version > back.version || call.method === 'closeAccount'));
  if (newer) report('backup-holds-confirmed', newer, back);
  if (livedElsewhere(history, lost) && back.version !== last?.version) report('survivor-loses-nothing', last, back);
  // Letters and reminders go on after a restore, so a player may come to a state that it never had.
  if (back.party) return;
  const expected = back.type === 'Counter' ? Math.min(back.version, last?.result) : last?.result?.slice(0, back.version);
  if (!same(back.result, expected)) report('restore-invents-nothing', last, back);
  const couldBeSaved = new Set(history.filter((c) => c.id && !isUnapplied(c) && c.startMs < backupEndMs).map(({ id }) => id));
  if (!lost && back.version > couldBeSaved.size) report('restore-invents-nothing', back);
}

/** An update that the restore may have undone is repeated. If that is confirmed, the list must hold it, at that place and once. */
function checkUndone(attempts, report) {
  const list = attempts.findLast((call) => call.op === 'read' && isConfirmed(call));
  for (const tries of groupBy(attempts.filter(({ id }) => id), ({ id }) => id).values()) {
    const repeat = tries.at(-1);
    if (!list) return report('read-back', attempts.at(-1));
    const places = list.result.flatMap((id, index) => (id === repeat.id ? [index + 1] : []));
    if (places.length > 1) report('applied-once', repeat, list);
    else if (isConfirmed(repeat) && places[0] !== repeat.version) report('confirmed-repeat-applied', repeat, list);
    else if (!isConfirmed(repeat) && repeat.type === 'SingleLog') report('call-resolved', repeat);
  }
}

export function checkRestore(restore, calls, restored, report) {
  byActor(restored.filter(({ undone }) => undone)).forEach((attempts) => checkUndone(attempts, report));
  const after = byActor(restored.filter(({ undone }) => !undone));
  for (const [actor, history] of byActor(calls.filter(({ type }) => type !== 'Treasury'))) {
    const attempts = after.get(actor) ?? [];
    const back = attempts.find((call) => call.op === 'read' && call.view !== 'tentative' && isFinal(call));
    if (!back) {
      report('read-back', attempts.at(-1) ?? restore);
      continue;
    }
    checkState(history, back, restore, report);
    for (const tries of groupBy(attempts.filter(({ view }) => view === 'tentative'), ({ region }) => region).values()) {
      if (!isConfirmed(tries.at(-1)) || !same(tries.at(-1).result, back.result)) report('copies-converge', tries.at(-1), back);
    }
    for (const repeat of attempts.filter((call) => call.id && isFinal(call))) {
      const first = history.find((call) => call.id === repeat.id && isFinal(call));
      if (repeat.version !== first.version || !same(repeat.result, first.result)) report('first-outcome', first, repeat);
    }
  }
}
