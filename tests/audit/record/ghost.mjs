// Calls and gifts to minted keys of regions that never existed.
import { randomBytes } from 'node:crypto';
import { backOff, below, chance, client, oneOf, patient, regions, run } from './caller.mjs';
import { insist, player } from './party.mjs';

const STARTING_GOLD = 100;
let serial = 0;

const ghostKey = () => `~${40 + below(20)}~${randomBytes(12).toString('hex')}`;

/** The gift must come back, or the party's gold does not add up. */
async function giveToNobody() {
  const giver = player(`${run.id}-ghost${serial++}`, 'giver');
  await insist(giver.write('give', ghostKey(), 50));
  for (let tries = 0; (await giver.look()).result?.gold < STARTING_GOLD && patient(); tries++) await backOff(tries);
}

export function haunt() {
  if (chance(0.3)) return giveToNobody();
  const call = { op: 'haunt', type: oneOf(['SingleLog', 'MultiLog']), key: ghostKey(), method: 'append', args: ['boo'] };
  return client.attempt(oneOf(regions), { ...call, wait: oneOf(['tentative', 'confirmed']) });
}
