#!/usr/bin/env node
// Runs nodes as they run on separate machines, and prints what a call costs. ../README.md explains the figures.
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { fileURLToPath } from 'node:url';
import { report } from './costs.mjs';
import { sample } from './sample.mjs';

const USAGE = `usage: tools/bench/speed/main.mjs nodes|standby [--whole] [OPTIONS OF tern bench]
It measures the ./tern of the current folder. With --whole, the bench goes on to its verdict.`;

/** @type {Map<string, { nodes: number, loops: number, settings: string[] }>} Each region has so many nodes, and as many store groups. */
const CLUSTERS = new Map([
  ['nodes', { nodes: 4, loops: 2, settings: [] }],
  ['standby', { nodes: 3, loops: 2, settings: ['standby.at_founding=true'] }],
]);
/** One way, as between the machines of a region at full size. */
const LAN_US = 1300;
/** The bench prints such a line for each span. */
const PROGRESS = /^ *\d+ s +peak +([\d,]+) calls\/s.* ([\d.]+)% on time.* (\d+) violations/;
const SPAN_S = 5;

/** An option that the caller gives replaces ours. Of two settings of one key, the bench takes the later. */
function benchOptions(/** @type {{ nodes: number, loops: number, settings: string[] }} */ cluster, /** @type {string[]} */ given) {
  const isGiven = (/** @type {string} */ option) => given.some((it) => it.split('=')[0] === option);
  const sizes = [`--nodes=${cluster.nodes}`, `--loops=${cluster.loops}`, '--heap-mib=1024', '--untrained'];
  const settings = [`store.groups=${cluster.nodes}`, 'store.memory_mib=256', ...cluster.settings];
  return [...sizes.filter((it) => !isGiven(it.split('=')[0] ?? '')), ...settings.flatMap((it) => ['--set', it]), ...given];
}

/** The last phase is measured, less its first span, which ends at the first sample, and its last, in which the load stops. */
function spansIn(/** @type {string} */ workload) {
  const lengths = [...readFileSync(workload, 'utf8').matchAll(/^duration_s = (\d+)/gm)];
  return Math.floor(Number(lengths.at(-1)?.[1]) / SPAN_S) - 2;
}

/** Echoes the bench's output, and takes a sample at each line of progress. */
async function measure(/** @type {AsyncIterable<string>} */ lines, /** @type {string} */ folder, /** @type {number} */ wanted, /** @type {boolean} */ whole) {
  /** @type {import('./costs.mjs').Span[]} */
  const spans = [];
  let from;
  for await (const line of lines) {
    console.log(line);
    const [, rate, onTime, violations] = PROGRESS.exec(line) ?? [];
    if (!rate || spans.length === wanted) continue;
    if (violations !== '0' && !whole) throw new Error('the bench found wrong answers; run again with --whole to see them');
    const to = await sample(folder);
    if (from) spans.push({ from, to, callsPerSecond: Number(rate.replaceAll(',', '')), onTimePct: Number(onTime) });
    from = to;
    if (spans.length < wanted) continue;
    console.log(report(spans));
    if (!whole) break;
  }
  if (spans.length < wanted) throw new Error('the bench ended before the measurement did');
}

async function main(/** @type {string[]} */ [name = '', ...rest]) {
  const cluster = CLUSTERS.get(name);
  if (!cluster || !existsSync('tern')) {
    console.error(USAGE);
    return name === '--help' ? 0 : 2;
  }
  const workload = fileURLToPath(new URL(`../../../workloads/peak-${name}.toml`, import.meta.url));
  const whole = rest.includes('--whole');
  // Not /tmp, which may be memory.
  const folder = mkdtempSync(join(process.env.TMPDIR ?? '/var/tmp', 'tern-speed-'));
  const options = benchOptions(cluster, rest.filter((it) => it !== '--whole'));
  const env = { TERN_SHIM_LAN_US: String(LAN_US), ...process.env };
  const bench = spawn('./tern', ['bench', workload, '--dir', folder, ...options], { env, stdio: ['ignore', 'pipe', 'inherit'] });
  const ended = once(bench, 'exit');
  for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => bench.kill());
  try {
    await measure(createInterface({ input: bench.stdout }), folder, spansIn(workload), whole);
    return whole ? ((await ended)[0] ?? 1) : 0;
  } catch (error) {
    console.error(`speed: ${error instanceof Error ? error.message : error}`);
    return 1;
  } finally {
    bench.kill();
    bench.stdout.resume();
    await ended;
    rmSync(folder, { recursive: true, force: true });
  }
}

process.exitCode = await main(process.argv.slice(2));
