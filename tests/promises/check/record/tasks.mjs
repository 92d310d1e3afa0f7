// Follows every task and trade to its end, without calling it again.

import { listsOf } from "../judge/history.mjs";
import { request } from "./caller.mjs";
import { anyOf, inParallel, until } from "./tools.mjs";

/** @typedef {import("./wider/duties.mjs").Stage} Stage */

/** A task may sleep for 12 s, wait 30 s for its next run, and 30 s more if its host died during blocking work. */
const ENDS_WITHIN_S = 75;

/**
 * How often each update of each task has been applied, or null if a list cannot be read.
 * @type {(stage: Stage) => Promise<{ task: number, times: number[] }[] | null>}
 */
async function progressOf({ cluster, updates }) {
  /** @type {Map<string, number[]>} */
  const lists = new Map();
  const actors = new Set(updates.tasks.flatMap(listsOf));
  await inParallel(actors, 16, async (/** @type {string} */ actor) => {
    const { status, result } = await request(anyOf(cluster.nodes), "POST", `/v1/actors/${actor}/entries?view=latest`);
    if (status === "confirmed") lists.set(actor, result);
  });
  if (lists.size < actors.size) return null;
  return updates.tasks.map((call) => ({
    task: call.update,
    times: listsOf(call).map((/** @type {string} */ actor) => lists.get(actor)?.filter((entry) => entry === call.update).length),
  }));
}

/**
 * Waits until no task is half done, and gives how far each has come.
 * @type {typeof progressOf}
 */
export async function awaitTasks(stage) {
  /** @type {Awaited<ReturnType<typeof progressOf>>} */
  let last = null;
  await until(ENDS_WITHIN_S, async () => {
    const progress = await progressOf(stage);
    last = progress ?? last;
    return progress?.every(({ times }) => new Set(times).size === 1);
  }, 1);
  return last;
}

/**
 * Records that, for `line` to judge.
 * @type {(stage: Stage, line: string) => Promise<void>}
 */
export async function followTasks(stage, line) {
  const progress = await awaitTasks(stage);
  stage.recorder.write({ event: "tasks", line, at: stage.recorder.now(), progress });
}
