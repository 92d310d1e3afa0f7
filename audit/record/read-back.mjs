// After the last power cut: reads every actor that was called, in every copy, and asks old
// questions again, whose answers must not have changed.
import { Client, isFinal, sleep } from './client.mjs';
import { readJson, readRecords } from './run.mjs';

const PATIENCE_MS = 120_000;
const REPEATS = 2000;
// Receipts and idempotency keys are promised for 15 minutes.
const REMEMBERED_MS = 14.5 * 60_000;

async function inParallel(items, work) {
  const queue = items.values();
  await Promise.all(Array.from({ length: 1000 }, async () => {
    for (const item of queue) await work(item);
  }));
}

export async function readBack(folder) {
  const run = readJson(`${folder}/run.json`);
  const calls = (await readRecords(folder)).filter(({ key }) => key);
  const client = new Client(run, `${folder}/read-back.ndjson`);
  const regions = run.regions.map(({ name }) => name).filter((name) => !run.heirs?.[name]);
  const anyRegion = () => regions[Math.floor(Math.random() * regions.length)];
  const actors = [...new Map(calls.map(({ type, key }) => [`${type}/${key}`, { type, key }])).values()];
  const giveUpMs = client.nowMs() + PATIENCE_MS + actors.length;

  async function insist(region, call, satisfied = isFinal) {
    for (;;) {
      const answer = await client.attempt(region, { ...call, readBack: true });
      if (satisfied(answer) || client.nowMs() > giveUpMs) return answer;
      await sleep(500);
    }
  }

  await inParallel(actors, async (actor) => {
    const multi = actor.type === 'MultiLog';
    const last = await insist(anyRegion(), { ...actor, op: 'read', ...(multi && { view: 'latest' }) });
    if (!multi) return;
    const caughtUp = (view) => view.status === 'confirmed' && view.version >= last.version;
    await Promise.all(regions.map((r) => insist(r, { ...actor, op: 'read', view: 'tentative' }, caughtUp)));
  });

  // The 15 minutes surely began no earlier than the first attempt.
  const firstMs = new Map();
  for (const { id, startMs } of calls) firstMs.set(id, Math.min(startMs, firstMs.get(id) ?? Infinity));
  const decided = calls.filter((c) => c.id && isFinal(c) && client.nowMs() - firstMs.get(c.id) < REMEMBERED_MS);
  const sample = decided.filter((c) => c.lost || Math.random() < REPEATS / decided.length);
  await inParallel(sample, async ({ op, type, key, id, receipt, ifVersion, region }) => {
    const heir = run.heirs?.[region];
    if (op === 'receipt') return insist(heir ?? region, { op, type, key, id, receipt });
    const call = { op, type, key, id, retry: true, ...(ifVersion !== undefined && { ifVersion }) };
    if (type !== 'MultiLog') return insist(anyRegion(), call);
    if (!heir) return insist(region, call);
  });
  client.flush();
}
