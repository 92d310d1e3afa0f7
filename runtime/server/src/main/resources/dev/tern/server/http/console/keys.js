/** What a reader could not see, or could take for a plain space. */
const UNSEEN = /(?! )[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}]/gu;

/**
 * A key as the page shows it: as it is, or as a JSON string if it could pass for another.
 * @param {string} key
 */
export function spell(key) {
  const unclear = key === key.normalize() ? UNSEEN : /[^ -~]/gu;
  return key.search(unclear) < 0 && !/^[" ]| $| {2}/.test(key) ? key : JSON.stringify(key).replace(unclear, escaped);
}

/**
 * The key that {@link spell} shows so.
 * @param {string} text
 * @returns {string}
 */
export function unspell(text) {
  try {
    return text.startsWith('"') ? JSON.parse(text) : text;
  } catch {
    return text;
  }
}

/** @param {string} character */
function escaped(character) {
  return character.replace(/./gs, (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`);
}
