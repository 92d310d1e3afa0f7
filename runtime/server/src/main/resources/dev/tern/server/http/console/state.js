/** A longer text is cut short, since laying it out would stall the page. */
const MOST_CHARACTERS = 200_000;

/** A string, which may be cut off, or what lies between values. */
const TOKEN = /"[^"\\]*(?:\\.[^"\\]*)*"?|\{\}|\[\]|[{}[\],:]/g;

/**
 * An actor's state as indented JSON, or why it cannot be shown. It is text, and never markup.
 * @param {Response} response to a request for one stored actor
 * @returns {Promise<{ text: string, again: "soon" | "on change" | "never" }>} with when it is worth reading again
 */
export async function stateOf(response) {
  if (response.status === 403) return { text: "Only a token with the role admin may read a state.", again: "never" };
  const json = await response.text();
  if (!response.ok) {
    const { status, reason } = JSON.parse(json);
    return { text: String(reason), again: status === "refused" ? "soon" : "on change" };
  }
  const text = indented(json.slice(0, MOST_CHARACTERS + 1));
  return text.length > MOST_CHARACTERS
    ? { text: `${text.slice(0, MOST_CHARACTERS)}\n… 'tern get' prints all of it.`, again: "never" }
    : { text, again: "on change" };
}

/**
 * Parsing would round a long, and reorder a map whose keys look like numbers.
 * @param {string} json
 */
function indented(json) {
  let depth = 0;
  const newLine = () => `\n${"  ".repeat(depth)}`;
  return json.replace(TOKEN, (token) => {
    if (token === "}" || token === "]") {
      depth--;
      return newLine() + token;
    }
    if (token === "{" || token === "[") depth++;
    return token === ":" ? ": " : ["{", "[", ","].includes(token) ? token + newLine() : token;
  });
}
