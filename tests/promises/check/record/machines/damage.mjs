// Damage done to the data folder of a node, knowing nothing of its format.

import fs from "node:fs";
import path from "node:path";

/** Damage to a small file may be noticed first and mask the rest, so it can be left out. */
const LARGE_BYTES = 16_384;

/** Each file with its bytes, less the zeros at its end, which are only space set aside. */
function* contents(/** @type {string} */ folder, /** @type {boolean} */ smallFilesToo) {
  for (const name of fs.readdirSync(folder, { recursive: true, encoding: "utf8" })) {
    const file = path.join(folder, name);
    if (!fs.statSync(file).isFile()) continue;
    const bytes = fs.readFileSync(file);
    let usedBytes = bytes.length;
    while (bytes[usedBytes - 1] === 0) usedBytes--;
    if (usedBytes > (smallFilesToo ? 0 : LARGE_BYTES)) yield { file, bytes, usedBytes };
  }
}

/** No other byte is written, so the node may be running. */
function flipAt(/** @type {string} */ folder, /** @type {number[]} */ shares, /** @type {boolean} */ smallFilesToo) {
  for (const { file, bytes, usedBytes } of contents(folder, smallFilesToo)) {
    const opened = fs.openSync(file, "r+");
    for (const at of shares.map((share) => Math.floor(usedBytes * share))) fs.writeSync(opened, Buffer.of(bytes.readUInt8(at) ^ 0x10), 0, 1, at);
    fs.fsyncSync(opened);
    fs.closeSync(opened);
  }
}

export function truncate(/** @type {string} */ folder, { smallFilesToo = false } = {}) {
  for (const { file, usedBytes } of contents(folder, smallFilesToo)) fs.truncateSync(file, usedBytes >> 1);
}

export function flipBits(/** @type {string} */ folder, { smallFilesToo = false } = {}) {
  flipAt(folder, [0.31, 0.62, 0.93], smallFilesToo);
}

/** One bit in each large file, so far into it. */
export function flipOneBit(/** @type {string} */ folder, /** @type {number} */ share) {
  flipAt(folder, [share], false);
}
