// Lints every JavaScript and TypeScript file that is not in old-files.txt, and type-checks those that are not tests.
// Lints every Python file too.
import { execFileSync, spawnSync } from 'node:child_process';
import { existsSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { fileURLToPath } from 'node:url';
import ruff from '@astral-sh/ruff-wasm-nodejs';
import ts from 'typescript';
import { ROOT } from '../runner/classes.mjs';

const HERE = fileURLToPath(new URL('.', import.meta.url));
/** Its own build checks the types of all its TypeScript. */
const CLIENT = /^clients\/typescript\/.*\.ts$/;

const linesOf = (/** @type {string} */ text) => text.split('\n').filter(Boolean);
const old = new Set(linesOf(readFileSync(join(HERE, 'old-files.txt'), 'utf8')));
const tracked = linesOf(execFileSync('git', ['ls-files', '--cached', '--others', '--exclude-standard'], { cwd: ROOT, encoding: 'utf8' }))
  .filter((file) => existsSync(join(ROOT, file)));
const all = tracked.filter((file) => /\.([mc]?[jt]s|[jt]sx)$/.test(file));
const checked = all.filter((file) => !old.has(file));

function lint() {
  const args = ['lint', '--error-on-warnings', '--diagnostic-level=warn', '--colors=off', `--config-path=${HERE}`, ...checked];
  return spawnSync(join(HERE, 'node_modules/.bin/biome'), args, { cwd: ROOT, stdio: 'inherit' }).status === 0;
}

/** The scripts of bugs import all of their harness (F403, F405). */
function lintPython() {
  const workspace = new ruff.Workspace({ lint: { select: ['F', 'PLE'], ignore: ['F403', 'F405'] } }, ruff.PositionEncoding.Utf16);
  const problems = tracked.filter((file) => file.endsWith('.py')).flatMap((file) => {
    /** @type {import('@astral-sh/ruff-wasm-nodejs').Diagnostic[]} */
    const found = workspace.check(readFileSync(join(ROOT, file), 'utf8'));
    return found.map((it) => `${file}:${it.start_location.row}: ${it.code} ${it.message}`);
  });
  for (const problem of problems) console.log(problem);
  return problems.length === 0;
}

/** An old file that a new one imports gives its inferred types, and is not itself judged. */
function checkTypes() {
  const files = checked.filter((file) => !CLIENT.test(file) && !/\.test\.\w+$/.test(file)).map((file) => join(ROOT, file));
  const program = ts.createProgram(files, {
    allowJs: true,
    checkJs: true,
    noEmit: true,
    strict: true,
    noUncheckedIndexedAccess: true,
    target: ts.ScriptTarget.ES2022,
    module: ts.ModuleKind.NodeNext,
    typeRoots: [join(HERE, 'node_modules/@types')],
  });
  const errors = program.getSourceFiles().filter(({ fileName }) => files.includes(fileName))
    .flatMap((source) => ts.getPreEmitDiagnostics(program, source));
  const host = { getCurrentDirectory: () => ROOT, getCanonicalFileName: String, getNewLine: () => '\n' };
  process.stdout.write(ts.formatDiagnostics(errors, host));
  return errors.length === 0;
}

function oldFilesExist() {
  const gone = [...old].filter((file) => !all.includes(file));
  for (const file of gone) console.log(`${file} is gone; take it out of tests/lint/old-files.txt`);
  return gone.length === 0;
}

process.exitCode = [lint(), lintPython(), checkTypes(), oldFilesExist()].every(Boolean) ? 0 : 1;
