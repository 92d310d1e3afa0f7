// Plants each bug of ./planted in turn, and says whether a seed or a test catches it. See README.md.
import { spawn } from 'node:child_process';
import { cpSync, mkdirSync, mkdtempSync, readFileSync, readdirSync, rmSync } from 'node:fs';
import { availableParallelism, tmpdir } from 'node:os';
import { basename, dirname, join } from 'node:path';
import { fileURLToPath } from 'node:url';
import { parseArgs } from 'node:util';

const here = dirname(fileURLToPath(import.meta.url));
const root = join(here, '..', '..');
const THREADS_A_BUG = Math.min(4, availableParallelism());
const SEEDS_LIMIT_MS = 30 * 60_000;
const NOT_SOURCES = new Set(['.git', '.tern', 'target', 'node_modules']);

const { values: options, positionals: wanted } = parseArgs({
  allowPositionals: true,
  options: {
    classpath: { type: 'string' },
    seed: { type: 'string', default: '1' },
    seeds: { type: 'string', default: '5000' },
    jobs: { type: 'string', default: String(Math.floor(availableParallelism() / THREADS_A_BUG)) },
    'seeds-only': { type: 'boolean', default: false },
    'compile-only': { type: 'boolean', default: false },
  },
});

/** Runs a program to its end, or until its output matches `until`. */
function run(command, args, { cwd = root, until, limitMs } = {}) {
  return new Promise((resolve, reject) => {
    const child = spawn(command, args, { cwd, timeout: limitMs, killSignal: 'SIGKILL' });
    let output = '';
    for (const stream of [child.stdout, child.stderr]) {
      stream.on('data', (chunk) => {
        output = (output + chunk).slice(-1_000_000);
        if (until?.test(output)) child.kill('SIGKILL');
      });
    }
    child.on('error', reject);
    child.on('close', (code) => resolve({ ok: code === 0, output }));
  });
}

const jdk = (tool) => join(process.env.JAVA_HOME, 'bin', tool);

function readBug(file) {
  const path = join(here, 'planted', file);
  const text = readFileSync(path, 'utf8');
  const header = (name) => text.match(new RegExp(`^${name}: *(.+)$`, 'm'))?.[1];
  return {
    name: basename(file, '.diff'),
    path,
    sources: [...text.matchAll(/^\+\+\+ b\/(\S+)/gm)].map((match) => match[1]),
    test: header('Test'),
    command: header('Run'),
    harmless: header('Harmless'),
  };
}

const applyPatch = (bug, tree) => run('git', ['apply', '--recount', '-C1', bug.path], { cwd: tree });

/** Compiles only the patched files, into a folder that goes first on the classpath. */
async function compile(bug, work) {
  const tree = join(work, 'patched');
  for (const source of bug.sources) cpSync(join(root, source), join(tree, source));
  const patched = await applyPatch(bug, tree);
  if (!patched.ok) return patched;
  mkdirSync(join(work, 'classes'));
  const java = bug.sources.filter((source) => source.endsWith('.java'));
  const flags = ['-proc:none', '-nowarn', '-g', '-cp', options.classpath, '-d', join(work, 'classes')];
  return run(jdk('javac'), [...flags, ...java], { cwd: tree });
}

const SEED_FAILED = /^Seed (\d+) FAILED.*\n *(.*)\n/m;

function simulate(classpath, seed, seeds) {
  const range = ['--seed', seed, '--seeds', seeds, '--threads', String(THREADS_A_BUG)];
  return run(jdk('java'), ['-Xmx4g', '-cp', classpath, 'dev.tern.cli.Main', 'sim', ...range], {
    until: SEED_FAILED,
    limitMs: SEEDS_LIMIT_MS,
  });
}

async function trySeeds(work) {
  const { ok, output } = await simulate(`${join(work, 'classes')}:${options.classpath}`, options.seed, options.seeds);
  if (ok) return undefined;
  const [, seed, reason] = output.match(SEED_FAILED) ?? [];
  if (!seed) throw new Error(`the simulator ended without a verdict:\n${output.slice(-1000)}`);
  const unpatched = await simulate(options.classpath, seed, '1');
  if (!unpatched.ok) throw new Error(`seed ${seed} fails without the bug too; mend that first`);
  return `seed ${seed}: ${reason.slice(0, 100)}`;
}

async function tryTest(bug, work) {
  const tree = join(work, 'tree');
  cpSync(root, tree, { recursive: true, filter: (path) => !NOT_SOURCES.has(basename(path)) });
  await applyPatch(bug, tree);
  const { ok, output } = await run(
    './tern',
    ['test', '-Dquick', '-DskipITs', `-Dtest=${bug.test}`, '-Dsurefire.failIfNoSpecifiedTests=false'],
    { cwd: tree },
  );
  if (/Tests run:.*(Failures|Errors): [1-9]/.test(output)) return bug.test;
  if (!ok) throw new Error(`the build failed before any test:\n${output.slice(-1000)}`);
  return undefined;
}

async function judge(bug) {
  const work = mkdtempSync(join(tmpdir(), 'tern-mutant-'));
  try {
    const compiled = await compile(bug, work);
    if (!compiled.ok) throw new Error(compiled.output.trim());
    if (options['compile-only']) return ['compiles', ''];
    if (bug.harmless) return ['harmless', bug.harmless];
    const byTest = bug.test && !options['seeds-only'] && (await tryTest(bug, work));
    if (byTest) return ['caught', byTest];
    const bySeed = await trySeeds(work);
    if (bySeed) return ['caught', bySeed];
    return bug.command ? ['not run', bug.command] : ['MISSED', ''];
  } catch (error) {
    return ['BROKEN', error.message];
  } finally {
    rmSync(work, { recursive: true, force: true });
  }
}

const bugs = readdirSync(join(here, 'planted'))
  .filter((file) => file.endsWith('.diff'))
  .filter((file) => wanted.length === 0 || wanted.some((start) => file.startsWith(start)))
  .sort()
  .map(readBug);
if (bugs.length === 0) throw new Error(`no planted bug has a name that starts with ${wanted.join(' or ')}`);

const tally = new Map();
async function work() {
  for (let bug; (bug = bugs.shift()); ) {
    const [outcome, detail] = await judge(bug);
    tally.set(outcome, (tally.get(outcome) ?? 0) + 1);
    console.log(`${outcome.padEnd(9)} ${bug.name.padEnd(44)} ${detail}`);
  }
}
await Promise.all(Array.from({ length: Math.max(1, Number(options.jobs)) }, work));
console.log([...tally].map(([outcome, count]) => `${count} ${outcome}`).join(', '));
process.exitCode = tally.has('MISSED') || tally.has('BROKEN') ? 1 : 0;
