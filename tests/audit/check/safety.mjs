// The checks that allow no exception. Entries are unique and a list only grows, so the list read
// back at the end is the one order, and each answer names its place in it: nothing is searched for.
import { isFinal, isUnapplied } from '../record/client.mjs';
import { answered, checkRealTime, earliest, groupBy } from './history.mjs';
import { checkSocketOrder, checkViewsNeverGoBack } from './sessions.mjs';
import { checkWatches } from './watches.mjs';

export const CODES = { confirmed: [200], tentative: [200, 202], rejected: [409], refused: [429, 503], in_doubt: [504] };

/** Gathers all that was said about one id. */
function describeUpdate(id, attempts, timeline) {
  const sent = attempts.filter(({ op }) => op === 'write');
  const verdict = earliest(attempts.filter(isFinal), 'endMs');
  const open = sent.filter((attempt) => !isUnapplied(attempt) && !(attempt.startMs > verdict?.endMs));
  // If the host that took it was replaced, a second sending is accepted anew, at a later place.
  // On one socket it keeps its place.
  const resent = open.length > 1 && open.some(({ socket }) => socket === undefined) && timeline.inFailover({ ...open[0], endMs: open.at(-1).endMs });
  const accepted = earliest(sent.filter(answered), 'endMs');
  // Once every sending has been answered, none is left that could move it again.
  const lastAnswer = open.every(answered) && open.toSorted((a, b) => a.endMs - b.endMs).at(-1);
  const journaled = sent.filter((attempt) => answered(attempt) && !timeline.mayPrecedeJournal(attempt));
  return {
    id,
    attempts,
    region: earliest(sent, 'startMs').region,
    ifVersion: sent[0].ifVersion,
    // A refused attempt applied nothing, so the update cannot have happened before this one.
    began: earliest(sent.filter((attempt) => !isUnapplied(attempt)), 'startMs'),
    accepted,
    resent,
    // The answer after which its place among its region's updates can no longer change.
    placed: resent ? earliest([...journaled, lastAnswer, verdict].filter(Boolean), 'endMs') : accepted,
    verdict,
  };
}

function checkOutcomes({ attempts, verdict, ifVersion }, report) {
  // Once a socket has been given the verdict of an update without a key, its receipt may lack the result.
  const lacksOnlyResult = (other) => attempts[0].unkeyed && verdict.socket !== undefined && other.op === 'receipt' && other.result === null
    && other.status === 'confirmed' && verdict.status === 'confirmed' && other.version >= verdict.version;
  for (const other of attempts.filter(isFinal)) {
    const same = other.status === verdict.status && other.result === verdict.result;
    if (!same || other.version !== verdict.version) report(lacksOnlyResult(other) ? 'note: receipt without its result' : 'first-outcome', verdict, other);
  }
  if (verdict?.status === 'confirmed') {
    if (verdict.result !== verdict.version) report('one-order', verdict);
    if (ifVersion !== undefined && verdict.version !== ifVersion + 1) report('if-version', verdict);
  }
  for (const tentative of attempts.filter((a) => a.op === 'write' && a.status === 'tentative')) {
    const resolved = attempts.some((a) => a.receipt === tentative.receipt && isFinal(a) && !a.readBack);
    if (!resolved && !tentative.readBack) report('receipt-resolved', tentative, attempts.at(-1));
  }
}

/** Gives each update its version in a list, or reports why the list cannot be right. */
function placeInList(updates, last, report) {
  last.result.forEach((id, index) => {
    const update = updates.get(id);
    if (!update) return report('nothing-invented', { ...last, entry: id });
    if (update.version) return report('applied-once', update.began, last);
    update.version = index + 1;
    if (!update.began) report('refused-unapplied', update.attempts[0], last);
    if (update.verdict?.status === 'rejected') report('rejected-unapplied', update.verdict, last);
    if (update.ifVersion !== undefined && update.ifVersion !== index) report('if-version', update.began);
  });
  for (const { verdict, version } of updates.values()) {
    if (verdict?.status !== 'confirmed' || verdict.version === version) continue;
    report(version ? 'one-order' : 'never-lost', verdict, last);
  }
}

/** A counter does not say who raised it, so updates still in doubt fill the gaps, earliest first. */
function placeInCounter(updates, last, report) {
  const taken = new Map();
  const doubtful = [];
  for (const update of updates.values()) {
    const { verdict, began } = update;
    if (!verdict && began) doubtful.push(update);
    if (verdict?.status !== 'confirmed') continue;
    if (taken.has(verdict.version)) report('one-order', taken.get(verdict.version), verdict);
    if (verdict.version > last.result) report('never-lost', verdict, last);
    taken.set((update.version = verdict.version), verdict);
  }
  doubtful.sort((a, b) => b.began.startMs - a.began.startMs);
  for (let version = 1; version <= last.result; version++) {
    if (taken.has(version)) continue;
    if (!doubtful.length) return report('applied-once', last);
    doubtful.pop().version = version;
  }
}

