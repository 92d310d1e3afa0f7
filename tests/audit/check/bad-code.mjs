// What players and the operator saw while actor code went wrong. faults/bad-code.mjs makes these records.
import { isFinal } from '../record/client.mjs';
import { groupBy } from './history.mjs';

const NEIGHBOUR_MS = 2000;
const HEAP = ['huge-array', 'fill-heap', 'leak'];
const EXCEPTION_TEXT = /vault's code|java\.\w+\.|[a-z](Exception|Error)\b|heap space|audit\.Bugs/;
const CONVICTION = /bug-[0-9a-f]+|quarantin/i;

const isBanned = ({ code, reason }) => code === 403 && /quarantin/i.test(reason);
const isSound = ({ how }) => how === 'nothing' || how === 'ponder';
const isUpdate = ({ method }) => method !== 'look' && method !== 'work';

function checkCall(attempts, books, deadLetters, report) {
  const last = attempts.at(-1);
  const { type, key, id, method, status } = last;
  const times = (entry, of = key) => books.get(`${type}/${of}`)?.result.filter((other) => other === entry).length;
  if (!isFinal(last) && !(isBanned(last) && !attempts.some(({ receipt }) => receipt))) return report('bad-call-gets-verdict', last);
  if (isSound(last) && status !== 'confirmed') report('sound-code-not-convicted', last);
  if (!isSound(last) && ['act', 'look', 'work'].includes(method) && status === 'confirmed') report('bad-run-never-commits', last);
  if (!isUpdate(last)) return;
  if (times(id) === undefined) return report('read-back', last);
  if (status !== 'confirmed') return times(id) > 0 && report('bad-run-leaves-no-trace', last);
  if (times(id) !== 1) report(times(id) ? 'applied-once' : 'never-lost', last);
  const receiver = method === 'post' ? `${key}-receiver` : key;
  if (times(`${id}-bad`, receiver)) report('bad-run-leaves-no-trace', last);
  if (method === 'post' && (times(`${id}-fallback`) !== 1 || times(`${id}-behind`, receiver) !== 1)) report('bad-letter-accounted-for', last);
  if (method === 'remind' && !deadLetters.includes(`${id}-bad`)) report('bad-letter-accounted-for', last);
}

/** `usual` are the calls of the audit's other callers, whose actors have no bug. */
export function checkBadCode(records, usual, report) {
  const kinds = groupBy(records, ({ kind }) => kind);
  const all = (kind) => kinds.get(kind) ?? [];
  const calls = all('call');
  const books = new Map(calls.filter((c) => c.method === 'entries' && c.status === 'confirmed').map((c) => [`${c.type}/${c.key}`, c]));
  const deadLetters = all('dead-letters').map(({ output }) => output).join();
  const attemptsById = groupBy(calls.filter(({ id }) => id), ({ id }) => id);
  for (const attempts of attemptsById.values()) checkCall(attempts, books, deadLetters, report);
  for (const meetings of groupBy(calls.filter((c) => c.method === 'meet' && c.status === 'confirmed'), ({ key }) => key).values()) {
    if (new Set(meetings.map(({ id }) => id)).size > 1) report('bad-run-never-commits', ...meetings);
  }
  calls.filter((c) => EXCEPTION_TEXT.test(`${c.reason} ${c.objection}`)).forEach((c) => report('no-exception-text', c));
  usual.filter(({ reason }) => CONVICTION.test(reason)).forEach((c) => report('sound-code-not-convicted', c));

  const lost = all('node-lost');
  lost.filter(({ how }) => !HEAP.includes(how)).forEach((loss) => report('no-node-lost', loss));
  const toHeap = lost.filter(({ how }) => HEAP.includes(how));
  if (toHeap.length > 1) report('heap-costs-one-node', ...toHeap);
  // The one node that the heap may cost takes a failover with it.
  const lostItsNode = ({ how }) => toHeap.some((loss) => loss.how === how);
  all('neighbour').filter((n) => n.status !== 'confirmed' || (n.tookMs > NEIGHBOUR_MS && !lostItsNode(n))).forEach((n) => report('neighbour-in-2s', n));

  for (const seen of all('quarantine')) {
    if (seen.other.status !== 'confirmed') report('quarantine-spares-others', seen);
    if (seen.when !== 'released' && !isBanned(seen.offender)) report('offender-quarantined', seen);
    if (seen.when === 'released' && seen.offender.status !== 'confirmed') report('release-works', seen);
  }
  all('shown').filter(({ method, logged, status }) => !logged || !new RegExp(`\\b${method}\\b`).test(status)).forEach((s) => report('bug-is-shown', s));
}
