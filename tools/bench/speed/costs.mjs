// Turns samples into what a call costs.
import { sum } from './sample.mjs';

/**
 * @typedef {import('./sample.mjs').Sample} Sample
 * @typedef {{ from: Sample, to: Sample, callsPerSecond: number, onTimePct: number }} Span
 */

/** Threads that come and go are the store's, so the time of those that have ended counts here. */
const FOLDS = 'folds, merges';
const REST = 'rest';
/** @type {[string, RegExp][]} By the 15 characters that Linux keeps of a thread's name. The first match counts. */
const KINDS = [
  ['host loops', /^tern-loop-\d{1,2}$/],
  ['store loop', /^tern-loop-1000$/],
  ['guest and directory loops', /^tern-loop-100/],
  ['shipper', /^tern-loop-11/],
  ['logs', /^JRaft-LogM/],
  ['applying', /^JRaft-FSM/],
  ['readers', /^tern-store-read/],
  [FOLDS, /^(rocksdb|raft-background|tern-store-)/],
  ['collector', /^(G1|GC Thr|VM Thr)/],
  ['JIT', /^C[12] Comp/],
  ['wire', /^wire/],
];
/** A node that has run for long, on a real network, has neither. */
const LEFT_OUT = ['JIT', 'wire'];

/** @type {[string, string[]][]} */
const METRICS = [
  ['commits', ['tern_host_commit_total']],
  ['checks', ['tern_host_read_check_total', 'tern_host_fence_check_total']],
  ['socketWrites', ['tern_socket_writes_total']],
  ['visits', ['tern_host_actor_visited_total']],
  ['bytesCommitted', ['tern_host_commit_bytes_total']],
  ['bytesSent', ['tern_sent_bytes_total']],
  ['bytesAllocated', ['jvm_gc_memory_allocated_bytes_total']],
];

const kindOf = (/** @type {string} */ thread) => KINDS.find(([, pattern]) => pattern.test(thread))?.[0] ?? REST;
const secondsOf = (/** @type {Span} */ { from, to }) => to.seconds - from.seconds;
const callsOf = (/** @type {Span} */ span) => span.callsPerSecond * secondsOf(span);

/** What one kind of thread, or with none named all of them, added to a figure in a span. */
function growth(/** @type {Span} */ { from, to }, /** @type {'ranNs' | 'waitedNs' | 'wakeUps'} */ figure, kind = '') {
  return sum([...to.threads].filter(([, { name }]) => !kind || kindOf(name) === kind)
    .map(([id, thread]) => thread[figure] - (from.threads.get(id)?.[figure] ?? 0)));
}

/** Each kind of thread's share, dearest first. */
export function costsByThread(/** @type {Span[]} */ spans) {
  const total = (/** @type {(span: Span) => number} */ part) => sum(spans.map(part));
  const endedNs = total((span) => span.to.cpuNs - span.from.cpuNs - growth(span, 'ranNs'));
  return [...KINDS.map(([kind]) => kind), REST].map((kind) => ({
    kind,
    micros: (total((span) => growth(span, 'ranNs', kind)) + (kind === FOLDS ? endedNs : 0)) / 1e3 / total(callsOf),
    wakeUps: total((span) => growth(span, 'wakeUps', kind)) / total(callsOf),
    coresWaitedFor: total((span) => growth(span, 'waitedNs', kind)) / 1e9 / total(secondsOf),
  })).sort((a, b) => b.micros - a.micros);
}

/** From `micros` on, all but `commitMs` are for one call. */
export function costs(/** @type {Span[]} */ spans) {
  const calls = sum(spans.map(callsOf));
  const onTimePct = sum(spans.map((span) => callsOf(span) * span.onTimePct)) / calls;
  const metric = (/** @type {string} */ name) => sum(spans.map(({ from, to }) => (to.metrics.get(name) ?? 0) - (from.metrics.get(name) ?? 0)));
  const own = costsByThread(spans).filter(({ kind }) => !LEFT_OUT.includes(kind));
  const micros = sum(own.map((it) => it.micros));
  return {
    callsPerSecond: calls / sum(spans.map(secondsOf)),
    onTimePct,
    onTimeCallsPerCoreSecond: (1e4 * onTimePct) / micros,
    micros,
    wakeUps: sum(own.map((it) => it.wakeUps)),
    syncs: sum(spans.map(({ from, to }) => to.syncs - from.syncs)) / calls,
    ...Object.fromEntries(METRICS.map(([count, names]) => [count, sum(names.map(metric)) / calls])),
    commitMs: metric('tern_host_commit_micros_total') / 1e3 / Math.max(1, metric('tern_host_commit_total')),
  };
}

/** A table for people, and a last line for programs. */
export function report(/** @type {Span[]} */ spans) {
  const row = (/** @type {string} */ name, /** @type {string[]} */ cells) => name.padEnd(26) + cells.map((it) => it.padStart(18)).join('');
  const rounded = (/** @type {string} */ _, /** @type {unknown} */ it) => (typeof it === 'number' ? Number(it.toFixed(it < 10 ? 3 : 1)) : it);
  return [
    row('threads', ['µs a call', 'wake-ups a call', 'cores waited for']),
    ...costsByThread(spans).map((it) => row(it.kind, [it.micros.toFixed(2), it.wakeUps.toFixed(3), it.coresWaitedFor.toFixed(2)])),
    `µs a call in each span: ${spans.map((span) => costs([span]).micros.toFixed(1)).join(' ')}`,
    `on time in each span: ${spans.map((span) => span.onTimePct.toFixed(1)).join(' ')}`,
    `RESULT ${JSON.stringify(costs(spans), rounded)}`,
  ].join('\n');
}
