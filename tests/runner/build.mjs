// Has Maven build the modules whose tests are to run.
import { spawn, spawnSync } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, readFileSync, rmSync, statSync, writeFileSync } from 'node:fs';
import { createHash } from 'node:crypto';
import { join } from 'node:path';
import { MODULES, ROOT, RUNNER_MODULE, filesUnder } from './classes.mjs';

const stampOf = (/** @type {string} */ module) => join(ROOT, module, 'target/built-from');

function maven(/** @type {string[]} */ ...args) {
  const { status } = spawnSync('./tern', ['maven', '-q', '-T1C', '-Dquick', '-DskipTests', ...args, 'package'], { cwd: ROOT, stdio: 'inherit' });
  if (status !== 0) throw new Error('the build failed; its output is above');
}

function fingerprint() {
  const sources = MODULES.flatMap((module) => [join(ROOT, module, 'pom.xml'), ...filesUnder(join(ROOT, module, 'src'))]);
  const hash = createHash('sha256');
  for (const file of [join(ROOT, 'pom.xml'), ...sources]) hash.update(`${file} ${statSync(file).mtimeMs}\n`);
  return hash.digest('hex');
}

/** From nothing, and beside it the launcher's own jars, which several tests would otherwise wait for. */
export async function buildAll() {
  const launcher = spawn('./tern', ['--help'], { cwd: ROOT, stdio: 'ignore' });
  const sources = fingerprint();
  for (const module of MODULES) rmSync(join(ROOT, module, 'target'), { recursive: true, force: true });
  maven();
  for (const module of MODULES) writeFileSync(stampOf(module), sources);
  await once(launcher, 'exit');
}

/** With no Maven at all if no source has changed. */
export function buildIfChanged(/** @type {string[]} */ modules) {
  const sources = fingerprint();
  const stale = [...new Set([RUNNER_MODULE, ...modules])]
    .filter((module) => !existsSync(stampOf(module)) || readFileSync(stampOf(module), 'utf8') !== sources);
  if (modules.length === 0 || stale.length === 0) return;
  console.log(`Building ${stale.join(', ')}`);
  maven('-am', '-pl', stale.join(','));
  for (const module of stale) writeFileSync(stampOf(module), sources);
}
