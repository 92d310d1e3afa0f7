// Runs the scripts of open bugs, each of which is expected to fail. README.md has the rest.
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import fs from 'node:fs';
import os from 'node:os';
import path from 'node:path';
import { fileURLToPath } from 'node:url';

const HERE = path.dirname(fileURLToPath(import.meta.url));
const LIMIT_MS = 1_800_000;
const BUG_IS_THERE = 1;

const bugsOf = (/** @type {string} */ script) => /** @type {string[]} */ (script.match(/[A-Z]\d+(?=-)/g) ?? []);

/** Returns the script's exit code, or null if it had to be stopped. */
async function play(/** @type {string} */ script, /** @type {string} */ log) {
  const output = fs.openSync(log, 'w');
  const child = spawn(script.endsWith('.py') ? 'python3' : process.execPath, [path.join(HERE, script)], {
    env: { BASE_PORT: '10000', ...process.env, PYTHONDONTWRITEBYTECODE: '1' },
    cwd: path.join(HERE, '../..'),
    stdio: ['ignore', output, output],
    timeout: LIMIT_MS,
    killSignal: 'SIGINT', // So that it stops its cluster.
  });
  const [code] = await once(child, 'exit');
  fs.closeSync(output);
  return child.killed ? null : code;
}

function verdict(/** @type {number | null} */ code) {
  if (code === BUG_IS_THERE) return 'fails, as expected';
  return code === 0 ? 'PASSES' : 'COULD NOT TELL';
}

const wanted = process.argv.slice(2);
const all = fs.readdirSync(HERE, { recursive: true, encoding: 'utf8' }).filter((it) => bugsOf(it).length > 0);
const unknown = wanted.filter((bug) => !all.some((it) => bugsOf(it).includes(bug)));
if (unknown.length > 0) {
  console.error(`No script shows ${unknown.join(', ')}. journal/bugs/README.md names each bug's case.`);
  process.exit(2);
}

const logs = fs.mkdtempSync(path.join(os.tmpdir(), 'tern-bugs-'));
const scripts = all.filter((it) => wanted.length === 0 || bugsOf(it).some((bug) => wanted.includes(bug)));
let surprises = 0;
for (const script of scripts) {
  const log = path.join(logs, `${path.parse(script).name}.log`);
  const code = await play(script, log);
  const lastLine = fs.readFileSync(log, 'utf8').trim().split('\n').at(-1) ?? '';
  console.log(`${script} ${verdict(code)}: ${lastLine.slice(0, 160)}`);
  if (code !== BUG_IS_THERE) surprises++;
}
console.log(`${scripts.length - surprises} of ${scripts.length} scripts showed their bug. Their output is in ${logs}.`);
process.exit(surprises === 0 ? 0 : 1);
