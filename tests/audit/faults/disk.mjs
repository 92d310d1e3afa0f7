// Damage done to the data folder of a node, knowing nothing of its format.
import fs from 'node:fs';
import path from 'node:path';

export { flipBits, flipOneBit, truncate } from '../../promises/check/record/machines/damage.mjs';

export function empty(/** @type {string} */ folder) {
  for (const name of fs.readdirSync(folder)) fs.rmSync(path.join(folder, name), { recursive: true });
}

export function backUp(/** @type {string} */ folder, copy = `${folder}.old`) {
  fs.rmSync(copy, { recursive: true, force: true });
  fs.cpSync(folder, copy, { recursive: true });
}

export function rollBack(/** @type {string} */ folder, copy = `${folder}.old`) {
  empty(folder);
  fs.cpSync(copy, folder, { recursive: true });
}
