// Checks a run's folder, prints the verdict, and keeps the evidence in report.json.
import fs from 'node:fs';
import { isCall } from '../record/client.mjs';
import { readJson, readRecords, writeJson } from '../record/run.mjs';
import { checkBadCode } from './bad-code.mjs';
import { checkGold } from './gold.mjs';
import { byActor, groupBy } from './history.mjs';
import { checkOperator } from './operator.mjs';
import { checkRestore } from './restore.mjs';
import { checkActor, CODES } from './safety.mjs';
import { checkService, Timeline } from './service.mjs';
import { checkTrades } from './trades.mjs';

const EXAMPLES = 5;

/** Returns, for each rule that was broken, how often, and the attempts that show it. */
export function checkSafety(records, timeline) {
  const broken = {};
  const report = (rule, ...attempts) => {
    const entry = (broken[rule] ??= { count: 0, examples: [] });
    if (entry.count++ < EXAMPLES) entry.examples.push(attempts);
  };
  const calls = records.filter(isCall).sort((a, b) => a.startMs - b.startMs);
  const isOfGame = ({ type }) => type === 'Player' || type === 'Treasury' || type === 'Purse';
  const watching = byActor(records.filter((record) => 'watch' in record));
  for (const [actor, attempts] of byActor(calls.filter((call) => !isOfGame(call)))) {
    checkActor(attempts, watching.get(actor) ?? [], timeline, report);
  }
  const game = calls.filter(isOfGame);
  game.filter(({ code, status }) => code && !CODES[status]?.includes(code)).forEach((call) => report('well-formed', call));
  checkGold(game, timeline.run, report, (first, last) => timeline.wrongClocks(first, last));
  checkTrades(game.filter(({ type }) => type === 'Purse'), report);
  checkOperator(records.filter(({ op }) => op === 'observe'), calls, report);
  checkBadCode(records.filter(({ op }) => op === 'bad-code'), calls, report);
  const isKeptOut = ({ status }) => ['refused', 'unsent', 'broken', 'in_doubt'].includes(status);
  records.filter((r) => r.op === 'haunt' && !isKeptOut(r)).forEach((call) => report('unknown-region-refused', call));
  for (const restore of records.filter(({ op }) => op === 'restore')) {
    const restored = records.filter((record) => record.restored === restore.what);
    checkRestore(restore, calls, restored, (rule, ...attempts) => report(`${rule}, ${restore.what}`, ...attempts));
  }
  const isTurnedAway = ({ code, status }) => !code || [400, 401, 403].includes(code) || status === 'refused';
  records.filter((r) => r.op === 'intrude' && !isTurnedAway(r)).forEach((intrusion) => report('intruders-kept-out', intrusion));
  return broken;
}

/** How much the newer checks had to go on, so that a pass for want of evidence shows. */
function describeCoverage(records) {
  const made = (method) => (r) => r.method === method && r.status === 'confirmed' && !r.readBack && !r.restored && r.id;
  const kinds = {
    gifts: made('give'),
    reminders: made('craftLantern'),
    deletions: made('closeAccount'),
    trades: (r) => r.type === 'Purse' && r.op === 'write' && r.status === 'confirmed' && r.id,
    'trades retried after doubt': (r) => r.type === 'Purse' && ['in_doubt', 'broken'].includes(r.status) && r.id,
    'updates over sockets': (r) => r.socket !== undefined && r.op === 'write' && r.id,
    'calls to unknown regions refused': (r) => r.op === 'haunt' && r.status === 'refused' && r,
    'things shown to an operator': (r) => r.op === 'observe' && r,
    'calls of faulty code rejected': (r) => r.op === 'bad-code' && r.status === 'rejected' && r.id,
    'nodes lost to faulty code': (r) => r.kind === 'node-lost' && r,
    'undone updates repeated': (r) => r.undone && r.id && r.restored + r.id,
    'values pushed': (r) => r.op === 'push' && r,
    'writes after the load': (r) => r.witness && r.op === 'write' && r.status === 'confirmed' && !r.readBack && r,
    'reads through a deposed node': (r) => r.deposed && r,
    'intruders denied': (r) => r.op === 'intrude' && r.status === 'invalid' && r,
    'actors restored': (r) => r.restored && r.version > 0 && r.type + r.key,
  };
  const counts = Object.entries(kinds).map(([kind, idOf]) => [kind, new Set(records.map(idOf).filter(Boolean)).size]);
  return counts.filter(([, count]) => count).map(([kind, count]) => `${count} ${kind}`);
}

/** With `timed` false, misses of time and availability are printed but do not fail the run. */
export const failuresOf = (service, timed) => service.filter(({ met, progress }) => !met && (timed || progress));

const readLogs = (folder) =>
  fs.readdirSync(folder).filter((name) => name.endsWith('.log')).map((name) => fs.readFileSync(`${folder}/${name}`, 'utf8')).join('\n');

export async function judge(folder, { timed = true, mishaps = [] } = {}) {
  const run = readJson(`${folder}/run.json`);
  const faults = fs.existsSync(`${folder}/faults.json`) ? readJson(`${folder}/faults.json`) : [];
  const records = await readRecords(folder);
  const timeline = new Timeline(run, faults);
  const safety = checkSafety(records, timeline);
  const service = checkService(records, timeline, readLogs(folder));
  const calls = records.filter(isCall);
  const statuses = [...groupBy(calls, (c) => (c.lost ? 'lost' : c.status))].map(([s, all]) => `${all.length} ${s}`);
  const coverage = describeCoverage(records);
  const violations = Object.keys(safety).filter((rule) => !rule.startsWith('note'));
  const missed = failuresOf(service, timed);
  const passed = violations.length + missed.length + mishaps.length === 0;
  const load = Math.max(0, ...run.loads);

  console.log(`  ${calls.length} attempts in ${Math.round(run.stopMs / 1000)} s: ${statuses.join(', ')}`);
  console.log(`  among them or besides: ${coverage.join(', ')}`);
  console.log(`  settled in ${Math.round((run.settledMs - run.stopMs) / 1000)} s; load average up to ${load} on ${run.cores} cores${load > run.cores ? ': OVERLOADED, so timings say little' : ''}`);
  if (!violations.length) console.log('  ok    safety: no violation');
  for (const [rule, { count }] of Object.entries(safety)) {
    console.log(`  ${violations.includes(rule) ? 'VIOLATION' : '     '} ${rule}: ${count}`);
  }
  for (const { name, met, figures } of service) console.log(`  ${met ? 'ok  ' : 'MISS'}  ${name}: ${figures}`);
  for (const mishap of mishaps) console.log(`  FAIL  ${mishap}`);
  console.log(`  ${passed ? 'passed' : `FAILED; the evidence is in ${folder}/report.json`}`);
  writeJson(`${folder}/report.json`, { passed, attempts: calls.length, statuses, coverage, load, mishaps, safety, service });
  return passed;
}
