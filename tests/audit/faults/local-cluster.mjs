// A local cluster, driven only by ./tern, cluster.json and signals. It keeps a list of its faults.
import { execFile, spawnSync } from 'node:child_process';
import fs from 'node:fs';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import { exchange, sleep } from '../record/client.mjs';
import { readJson } from '../record/run.mjs';

export const TERN = fileURLToPath(new URL('../../../tern', import.meta.url));
const READY_MS = 120_000;

export function isAlive(pid) {
  try {
    return !/\) Z /.test(fs.readFileSync(`/proc/${pid}/stat`, 'utf8'));
  } catch {
    return false;
  }
}

export class LocalCluster {
  faults = [];
  /** What went wrong outside the record, such as a node that exited by itself. */
  mishaps = [];
  /** What an operator was shown. It is kept with the record, and judged by check/operator.mjs. */
  observations = [];
  nowMs = () => 0;

  constructor(folder) {
    this.folder = folder;
    this.backupFolder = `${folder}.backup`;
  }

  tern(command, ...rest) {
    return promisify(execFile)(TERN, [command, '--dir', this.folder, ...rest.map(String)], { timeout: 600_000 });
  }

  /** Whether the backup is partial, as it is if damage has cut every log of a group short. */
  backUpStopped(...names) {
    const stopped = names.flatMap((name) => ['--stopped', `${this.node(name).dataDir}/../node.toml`]);
    return promisify(execFile)(TERN, ['backup', ...stopped, '--to', this.backupFolder], { timeout: 600_000 }).then(
      () => false,
      (failure) => (failure.code === 3 ? true : Promise.reject(failure)),
    );
  }

  fault(...rest) {
    return this.tern('fault', ...rest);
  }

  observe(kind, what, facts) {
    this.observations.push({ op: 'observe', kind, what, atMs: this.nowMs(), ...facts });
  }

  /** The node's own `/v1/status`, or nothing if it does not answer. */
  async statusOf(name) {
    const { code, text } = await exchange(`${this.node(name).http}/v1/status`);
    return code === 200 ? JSON.parse(text) : undefined;
  }

  /** What the callers of a secured cluster need, and the intruders. */
  async secrets() {
    const token = async (...words) => (await this.tern('token', ...words)).stdout.trim();
    const expired = await token('--role', 'admin', '--seconds', 1, 'eve');
    const [service, player] = await Promise.all([token('--role', 'service', '--role', 'admin', 'audit'), token('eve'), sleep(2000)]);
    return { ca: fs.readFileSync(`${this.folder}/security/ca.pem`, 'utf8'), service, player, expired };
  }

  regions() {
    return readJson(`${this.folder}/cluster.json`).regions;
  }

  node(name) {
    return this.regions().flatMap(({ nodes }) => nodes).find((node) => node.name === name);
  }

  names(region) {
    const regions = this.regions().filter(({ name }) => !region || name === region);
    return regions.flatMap(({ nodes }) => nodes.map(({ name }) => name));
  }

  signal(signal, ...names) {
    for (const name of names) {
      const { pid } = this.node(name);
      if (isAlive(pid)) process.kill(pid, signal);
      else this.mishaps.push(`${name} exited by itself`);
    }
  }

  async kill(...names) {
    this.signal('SIGKILL', ...names);
    while (names.some((name) => isAlive(this.node(name).pid))) await sleep(50);
  }

  async start(...names) {
    await this.fault('start', ...names);
    await this.awaitReady(...names);
  }

  /** Starts nodes that lost power. Their frozen processes, and so their connections, last until then. */
  async restorePower(fault, ...names) {
    const frozen = names.map((name) => this.node(name).pid);
    const noteDeath = async () => {
      while (frozen.some(isAlive)) await sleep(20);
      fault.frozenUntilMs = this.nowMs();
    };
    await Promise.all([this.start(...names), noteDeath()]);
  }

  async awaitReady(...names) {
    const giveUp = Date.now() + READY_MS;
    for (const name of names) {
      for (let probe; (probe = await exchange(`${this.node(name).http}/readyz`)).code !== 200; await sleep(250)) {
        if (!isAlive(this.node(name).pid)) throw new Error(`${name} exited by itself`);
        if (Date.now() > giveUp) throw new Error(`${name} is not ready after ${READY_MS} ms: ${probe.text ?? probe.error}`);
      }
    }
  }

  /** Runs `work`, and notes that the fault was in force meanwhile. */
  async during(what, extent, work) {
    const fault = { what, ...extent, startMs: this.nowMs(), endMs: 1e12 };
    this.faults.push(fault);
    console.log(`  ${(fault.startMs / 1000).toFixed(0).padStart(4)} s  ${what}`);
    await work(fault);
    fault.endMs = this.nowMs();
  }

  /** Asks for a leave without waiting for its end, so that a crash can fall in its middle. */
  async beginLeave(region, heir) {
    const url = `${this.node(`${region}-1`).http}/v1/admin/region/leave?heir=${heir}`;
    for (let tries = 0; tries < 20 && (await exchange(url, 'POST')).code !== 200; tries++) await sleep(500);
  }

  /** `underLoad` is given the cut to make, and keeps calling meanwhile. */
  async cutAllPower(underLoad) {
    const names = this.names();
    this.signal(0, ...names);
    await underLoad(() => this.fault('power-loss', ...names));
    await this.start(...names);
  }

  /** Synchronous, so that it can run as the process exits. Only the nodes' logs are kept. */
  destroy() {
    if (!fs.existsSync(`${this.folder}/cluster.json`)) return;
    const nodes = this.regions().flatMap((region) => region.nodes);
    nodes.filter(({ pid }) => pid > 0 && isAlive(pid)).forEach(({ pid }) => process.kill(pid, 'SIGKILL'));
    spawnSync(TERN, ['down', '--dir', this.folder]);
    for (const { name } of nodes) {
      const log = `${this.folder}/nodes/${name}/node.log`;
      if (fs.existsSync(log)) fs.copyFileSync(log, `${this.folder}.${name}.log`);
    }
    fs.rmSync(this.folder, { recursive: true, force: true });
  }
}
