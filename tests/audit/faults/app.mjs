// Builds of the sample together with the audit's own actor, made as a user would: in a project from `tern new`.
import { execFile } from 'node:child_process';
import fs from 'node:fs';
import { promisify } from 'node:util';
import { TERN } from './local-cluster.mjs';

const SAMPLE = new URL('../../../examples/lanternfall/src/main', import.meta.url);
const PURSE = new URL('../actors/Purse.java', import.meta.url);

const renamed = (source) => source.replace(/(?<=long |return |Statement\()gold|gold(?= \+=)/g, 'coins');
const BUILDS = {
  first: (source) => source,
  renamed,
  retyped: (source) => source.replace('int bookings', 'double bookings'),
  mended: (source) => renamed(source)
    .replace('private long coins', '@dev.tern.api.RenamedFrom("gold") private long coins')
    .replace('int bookings', 'long bookings'),
};

/** Returns the project's folder, which `--app` compiles. It goes when the process ends. */
export async function buildApp(cluster, build) {
  const project = `${cluster.folder}-${build}`;
  process.on('exit', () => fs.rmSync(project, { recursive: true, force: true }));
  await promisify(execFile)(TERN, ['new', project]);
  fs.rmSync(`${project}/src`, { recursive: true });
  fs.cpSync(SAMPLE, `${project}/src/main`, { recursive: true });
  fs.mkdirSync(`${project}/src/main/java/audit`);
  fs.writeFileSync(`${project}/src/main/java/audit/Purse.java`, BUILDS[build](fs.readFileSync(PURSE, 'utf8')));
  return project;
}

/** Adds the actor whose state is large, and returns the project's folder. */
export async function buildLargeLog(cluster) {
  const project = await buildApp(cluster, 'first');
  fs.copyFileSync(new URL('LargeLog.java', PURSE), `${project}/src/main/java/audit/LargeLog.java`);
  return project;
}

/** Adds the faulty actors, and lets every player call them. Returns the options for `tern up`. */
export async function buildTraps(cluster) {
  const project = await buildApp(cluster, 'first');
  for (const file of ['Trap.java', 'MultiTrap.java', 'Bugs.java']) {
    fs.copyFileSync(new URL(file, PURSE), `${project}/src/main/java/audit/${file}`);
  }
  const sample = fs.readFileSync(`${project}/src/main/resources/dev/tern/lanternfall/rules.toml`, 'utf8');
  const open = ['Trap', 'MultiTrap'].map((actor) => `\n[[security.rules]]\nactor = "${actor}"\nkey = "*"\nmethods = ["*"${actor === 'Trap' ? ', "work"' : ''}]\n`);
  fs.writeFileSync(`${project}/rules.toml`, sample + open.join(''));
  return ['--app', project, '--rules', `${project}/rules.toml`];
}
