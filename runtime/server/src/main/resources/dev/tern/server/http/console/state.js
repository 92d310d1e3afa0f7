/** A longer text is cut short, since laying it out would stall the page. */
const MOST_CHARACTERS = 200_000;

/**
 * An actor's state as indented JSON, or why it cannot be shown. It is text, and never markup.
 * @param {Response} response to a request for one stored actor
 */
export async function stateText(response) {
  if (response.status === 403) return "Only a token with the role admin may read a state.";
  const actor = JSON.parse(await response.text(), keepDigits);
  const text = response.ok ? JSON.stringify(actor, null, 2) : String(actor.reason);
  return text.length > MOST_CHARACTERS ? `${text.slice(0, MOST_CHARACTERS)}\n… 'tern get' prints all of it.` : text;
}

/**
 * A long has more digits than a JavaScript number holds.
 * @param {string} _name
 * @param {unknown} value
 * @param {{ source?: string }} [context]
 */
function keepDigits(_name, value, context) {
  return typeof value === "number" && context?.source ? Reflect.get(JSON, "rawJSON")(context.source) : value;
}
