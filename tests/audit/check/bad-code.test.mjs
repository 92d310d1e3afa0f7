// Plants each flaw that the checks of bad actor code must catch.
import { plant } from './planting.mjs';

const seen = (kind, facts) => ({ op: 'bad-code', kind, ...facts });
const call = (key, method, id, how, status, more) => seen('call', { type: 'Trap', key, method, id, how, status, ...more });
const book = (key, ...result) => seen('call', { type: 'Trap', key, method: 'entries', status: 'confirmed', result });
const BANNED = { status: 'invalid', code: 403, reason: 'it is quarantined' };
const STOPPED = { status: 'rejected', code: 409, reason: "the actor's code failed; the node's log has it as bug-1f3a9c07" };
const SERVED = { status: 'confirmed' };

plant({
  sound: call('a', 'act', 'c1', 'ponder', 'confirmed'),
  spin: call('a', 'act', 'c2', 'spin', 'rejected', STOPPED),
  query: call('a', 'look', 'c3', 'join', 'rejected'),
  post: call('a', 'post', 'c4', 'sleep', 'confirmed'),
  remind: call('a', 'remind', 'c5', 'throw', 'confirmed'),
  met: call('m', 'meet', 'c6', 'spin', 'confirmed'),
  accepted: call('m', 'meet', 'c7', 'spin', 'tentative', { receipt: 'r' }),
  verdict: call('m', 'meet', 'c7', 'spin', 'rejected', { receipt: 'r' }),
  a: book('a', 'c1', 'c4', 'c4-fallback', 'c5'),
  receiver: book('a-receiver', 'c4-behind'),
  m: book('m', 'c6'),
  letters: seen('dead-letters', { output: 'Trap/a 1 act ["c5-bad","throw"] fault' }),
  neighbour: seen('neighbour', { how: 'spin', status: 'confirmed', tookMs: 500 }),
  lost: seen('node-lost', { how: 'leak' }),
  banned: seen('quarantine', { when: 'banned', offender: BANNED, other: SERVED }),
  restarted: seen('quarantine', { when: 'restarted', offender: BANNED, other: SERVED }),
  released: seen('quarantine', { when: 'released', offender: SERVED, other: SERVED }),
  shown: seen('shown', { method: 'Trap.act', logged: true, status: 'WARNING  Trap.act threw 2 times' }),
}, [
  ['a node lost to a spin', 'no-node-lost', { lost: { how: 'spin' } }],
  ['a second node lost to the heap', 'heap-costs-one-node', { again: seen('node-lost', { how: 'leak' }) }],
  ['a neighbour that waits too long', 'neighbour-in-2s', { neighbour: { tookMs: 2001 } }],
  ['a neighbour that is never served', 'neighbour-in-2s', { neighbour: { status: 'refused' } }],
  ['the trace of a stopped update', 'bad-run-leaves-no-trace', { a: { result: ['c1', 'c2', 'c4', 'c4-fallback', 'c5'] } }],
  ['the trace of a stopped letter', 'bad-run-leaves-no-trace', { receiver: { result: ['c4-bad', 'c4-behind'] } }],
  ['a stopped query that is answered', 'bad-run-never-commits', { query: SERVED }],
  ['two updates confirmed that spin together', 'bad-run-never-commits', { verdict: SERVED, m: { result: ['c6', 'c7'] } }],
  ['an accepted update with no verdict', 'bad-call-gets-verdict', { verdict: null }],
  ['an accepted update that is only told of a ban', 'bad-call-gets-verdict', { verdict: BANNED }],
  ['a sound update lost beside a bad one', 'never-lost', { a: { result: ['c4', 'c4-fallback', 'c5'] } }],
  ['an actor that cannot be read at the end', 'read-back', { m: null }],
  ['a fallback that is never sent', 'bad-letter-accounted-for', { a: { result: ['c1', 'c4', 'c5'] } }],
  ['a letter stuck behind a bad one', 'bad-letter-accounted-for', { receiver: { result: [] } }],
  ['a bad reminder that vanishes', 'bad-letter-accounted-for', { letters: { output: '' } }],
  ['a paused run that is convicted', 'sound-code-not-convicted', { sound: STOPPED }],
  ['a conviction of the sample', 'sound-code-not-convicted', { usual: { op: 'write', type: 'SingleLog', key: 's', id: 'x', ...STOPPED } }],
  ['an offender who is never banned', 'offender-quarantined', { banned: { offender: STOPPED } }],
  ['a ban that a restart forgets', 'offender-quarantined', { restarted: { offender: STOPPED } }],
  ['a ban that closes the lobby', 'quarantine-spares-others', { banned: { other: BANNED } }],
  ['a release that does nothing', 'release-works', { released: { offender: BANNED } }],
  ['a message of an exception in a reason', 'no-exception-text', { spin: { reason: "the vault's code is 7741" } }],
  ['a class of exception in an objection', 'no-exception-text', { accepted: { objection: 'OutOfMemoryError' } }],
  ['a status that names only another bug', 'bug-is-shown', { shown: { status: 'WARNING  MultiTrap.act threw' } }],
  ['a log without the stack', 'bug-is-shown', { shown: { logged: false } }],
]);
