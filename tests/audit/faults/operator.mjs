// What an operator does and is shown. Nothing is judged here: see check/operator.mjs.
import { execFile } from 'node:child_process';
import fs from 'node:fs';
import { exchange } from '../record/client.mjs';
import { isAlive, TERN } from './local-cluster.mjs';
import { seconds } from './steps.mjs';

const EXIT_WITHIN_S = 40;

export const run = (words, limitS = 600, keptChars = 3000) => new Promise((resolve) => {
  execFile(TERN, words, { timeout: limitS * 1000, killSignal: 'SIGKILL' }, (error, out, err) =>
    resolve({ exited: !error?.killed, exitCode: error ? error.code : 0, output: (out + err).slice(-keptChars) }));
});

export async function until(limitS, holds) {
  for (const giveUp = Date.now() + limitS * 1000; Date.now() < giveUp; await seconds(0.5)) if (await holds()) return true;
  return false;
}

export async function readyAmong(c, names) {
  const probes = await Promise.all(names.map((name) => exchange(`${c.node(name).http}/readyz`)));
  return names.filter((_, i) => probes[i].code === 200);
}

export async function seeRegionWait(c, what, region, sinceMs) {
  c.observe('region-waits', what, { region, sinceMs, ready: await readyAmong(c, c.names(region)) });
}

/** Asks until the status names the trouble, for at most so long. */
export async function seeStatus(c, what, node, mustSay, limitS) {
  let shown;
  await until(limitS, async () => new RegExp(mustSay, 'i').test((shown = await run(['status', '--url', c.node(node).http])).output));
  c.observe('status-tells', what, { ...shown, mustSay });
}

/** A pass begins a minute after the replica opens. */
export async function seeScrub(c, node, group) {
  let disk;
  await until(90, async () => {
    disk = (await c.statusOf(node))?.replicas[group]?.disk;
    return disk?.repairs + disk?.rebuilds > 0;
  });
  c.observe('scrub-mends', `${group} on ${node}`, disk);
}

/** The node has been started on a disk that is not its own, when its log had `logBytes`. */
export async function seeNodeStop(c, what, node, logBytes, mustSay) {
  const exited = await until(EXIT_WITHIN_S, () => !isAlive(c.node(node).pid));
  const output = fs.readFileSync(`${c.folder}/nodes/${node}/node.log`).subarray(logBytes).toString().slice(-3000);
  c.observe('node-stops', what, { exited, output, mustSay });
  if (!exited) await c.kill(node);
}

/** Runs a dead node in the foreground, on its own disk and ports, with one more setting of its store. */
export async function startWithSetting(c, node, setting, value) {
  const file = `${c.folder}/nodes/${node}/changed.toml`;
  const config = fs.readFileSync(`${c.folder}/nodes/${node}/node.toml`, 'utf8').replace(new RegExp(`^${setting} =.*\n`, 'm'), '');
  fs.writeFileSync(file, config.replace('[store]\n', `[store]\n${setting} = ${value}\n`));
  const { dataDir } = c.node(node);
  const large = fs.readdirSync(dataDir, { recursive: true }).filter((name) => fs.statSync(`${dataDir}/${name}`).size > 65_536);
  const shown = await run(['node', '--config', file], EXIT_WITHIN_S);
  const deleted = large.filter((name) => !fs.existsSync(`${dataDir}/${name}`));
  c.observe('node-stops', `store.${setting} = ${value} on ${node}`, { ...shown, mustSay: `store.${setting}`, deleted });
}

export async function tryBadUpgrade(c, project, mustSay) {
  const before = new Map(c.names().map((name) => [name, c.node(name).pid]));
  const shown = await run(['upgrade', '--dir', c.folder, '--app', project]);
  const restarted = c.names().filter((name) => !isAlive(before.get(name)));
  c.observe('upgrade-refused', `a build that breaks ${mustSay}`, { ...shown, mustSay, restarted });
}