function checkPrefix(read, last, report) {
  if (read.type === 'Counter') {
    if (read.result !== read.version) report('prefix', read);
    return;
  }
  const length = read.result.length;
  let sound = read.status === 'confirmed' ? length === read.version : length >= read.version;
  for (let i = 0; sound && i < read.version; i++) sound = read.result[i] === last.result[i];
  if (!sound) report('prefix', read, last);
}

function checkTentativeView(read, updates, own, timeline, report) {
  const suffix = read.result.slice(read.version).map((id) => updates.get(id));
  const isOwn = (u) => u?.region === read.region && u.began?.startMs < read.endMs;
  if (!suffix.every(isOwn)) return report('own-suffix', read);
  const shown = new Set(suffix);
  if (shown.size < suffix.length || suffix.some((u) => u.version <= read.version)) {
    return report('applied-once', read);
  }
  // What a failing host showed before journaling it may die with it, and start anew when it is sent again.
  const failing = timeline.inFailover(read);
  const shaky = failing && timeline.mayPrecedeJournal(read);
  const isFixed = (u) => !u.resent && u.accepted?.endMs <= read.endMs;
  const binding = suffix.filter((u) => u.version && (!shaky || isFixed(u)));
  const versions = binding.map(({ version }) => version);
  if (versions.some((version, i) => version < versions[i - 1])) report('submission-order', read);
  const steps = suffix.map((u, place) => ({ place, start: u.began, end: u.placed }));
  checkRealTime(steps, (first, second) => report('submission-order', read, first, second));

  // A conditional update may fail in a view and still be confirmed, so it need not show.
  const hidden = own.filter((u) => u.version > read.version && u.ifVersion === undefined && !shown.has(u));
  const skipped = hidden.find(({ version }) => version < versions.at(-1));
  // A watch's value may be a little older than a query's.
  const missing = hidden.filter(({ accepted }) => read.op === 'read' && accepted?.endMs < read.startMs);
  const isExcused = (u) => failing && (!(u.placed?.endMs < read.startMs) || timeline.mayBeFromReplacedHost(read));
  const owed = missing.find((u) => !isExcused(u));
  if (skipped) report('own-updates-shown', skipped.began, read);
  else if (owed) report('own-updates-shown', owed.accepted, read);
  else if (missing.length) report('note: own update hidden in a failover', missing[0].accepted, read);
}

/** Checks all attempts on one list or counter, and all that its watchers recorded. */
export function checkActor(attempts, watching, timeline, report) {
  const multi = attempts[0].type === 'MultiLog';
  for (const attempt of attempts.filter(({ code }) => code)) {
    const { status, code, op, view } = attempt;
    const mayBeTentative = multi && (op !== 'read' || view === 'tentative');
    const fits = status === 'tentative' ? mayBeTentative : status !== 'rejected' || op !== 'read';
    if (!fits || !CODES[status]?.includes(code)) report('well-formed', attempt);
  }
  const byId = groupBy(attempts.filter(({ id }) => id), ({ id }) => id);
  const updates = new Map([...byId].map(([id, group]) => [id, describeUpdate(id, group, timeline)]));
  updates.forEach((update) => checkOutcomes(update, report));

  const reads = [...attempts.filter(({ op }) => op === 'read'), ...watching].filter(answered);
  const isLinearizable = (read) => read.op === 'read' && (!multi || read.view === 'latest');
  const last = reads.findLast((read) => read.readBack && isLinearizable(read));
  if (!last) return report('read-back', attempts.findLast((a) => a.readBack) ?? attempts[0]);
  (last.type === 'Counter' ? placeInCounter : placeInList)(updates, last, report);
  reads.forEach((read) => checkPrefix(read, last, report));

  // Update v sits at 2v, and a read of it at 2v + 1. A copy's read may be old, but not early.
  const applied = [...updates.values()].filter(({ version }) => version);
  const steps = [
    ...applied.map((u) => ({ place: 2 * u.version, start: u.began, end: u.verdict })),
    ...reads.map((r) => ({ place: 2 * r.version + 1, start: isLinearizable(r) && r, end: r })),
  ];
  checkRealTime(steps, (first, second) => report('linearizable', first, second));
  checkWatches(watching, updates, report);
  if (!multi) return;

  checkSocketOrder(updates, report);
  checkViewsNeverGoBack(attempts, updates, timeline, report);

  const byRegion = groupBy(applied, ({ region }) => region);
  for (const own of byRegion.values()) {
    const inOrder = own.map((u) => ({ place: u.version, start: u.began, end: u.placed }));
    checkRealTime(inOrder, (first, second) => report('submission-order', first, second));
  }
  const views = reads.filter(({ view }) => view === 'tentative');
  views.forEach((read) => checkTentativeView(read, updates, byRegion.get(read.region) ?? [], timeline, report));
  const copies = attempts.filter((a) => a.readBack && a.view === 'tentative');
  for (const tries of groupBy(copies, ({ region }) => region).values()) {
    const view = tries.at(-1);
    if (view.status !== 'confirmed' || view.version !== last.version) report('copies-converge', view, last);
  }
}
