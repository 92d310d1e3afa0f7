/** A whole number that may be too large, a name that an object would move, or a number that is not finite. */
const MAY_NEED_CARE = /[:,[]-?\d{16}|"(?:\d+":|\\u00[24])/;
/** Only a number that is not finite has its first letter or sign escaped. */
const NOT_FINITE = /^\\u00(?:4EaN|49nfinity|2DInfinity)$/;

const codeOf = (mark: string) => mark.charCodeAt(0);
const [QUOTE, BACKSLASH, COMMA, COLON, BLANK] = [codeOf('"'), codeOf("\\"), codeOf(","), codeOf(":"), codeOf(" ")];
const [ARRAY, ARRAY_END, OBJECT, OBJECT_END] = [codeOf("["), codeOf("]"), codeOf("{"), codeOf("}")];
const NINE = codeOf("9");

/** As `JSON.parse`, but it rounds no integer, reorders no map, and knows NaN and the infinities. */
export function parseExactly(text: string): unknown {
  return MAY_NEED_CARE.test(text) ? new Reader(text).value() : JSON.parse(text);
}

/** Reads the JSON that a node has written, in one pass. It does not check the punctuation. */
class Reader {
  private at = 0;

  constructor(private readonly text: string) {}

  value(): unknown {
    switch (this.next()) {
      case QUOTE:
        return this.string();
      case OBJECT:
        return this.object();
      case ARRAY:
        return this.array();
      default:
        return this.word();
    }
  }

  private next(): number {
    let code = this.text.charCodeAt(this.at);
    while (code === COMMA || code === COLON || code <= BLANK) code = this.text.charCodeAt(++this.at);
    return code;
  }

  private array(): unknown[] {
    const all = [];
    this.at++;
    while (this.next() !== ARRAY_END) all.push(this.value());
    this.at++;
    return all;
  }

  private object(): object {
    const plain: Record<string, unknown> = {};
    let names: string[] | undefined;
    this.at++;
    while (this.next() !== OBJECT_END) {
      const name = String(this.string());
      if (codeOf(name) <= NINE) names ??= Object.keys(plain);
      names?.push(name);
      const value = this.value();
      if (name !== "__proto__") plain[name] = value;
      else Object.defineProperty(plain, name, { value, enumerable: true, writable: true, configurable: true });
    }
    this.at++;
    return names ? inOrder(plain, names) : plain;
  }

  private string(): string | number {
    const { text } = this;
    const start = this.at + 1;
    let [end, hasEscapes] = [start, false];
    for (let code = text.charCodeAt(end); code !== QUOTE; code = text.charCodeAt(end)) {
      if (end >= text.length) throw new SyntaxError("a string has no end");
      hasEscapes ||= code === BACKSLASH;
      end += code === BACKSLASH ? 2 : 1;
    }
    this.at = end + 1;
    const raw = text.slice(start, end);
    if (!hasEscapes) return raw;
    const plain = JSON.parse(text.slice(start - 1, this.at));
    return NOT_FINITE.test(raw) ? Number(plain) : plain;
  }

  private word(): unknown {
    const { text, at: start } = this;
    let end = start;
    for (let code = text.charCodeAt(end); code > COMMA && code !== ARRAY_END && code !== OBJECT_END; ) {
      code = text.charCodeAt(++end);
    }
    this.at = end;
    const word = text.slice(start, end);
    const number = word === "" ? Number.NaN : Number(word);
    if (Number.isNaN(number)) return JSON.parse(word);
    return Math.abs(number) > Number.MAX_SAFE_INTEGER && /^-?\d+$/.test(word) ? BigInt(word) : number;
  }
}

/** A plain object lists names such as "1337" first. Only a proxy can list them where they stood. */
function inOrder(plain: object, names: string[]): object {
  if (Object.keys(plain).every((name, i) => name === names[i])) return plain;
  return new Proxy(plain, {
    ownKeys(it) {
      const kept = names.filter((name) => Object.hasOwn(it, name));
      return [...new Set([...kept, ...Reflect.ownKeys(it)])];
    },
  });
}
