// The checks of time and availability. A fault is {what, startMs, endMs, nodes?, silent?, links?}:
// `nodes` are hurt by it, and do not run at all if it is `silent`; `links` means between regions.
// `absent` marks the nodes of a region that has yet to join or has left, which is nobody's fault.
// `deletes` names a node that never comes back. With `frozenUntilMs`, the nodes' processes stand
// still until then with their connections open; then they resume, or with `dies` never answer.
// `clock` is {region, offsetMs}, for a node there whose wall clock is wrong.
// `stalls` names a region whose disks all stall while its node `dead` is killed. `leaves` names a region that will join again.
// `waits` names a region that restarted while cut off, and so serves only its multi-instance actors until that cut heals.
import { isCall, isFinal } from '../record/client.mjs';
import { groupBy } from './history.mjs';

const REFUSE_MS = 2000;
const VISIBLE_MS = 3000;
const GRACE_MS = 4000;
const RECOVER_MS = 10_000;
const WARM_UP_MS = 5000;
const FAILOVER_MS = 3000;
// A fault's span includes the commands that begin and end it.
const COMMAND_MS = 3000;
const JOURNAL_LATE_MS = 1000;
// Crafting takes 5 s, and a reminder may be a second late.
const LANTERN_DUE_MS = 6000;

const overlaps = (a, b, afterMs = 0) => a.startMs < b.endMs + afterMs && b.startMs < a.endMs;
const succeeded = (call) => call.status === 'tentative' || (isFinal(call) && !call.lost);
const percentile = (sorted, share) => Math.round(sorted[Math.floor((sorted.length - 1) * share)] ?? 0);
const sortNumbers = (numbers) => Float64Array.from(numbers).sort();
const percent = (part, whole) => `${((100 * part) / Math.max(1, whole)).toFixed(2)}% of ${whole}`;
// A purse under a minted key is called from every region, and moves.
const needsOnlyItsRegion = ({ type, key, view }) => (type === 'MultiLog' ? view !== 'latest' : type !== 'Purse' && key[0] === '~');

export class Timeline {
  constructor(run, faults) {
    this.run = run;
    this.faults = faults;
  }

  hurtNodes(region, span, afterMs) {
    const hurt = this.faults.filter((f) => overlaps(span, f, afterMs)).flatMap((f) => f.nodes ?? []);
    return new Set(hurt.filter((node) => node.startsWith(`${region}-`)));
  }

  /** How long a node had the call while its process ran, or null if it never had it or died with it. */
  heldMs(call) {
    const freezes = this.faults.filter((f) =>
      f.frozenUntilMs > call.startMs && f.startMs < call.endMs && f.nodes.includes(call.node));
    if (call.status === 'unsent' || (!call.code && freezes.some(({ dies }) => dies))) return null;
    return call.endMs - Math.max(call.startMs, ...freezes.map((f) => f.frozenUntilMs));
  }

  wrongClocks({ startMs }, { endMs }) {
    return this.faults.filter((f) => f.clock && overlaps({ startMs, endMs }, f)).map(({ clock }) => clock);
  }

  inFailover(span) {
    return this.hurtNodes(span.region, span, FAILOVER_MS).size > 0;
  }

  /** The spans in which a node of the answer's region ran though it was hurt, or had just been resumed. */
  #runningHurt(answer) {
    const runsAgain = (f) => f.frozenUntilMs && !f.dies && { ...f, startMs: f.frozenUntilMs - JOURNAL_LATE_MS };
    return this.faults
      .filter(({ nodes = [] }) => nodes.some((node) => node.startsWith(`${answer.region}-`)))
      .map((f) => (f.silent ? runsAgain(f) : f))
      .filter((running) => running && overlaps(answer, running, FAILOVER_MS));
  }

  /** Only such a node can answer after it was replaced. A sound node passes its answers on only as the fault begins or ends. */
  mayBeFromReplacedHost(answer) {
    const isInTheMiddle = (f) => answer.startMs > f.startMs + COMMAND_MS + FAILOVER_MS && answer.endMs < f.endMs - COMMAND_MS;
    return this.#runningHurt(answer).some((f) => f.silent || f.nodes.includes(answer.node) || !isInTheMiddle(f));
  }

  /** An answer waits for the journal, say the documents, "unless the store is slow or a second late". */
  mayPrecedeJournal(answer) {
    const lacksMajority = this.#exceedsAZone(answer.region, this.hurtNodes(answer.region, answer, FAILOVER_MS));
    return answer.endMs - answer.startMs >= JOURNAL_LATE_MS || lacksMajority || this.#runningHurt(answer).length > 0;
  }

  /** A state whose save is over a second late is shown unsaved. That takes most of a region's disks. */
  mayBeUnsaved(view) {
    return this.#exceedsAZone(view.region, this.hurtNodes(view.region, view, FAILOVER_MS));
  }

  leftBetween(first, second) {
    return this.faults.some((f) => f.leaves === first.region && overlaps({ startMs: first.startMs, endMs: second.endMs }, f));
  }

  #exceedsAZone(region, hurt) {
    return 3 * hurt.size > this.run.regions.find(({ name }) => name === region).nodes.length;
  }

  isHealthy(span) {
    const spoils = (f) => overlaps(span, f, RECOVER_MS) && (!f.absent || f.nodes[0].startsWith(`${span.region}-`));
    return span.startMs > WARM_UP_MS && !this.faults.some(spoils);
  }

  /** A region that has lost at most one zone, a third of its nodes, must serve through the rest. */
  mustServe(call) {
    const hurt = this.hurtNodes(call.region, call, GRACE_MS);
    return !hurt.has(call.node) && !this.#exceedsAZone(call.region, this.hurtNodes(call.region, call, RECOVER_MS));
  }
}

