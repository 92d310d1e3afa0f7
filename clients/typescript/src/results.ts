import { ResultDropped, UnreadableResult } from "./errors.js";
import type { Reply } from "./wire.js";

/** Where a value holds records, which `tern types` describes. A string names one of the `Structs`. */
export type Shape = string | null | { each: Shape } | { pairs: [Shape, Shape] };

/** For each record or class, its fields; for each sealed type, its variants. */
export type Structs = Record<string, { fields: Record<string, Shape> } | { variants: Record<string, Shape> }>;

/** Names the first field that a result lacks, if it lacks one. */
export type ResultCheck = (result: unknown) => string | undefined;

export function firstLacking(value: unknown, shape: Shape | undefined, structs: Structs): string | undefined {
  if (!shape || value === null) return undefined;
  const object = Object(value) as Record<string, unknown>;
  const within = (part: unknown, of: Shape | undefined) => firstLacking(part, of, structs);
  if (typeof shape !== "string") {
    return firstOf(Object.values(object), (it) =>
      "each" in shape ? within(it, shape.each) : firstOf([0, 1], (i) => within(Object(it)[i], shape.pairs[i])),
    );
  }
  const struct = structs[shape];
  if (!struct) return undefined;
  if ("variants" in struct) {
    // A variant that a later build has added shows its name, and so is not taken for another.
    return "$type" in object ? within(object, struct.variants[String(object.$type)]) : `${shape}.$type`;
  }
  return firstOf(Object.entries(struct.fields), ([name, field]) =>
    Object.hasOwn(object, name) ? within(object[name], field) : `${shape}.${name}`,
  );
}

function firstOf<T>(items: T[], find: (item: T) => string | undefined): string | undefined {
  for (const item of items) {
    const found = find(item);
    if (found) return found;
  }
  return undefined;
}

/** Gives an answer the reply's `result`. One that is not whole throws when it is read. */
export function withResult<T, A extends { version: number }>(
  answer: A,
  { result = null, resultDropped }: Reply,
  check?: ResultCheck,
): A & { result: T } {
  const lacking = check?.(result);
  if (!resultDropped && !lacking) return { result: result as T, ...answer };
  return {
    ...answer,
    get result(): never {
      throw lacking ? new UnreadableResult(lacking, answer.version) : new ResultDropped(answer.version);
    },
  };
}
