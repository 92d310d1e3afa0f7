// The faults that scenarios are made of. Each takes the cluster, and notes there when it was in force.
import { sleep } from '../record/client.mjs';

export const seconds = (count) => sleep(count * 1000);
export const silent = (...nodes) => ({ nodes, silent: true });

/** Kills a node, does `harm` to its data folder, and starts it again. */
export const crash = (c, node, forS, harm, what = harm ? `${harm.name} on ${node}` : `kill ${node}`) =>
  c.during(what, silent(node), async () => {
    await c.kill(node);
    harm?.(c.node(node).dataDir);
    await seconds(forS);
    await c.start(node);
  });

export const pause = (c, nodes, forS) =>
  c.during(`pause ${nodes}`, silent(...nodes), async (fault) => {
    c.signal('SIGSTOP', ...nodes);
    await seconds(forS);
    c.signal('SIGCONT', ...nodes);
    fault.frozenUntilMs = c.nowMs();
    await seconds(1);
  });

export const powerLoss = (c, nodes, forS, what = nodes) =>
  c.during(`power loss of ${what}`, { ...silent(...nodes), dies: true }, async (fault) => {
    await c.fault('power-loss', ...nodes);
    await seconds(forS);
    await c.restorePower(fault, ...nodes);
  });

/** Runs one `tern fault` command, then `meanwhile`, then the command that undoes it. */
export const between = (c, begin, end, extent, meanwhile) =>
  c.during(begin, extent, async () => {
    await c.fault(...begin.split(' '));
    await meanwhile();
    await c.fault(...end.split(' '));
  });

export const cut = (c, how, meanwhile) => between(c, `cut ${how}`, 'heal', { links: true }, meanwhile);
export const isolate = (c, node, forS) =>
  between(c, `isolate ${node}`, `isolate --end ${node}`, { nodes: [node] }, () => seconds(forS));
export const stepClock = (c, node, offsetMs, meanwhile) =>
  between(c, `clock -- ${node} ${offsetMs}`, `clock ${node} 0`, { clock: { region: node.split('-')[0], offsetMs } }, meanwhile);

/** The trap for Raft: a replica that forgot and one that lags form a majority, without the third. */
export const forgetfulMajority = (c, region, harm) => {
  const [witness, forgetful, lagging] = c.names(region);
  return c.during(`${harm.name} on ${forgetful} while ${lagging} lags`, silent(...c.names(region)), async () => {
    await c.kill(lagging);
    await seconds(6);
    await c.kill(witness, forgetful);
    harm(c.node(forgetful).dataDir);
    await c.fault('start', forgetful, lagging);
    await seconds(10);
    await c.start(witness);
    await c.awaitReady(forgetful, lagging);
  });
};

/** Kills nodes in turn, without waiting for calm, until `work` is done. */
export async function crashingThroughout(c, nodes, work) {
  let done = false;
  const finished = work.finally(() => (done = true));
  finished.catch(() => {});
  for (const node of nodes) if (!done) await crash(c, node, 0.5);
  await finished;
}

/** A command that was interrupted by a crash is to be repeated, say the documents. */
export const changeRegions = (c, ...words) => c.tern('region', ...words).catch(() => c.tern('region', ...words));

/** Takes a backup that `restore` will use once the run is over. Nothing is promised of one that fails. */
export async function backUp(c) {
  const backupStartMs = c.nowMs();
  await c.tern('backup', '--to', c.backupFolder);
  c.backup = { backupStartMs, backupEndMs: c.nowMs() };
}

export const crashDatabase = (c, forS) =>
  c.during('crash of the database', { nodes: c.names() }, async () => {
    c.postgres.crash();
    await seconds(forS);
    c.postgres.start();
  });

export const inTurn = (...steps) => async (c) => {
  for (const step of steps) {
    await step(c);
    await seconds(4);
  }
};