function answeredInTime(calls, stalls, timeline) {
  // A verdict that a socket pushes answers no request.
  const due = calls.filter((call) => !call.pushed && timeline.heldMs(call) !== null);
  const late = due.filter((call) => timeline.heldMs(call) > REFUSE_MS);
  const whileStalled = late.filter((c) => stalls.some((s) => s.region === c.region && overlaps(c, s)));
  const hadCores = (call) => !whileStalled.includes(call) && timeline.run.busy?.every((span) => !overlaps(call, span));
  const withCores = late.filter(hadCores);
  const worstMs = percentile(sortNumbers(due.map((call) => timeline.heldMs(call))), 1);
  return {
    name: 'answered-in-2s',
    // No slow machine explains such an answer.
    progress: withCores.length > 0,
    met: late.length === whileStalled.length && late.length <= due.length / 10_000,
    figures: `${late.length} of ${due.length} late (${whileStalled.length} while the caller itself stalled, ${withCores.length} with cores to spare), worst ${worstMs} ms`,
    examples: late.filter((_, i) => i % Math.ceil(late.length / 20) === 0),
  };
}

/** An update's lag in a region runs from its first confirmation to the last read there without it. */
function visibleInTime(calls, timeline) {
  const lags = [];
  const confirmed = calls.filter((call) => call.type === 'MultiLog' && call.version !== undefined);
  for (const actor of groupBy(confirmed, ({ key }) => key).values()) {
    const copies = groupBy(actor.filter((c) => c.op === 'read' && c.view !== 'latest'), (c) => c.region);
    let known = 0;
    for (const { version, endMs } of actor.sort((a, b) => a.endMs - b.endMs)) {
      const watched = timeline.isHealthy({ startMs: endMs, endMs: endMs + 2 * VISIBLE_MS });
      for (; known < version; known++) {
        for (const reads of watched ? copies.values() : []) {
          if (!reads.some((read) => read.startMs > endMs + VISIBLE_MS)) continue;
          const without = reads.filter((read) => read.version <= known && timeline.isHealthy(read));
          lags.push(Math.max(0, ...without.map((read) => read.startMs - endMs)));
        }
      }
    }
  }
  const sorted = sortNumbers(lags);
  const p99 = percentile(sorted, 0.99);
  const figures = `p99 ${p99} ms, worst ${percentile(sorted, 1)} ms, over ${lags.length} pairs of update and region`;
  return { name: 'visible-in-3s', met: p99 <= VISIBLE_MS, figures };
}

function remindersInTime(calls, timeline) {
  const due = [...groupBy(calls.filter((c) => c.role === 'crafter' && c.status === 'confirmed'), (c) => c.key).values()]
    .map((own) => [own.find(({ op }) => op === 'write'), own])
    .flatMap(([craft, own]) => own.filter((look) => look.op === 'read' && look.startMs > craft?.endMs + LANTERN_DUE_MS))
    .filter((look) => timeline.isHealthy({ ...look, startMs: look.startMs - LANTERN_DUE_MS }));
  const late = due.filter(({ result }) => !result.items.LANTERN);
  return { name: 'reminders-on-time', met: !late.length, figures: `${late.length} of ${due.length} over 1 s late`, examples: late.slice(0, 10) };
}

/** Judges the worst region, so that one which serves nothing cannot hide behind the others. */
function served(name, calls, least, progress = false) {
  const shareOf = (group) => group.filter(succeeded).length / group.length;
  const [region, worst = []] = [...groupBy(calls, (call) => call.region)]
    .sort(([, a], [, b]) => shareOf(a) - shareOf(b))[0] ?? [];
  const failed = worst.filter((call) => !succeeded(call));
  return {
    name,
    progress,
    met: worst.length ? shareOf(worst) >= least : !progress,
    figures: region ? `${percent(worst.length - failed.length, worst.length)} in the worst region, ${region}` : 'no call was due',
    examples: failed.filter((_, i) => i % Math.ceil(failed.length / 10) === 0),
  };
}

