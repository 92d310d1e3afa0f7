// After the last power cut, or a restore: reads every actor that was called, in every copy, and asks
// old questions again, whose answers must not have changed.
import { checkGold } from '../check/gold.mjs';
import { Client, isCall, isFinal, sleep } from './client.mjs';
import { readJson, readRecords } from './run.mjs';

const PATIENCE_MS = 120_000;
const REPEATS = 2000;
// Receipts and idempotency keys are promised for 15 minutes.
const REMEMBERED_MS = 14.5 * 60_000;
const CROWN = { type: 'Treasury', key: 'crown' };

async function inParallel(items, work) {
  const queue = items.values();
  await Promise.all(Array.from({ length: 1000 }, async () => {
    for (const item of queue) await work(item);
  }));
}

class Reader {
  /** `mark` goes into each record, and nothing is sent to the `absent` regions. */
  constructor(run, path, calls, mark, absent) {
    const actorOf = ({ type, key, party, role }) => [`${type}/${key}`, { type, key, party, role }];
    this.client = new Client(run, path);
    this.mark = mark;
    this.regions = run.regions.map(({ name }) => name).filter((name) => !absent.includes(name));
    this.actors = [...new Map(calls.map(actorOf)).values()];
    this.giveUpMs = this.client.nowMs() + PATIENCE_MS + this.actors.length;
  }

  anyRegion() {
    return this.regions[Math.floor(Math.random() * this.regions.length)];
  }

  async insist(region, call, satisfied = isFinal) {
    for (;;) {
      const answer = await this.client.attempt(region, { ...call, ...this.mark });
      if (satisfied(answer) || this.client.nowMs() > this.giveUpMs) return answer;
      await sleep(500);
    }
  }

  async read(actors) {
    const answers = [];
    await inParallel(actors, async (actor) => {
      const multi = actor.type === 'MultiLog';
      const last = await this.insist(this.anyRegion(), { ...actor, op: 'read', ...(multi && { view: 'latest' }) });
      answers.push(last);
      if (!multi) return;
      const caughtUp = (view) => view.status === 'confirmed' && view.version === last.version;
      await Promise.all(this.regions.map((r) => this.insist(r, { ...actor, op: 'read', view: 'tentative' }, caughtUp)));
    });
    return answers;
  }

  /** Asks a sample of the decided calls again. */
  async repeat(calls, decided, heirs = {}) {
    // The 15 minutes surely began no earlier than the first attempt.
    const firstMs = new Map();
    for (const { id, startMs } of calls) firstMs.set(id, Math.min(startMs, firstMs.get(id) ?? Infinity));
    const remembered = decided.filter(({ id, op, unkeyed }) => !(unkeyed && op === 'write') && this.client.nowMs() - firstMs.get(id) < REMEMBERED_MS);
    const sample = remembered.filter((c) => c.lost || Math.random() < REPEATS / remembered.length);
    await inParallel(sample, async ({ op, type, key, id, receipt, ifVersion, region, party, role, method, args }) => {
      if (op === 'receipt') return this.insist(heirs[region] ?? region, { op, type, key, id, receipt });
      const call = { op, type, key, id, retry: true, ifVersion, party, role, method, args };
      if (type !== 'MultiLog') return this.insist(this.anyRegion(), call);
      return this.insist(heirs[region] ?? region, call);
    });
  }
}

/** Letters may still be on their way, so the books are read until they balance, or patience ends. */
async function readBooks(reader, run, calls) {
  const ofPlayers = calls.filter(({ party }) => party);
  const accounts = [...reader.actors.filter(({ party }) => party), CROWN];
  for (let balanced = false; !balanced && reader.client.nowMs() < reader.giveUpMs; await sleep(500)) {
    balanced = true;
    checkGold([...ofPlayers, ...(await reader.read(accounts))], run, (rule) => (balanced &&= !rule.startsWith('gold')));
  }
}

export async function readBack(folder) {
  const run = readJson(`${folder}/run.json`);
  const calls = (await readRecords(folder)).filter(isCall);
  const reader = new Reader(run, `${folder}/read-back.ndjson`, calls, { readBack: true }, Object.keys(run.heirs ?? {}));
  await reader.read(reader.actors);
  await reader.repeat(calls, calls.filter((call) => call.id && isFinal(call) && !call.witness), run.heirs);
  await readBooks(reader, run, calls);
  reader.client.flush();
}

/** Repeats updates that the restore may have undone, once each, and then reads their lists again. */
async function repeatUndone(reader, calls, { backupStartMs, lost }) {
  // A new cluster forgets the keys of multi-instance updates, and a lost region's go with it.
  const isKnown = ({ type, region }) => type === 'SingleLog' || (type === 'MultiLog' && lost && region !== lost);
  const recent = calls.filter((c) => c.op === 'write' && c.status === 'confirmed' && !c.retry && c.ifVersion === undefined
    && !c.unkeyed && c.startMs > backupStartMs && reader.client.nowMs() - c.startMs < REMEMBERED_MS && isKnown(c));
  const sample = recent.filter(() => Math.random() < REPEATS / recent.length);
  await inParallel(sample, ({ type, key, id, region }) =>
    reader.insist(type === 'MultiLog' ? region : reader.anyRegion(), { op: 'write', type, key, id, retry: true, undone: true },
      (answer) => isFinal(answer) || (type === 'MultiLog' && answer.status === 'in_doubt')));
  await inParallel([...new Map(sample.map((call) => [call.type + call.key, call])).values()], ({ type, key }) =>
    reader.insist(reader.anyRegion(), { op: 'read', type, key, view: 'latest', undone: true }));
}

/** `restore` is {what, backupStartMs, backupEndMs, lost?}, where `lost` names the only region that went back. */
export async function readRestored(folder, restore) {
  const run = readJson(`${folder}/run.json`);
  const calls = (await readRecords(folder)).filter((record) => isCall(record) && record.type !== CROWN.type);
  const reader = new Reader(run, `${folder}/restored.ndjson`, calls, { restored: restore.what }, [restore.lost]);
  reader.client.note({ op: 'restore', ...restore });
  await reader.read(reader.actors);
  const isSaved = (c) => c.id && c.type !== 'MultiLog' && c.status === 'confirmed' && c.endMs < restore.backupStartMs;
  await reader.repeat(calls, calls.filter(isSaved));
  await repeatUndone(reader, calls, restore);
  reader.client.flush();
}
