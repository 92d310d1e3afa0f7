// One run of the task Purse.trade (see actors/Purse.java), retried through any region until it is decided.
import { below, chance, client, run } from './caller.mjs';
import { insist } from './party.mjs';

const PURSES = 40;
const PURSE_LIFE_MS = 10_000;
let serial = 0;

const look = (key) => insist({ op: 'read', type: 'Purse', key });

export async function trade() {
  const age = Math.floor(client.nowMs() / PURSE_LIFE_MS);
  const first = below(PURSES);
  const [key, left, right] = [0, 1 + below(9), 10 + below(9)].map((step) => `${run.id}-purse${(first + step) % PURSES}-${age}`);
  const id = `t${serial++}`;
  const call = { op: 'write', type: 'Purse', key, id, args: [id, left, right] };
  const { result } = await insist(call);
  if (chance(0.2)) await insist({ ...call, retry: true });
  // Only what was called is read back. Had a retry minted another key, the payer's book would name it.
  const [payer] = await Promise.all([key, left, right].map(look));
  const buriedIn = payer.result?.book.filter((entry) => entry.trade === id && entry.step === 'paid chest') ?? [];
  await Promise.all([...new Set([result?.[1], ...buriedIn.map(({ payee }) => payee)])].filter(Boolean).map(look));
}