/**
 * While a region's disks stall, the copies that its living hosts have in memory serve on. From outside
 * it shows only that about two in three should, and that one which serves should not stop.
 */
function warmCopiesServe(fault, fresh) {
  const regulars = fresh.filter((c) => c.region === fault.stalls && c.key.includes('-regular') && c.node !== fault.dead);
  const warm = new Set(regulars.filter((c) => c.endMs < fault.startMs && succeeded(c)).map(({ key }) => key));
  const due = regulars.filter((c) => warm.has(c.key) && c.startMs > fault.deadMs + GRACE_MS && c.endMs < fault.stalledUntilMs);
  const copies = [...groupBy(due, ({ key }) => key).values()];
  const serving = copies.filter((own) => own.some(succeeded));
  const failed = serving.flat().filter((call) => !succeeded(call));
  return {
    name: 'warm-copies-serve',
    met: serving.length > 0.55 * copies.length && failed.length <= 0.005 * serving.flat().length,
    figures: `${percent(serving.length, copies.length)} copies served, and failed ${failed.length} of their ${serving.flat().length} calls`,
    examples: failed.slice(0, 10),
  };
}

/** A restart resets a node's counters, but not its log. Logs are at hand only if the cluster was local. */
function noAlarm(run, logs) {
  const count = (counter, line) => Math.max(run.countersAfter[counter], logs.split(line).length - 1);
  const mismatches = count('checksum_mismatch', /differs from its sequencer at version/);
  const crashes = count('shard_crashed', /shard \d+ failed in epoch/);
  return { name: 'no-alarm', progress: true, met: mismatches + crashes === 0, figures: `${mismatches} checksum mismatches, ${crashes} shard crashes` };
}

/** Only a request may move an actor. Restarts reset the counters, which can only hide moves. */
function noPingPong(run, calls) {
  const moves = run.countersAfter.handover_started - run.countersBefore.handover_started;
  const asked = calls.filter((call) => call.move && call.status !== 'unsent').length;
  return { name: 'no-ping-pong', progress: true, met: moves <= asked, figures: `${moves} handovers for ${asked} requests to move` };
}

function crowdSize(run, calls) {
  const confirmed = calls.filter((call) => call.key.includes('-crowd') && call.status === 'confirmed');
  const count = (some) => new Set(some.map(({ key }) => key)).size;
  const moved = count(confirmed.filter(({ move }) => move));
  return { name: 'crowd-size', met: moved >= run.leastCrowd, figures: `${count(confirmed)} actors claimed, ${moved} moved on request` };
}

/** Returns one finding for each check. Those marked `progress` hold on however slow a machine. */
export function checkService(records, timeline, logs = '') {
  const { run, faults } = timeline;
  const calls = records.filter((record) => isCall(record) && !record.readBack && !record.witness);
  const toDeletedNode = (c) => c.status === 'unsent' && faults.some((f) => f.deletes && f.deletes === c.node && c.endMs > f.endMs);
  const fresh = calls.filter((c) => c.op !== 'receipt' && !c.retry && !run.heirs?.[c.region] && !toDeletedNode(c));
  const untilHealed = (f) => ({ ...f, endMs: Math.max(...faults.filter((g) => g.startMs <= f.startMs && g.endMs >= f.endMs).map((g) => g.endMs)) });
  const waits = faults.filter((f) => f.waits).map(untilHealed);
  const mustWait = (c) => c.type !== 'MultiLog' && waits.some((f) => f.waits === c.region && overlaps(c, f));
  const local = fresh.filter((call) => needsOnlyItsRegion(call) && timeline.mustServe(call) && !mustWait(call));
  const during = (f) => local.filter((c) => c.startMs > f.startMs + GRACE_MS && c.endMs < f.endMs);
  return [
    answeredInTime(calls, records.filter(({ op }) => op === 'stall'), timeline),
    visibleInTime(calls, timeline),
    remindersInTime(calls, timeline),
    served('serves-when-healthy', fresh.filter((call) => timeline.isHealthy(call)), 0.995),
    ...faults.filter(({ absent }) => !absent).map((fault) => served(`serves-during ${fault.what}`, during(fault), 0.995)),
    ...faults.filter(({ stalls }) => stalls).map((fault) => warmCopiesServe(fault, fresh)),
    served('serves-at-the-end', fresh.filter((call) => call.startMs > run.stopMs - 5000), 0.5, true),
    noAlarm(run, logs),
    ...(Object.keys(run.heirs ?? {}).length || run.rejoins ? [] : [noPingPong(run, calls)]),
    ...(run.leastCrowd ? [crowdSize(run, calls)] : []),
  ];
}
