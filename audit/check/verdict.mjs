// Checks a run's folder, prints the verdict, and keeps the evidence in report.json.
import fs from 'node:fs';
import { readJson, readRecords, writeJson } from '../record/run.mjs';
import { checkActor, groupBy } from './safety.mjs';
import { checkService, Timeline } from './service.mjs';

const EXAMPLES = 5;

/** Returns, for each rule that was broken, how often, and the attempts that show it. */
export function checkSafety(records, timeline) {
  const broken = {};
  const report = (rule, ...attempts) => {
    const entry = (broken[rule] ??= { count: 0, examples: [] });
    if (entry.count++ < EXAMPLES) entry.examples.push(attempts);
  };
  const calls = records.filter(({ key }) => key).sort((a, b) => a.startMs - b.startMs);
  groupBy(calls, ({ type, key }) => `${type}/${key}`).forEach((actor) => checkActor(actor, timeline, report));
  return broken;
}

/** With `timed` false, misses of time and availability are printed but do not fail the run. */
export async function judge(folder, { timed = true, mishaps = [] } = {}) {
  const run = readJson(`${folder}/run.json`);
  const faults = fs.existsSync(`${folder}/faults.json`) ? readJson(`${folder}/faults.json`) : [];
  const records = await readRecords(folder);
  const timeline = new Timeline(run, faults);
  const safety = checkSafety(records, timeline);
  const service = checkService(records, timeline);
  const calls = records.filter(({ key }) => key);
  const statuses = [...groupBy(calls, (c) => (c.lost ? 'lost' : c.status))].map(([s, all]) => `${all.length} ${s}`);
  const violations = Object.keys(safety).filter((rule) => !rule.startsWith('note'));
  const missed = service.filter(({ met, progress }) => !met && (timed || progress));
  const passed = violations.length + missed.length + mishaps.length === 0;
  const load = Math.max(0, ...run.loads);

  console.log(`  ${calls.length} attempts in ${Math.round(run.stopMs / 1000)} s: ${statuses.join(', ')}`);
  console.log(`  settled in ${Math.round((run.settledMs - run.stopMs) / 1000)} s; load average up to ${load} on ${run.cores} cores${load > run.cores ? ': OVERLOADED, so timings say little' : ''}`);
  if (!violations.length) console.log('  ok    safety: no violation');
  for (const [rule, { count }] of Object.entries(safety)) {
    console.log(`  ${violations.includes(rule) ? 'VIOLATION' : '     '} ${rule}: ${count}`);
  }
  for (const { name, met, figures } of service) console.log(`  ${met ? 'ok  ' : 'MISS'}  ${name}: ${figures}`);
  for (const mishap of mishaps) console.log(`  FAIL  ${mishap}`);
  console.log(`  ${passed ? 'passed' : `FAILED; the evidence is in ${folder}/report.json`}`);
  writeJson(`${folder}/report.json`, { passed, attempts: calls.length, statuses, load, mishaps, safety, service });
  return passed;
}
