// Two new players. One gives the other gifts while both move between regions, and either may leave.
// Gift n is worth 1,000 times 4 to the n, so a balance tells which gifts came, and how often.
import { backOff, below, chance, client, oneOf, patient, regions, run } from './caller.mjs';
import { isFinal, isUnapplied, sleep } from './client.mjs';

const GIFTS = 6;
const worth = (n) => 1000 * 4 ** n;
const AFTER_CRAFTING_MS = 8000;
let serial = 0;

/** Makes a call through one region after another, until it has its verdict. */
export async function insist(call, mayAbandon = false) {
  let answer = await client.attempt(oneOf(regions), chance(0.15) ? { ...call, move: 'here' } : call);
  if (mayAbandon && isUnapplied(answer)) return answer;
  for (let tries = 0; !isFinal(answer) && patient(); tries++) {
    await backOff(Math.min(tries, 2));
    answer = await client.attempt(oneOf(regions), { ...call, retry: true });
  }
  return answer;
}

export function player(party, role) {
  const actor = { type: 'Player', key: `${party}-${role}`, party, role };
  const write = (method, ...args) => ({ ...actor, op: 'write', method, args, id: `p${serial++}` });
  return { key: actor.key, write, look: () => insist({ ...actor, op: 'read' }) };
}

/** The look comes once, after the lantern is due, so that it cannot be what woke the player. */
async function craft(crafter) {
  await insist(crafter.write('craftLantern'));
  await sleep(below(AFTER_CRAFTING_MS));
  if (chance(0.5)) await crafter.look();
  await sleep(AFTER_CRAFTING_MS);
  await crafter.look();
}

/** Tries to bring a closed account back, with a query, a new update, and a repeat of an old one. */
async function close(leaver, old = leaver.write('login')) {
  await insist(old);
  await insist(leaver.write('closeAccount'));
  for (const pauseMs of [0, below(10_000)]) {
    await sleep(pauseMs);
    await Promise.all([leaver.look(), insist(leaver.write('login')), insist({ ...old, retry: true })]);
  }
}

export async function party() {
  const name = `${run.id}-party${serial++}`;
  const [giver, friend, crafter] = ['giver', 'friend', 'crafter'].map((role) => player(name, role));
  const meanwhile = [craft(crafter)];
  const fate = oneOf(['accepts', 'accepts', 'declines', 'closes']);
  const turn = below(GIFTS);
  let given = 0;
  await insist(giver.write('earn', worth(GIFTS)));
  for (let n = 0; n < GIFTS; n++) {
    if (n === turn && fate === 'declines') meanwhile.push(insist(friend.write('declineGifts', true)));
    if (n === turn && fate === 'closes') meanwhile.push(close(friend));
    // More than the giver has, so it is rejected and must send nothing.
    if (chance(0.1)) await insist(giver.write('give', friend.key, worth(GIFTS + 1)));
    const gift = await insist(giver.write('give', friend.key, worth(n)), true);
    if (gift.status === 'confirmed') given += worth(n);
    if (chance(0.5)) meanwhile.push(friend.look());
    if (chance(0.3)) await sleep(below(500));
  }
  if (chance(0.25)) meanwhile.push(close(giver));
  // Only the friend is asked, so nothing from outside wakes a sender whose letters are stuck.
  for (let tries = 0; ; tries++) {
    const { result } = await friend.look();
    if (fate !== 'accepts' || !(result?.gold < given) || !patient()) break;
    await backOff(tries);
  }
  await Promise.all(meanwhile);
}
