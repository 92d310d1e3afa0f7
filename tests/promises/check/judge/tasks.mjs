// Checks that no task or trade was left half done.

import { quote, seconds } from "./history.mjs";

/** @type {(history: import("./history.mjs").History, tally: import("./tally.mjs").Tally) => void} */
export function checkTasksEnd(history, tally) {
  for (const { line, at, progress } of history.all("tasks")) {
    if (!progress) tally.check(line, false, () => `the tasks' actors cannot be read by ${seconds(at)}`);
    for (const { task, times } of progress ?? []) {
      if (times.every((/** @type {number} */ count) => count === 0)) continue;
      const { call, answers } = history.updates.get(task) ?? {};
      tally.check(line, times.every((/** @type {number} */ count) => count === 1), () =>
        [call.method, `${quote(answers.at(-1))}, and by ${seconds(at)} its updates were applied ${times.join(", ")} times`]);
    }
  }
}
