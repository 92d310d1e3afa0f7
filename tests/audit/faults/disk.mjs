// Damage done to the data folder of a node, knowing nothing of its format.
import fs from 'node:fs';
import path from 'node:path';

/** Each file with its bytes, less the zeros at its end, which are only space set aside. */
function* contents(folder) {
  for (const name of fs.readdirSync(folder, { recursive: true })) {
    const file = path.join(folder, name);
    if (!fs.statSync(file).isFile()) continue;
    const bytes = fs.readFileSync(file);
    const usedBytes = bytes.findLastIndex((byte) => byte !== 0) + 1;
    if (usedBytes > 0) yield { file, bytes, usedBytes };
  }
}

// Damage to a small file may be noticed first and mask the rest, so it can be left out.
const LARGE_BYTES = 16_384;

export function truncate(folder, { smallFilesToo = false } = {}) {
  for (const { file, usedBytes } of contents(folder)) {
    if (smallFilesToo || usedBytes > LARGE_BYTES) fs.truncateSync(file, usedBytes >> 1);
  }
}

export function flipBits(folder, { smallFilesToo = false } = {}) {
  for (const { file, bytes, usedBytes } of contents(folder)) {
    if (!smallFilesToo && usedBytes <= LARGE_BYTES) continue;
    for (const share of [0.31, 0.62, 0.93]) bytes[Math.floor(usedBytes * share)] ^= 0x10;
    fs.writeFileSync(file, bytes);
  }
}

/** One bit in each large file, so far into it. No other byte is written, so the node may be running. */
export function flipOneBit(folder, share) {
  for (const { file, bytes, usedBytes } of contents(folder)) {
    if (usedBytes <= LARGE_BYTES) continue;
    const at = Math.floor(usedBytes * share);
    const opened = fs.openSync(file, 'r+');
    fs.writeSync(opened, Buffer.of(bytes[at] ^ 0x10), 0, 1, at);
    fs.fsyncSync(opened);
    fs.closeSync(opened);
  }
}

export function empty(folder) {
  for (const name of fs.readdirSync(folder)) fs.rmSync(path.join(folder, name), { recursive: true });
}

export function backUp(folder, copy = `${folder}.old`) {
  fs.rmSync(copy, { recursive: true, force: true });
  fs.cpSync(folder, copy, { recursive: true });
}

export function rollBack(folder, copy = `${folder}.old`) {
  empty(folder);
  fs.cpSync(copy, folder, { recursive: true });
}
