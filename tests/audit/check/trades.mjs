// The task Purse.trade, however often it was retried, against the books of every purse at the end. No exception is allowed.
import { isFinal } from '../record/client.mjs';
import { groupBy } from './history.mjs';

const sum = (entries) => entries.reduce((total, { amount }) => total + amount, 0);
const same = (a, b) => JSON.stringify(a) === JSON.stringify(b);
const describe = (entries) => entries.map(({ purse, step, payee, amount }) => `${purse}: ${step} ${payee} ${amount}`).sort();

/** The eight updates that lead to this result, and no others. */
function entriesFor({ key, args: [, left, right], result: [tipped, chest, buried] }) {
  return [['left', left, 1], ['right', right, 100], ['tip', tipped, 10], ['chest', chest, Number(buried)]].flatMap(([step, payee, amount]) => [
    { purse: key, step: `paid ${step}`, payee, amount: -amount },
    { purse: payee, step: `got ${step}`, payee, amount },
  ]);
}

export function checkTrades(calls, report) {
  const entries = [];
  for (const [purse, attempts] of groupBy(calls, ({ key }) => key)) {
    const looks = attempts.filter(({ op, status }) => op === 'read' && status === 'confirmed');
    const last = looks.findLast(({ readBack }) => readBack);
    if (!last) report('read-back', attempts.at(-1));
    for (const look of looks) {
      const { balance, count, book } = look.result;
      if (balance !== sum(book) || count !== book.length) report('fields-kept', look);
      if (last && !same(book, last.result.book.slice(0, book.length))) report('prefix', look, last);
    }
    entries.push(...(last?.result.book ?? []).map((entry) => ({ ...entry, purse })));
  }
  const made = groupBy(entries, ({ trade }) => trade);
  for (const [id, tries] of groupBy(calls.filter(({ id }) => id), ({ id }) => id)) {
    const [verdict, ...repeats] = tries.filter(isFinal);
    const found = describe(made.get(id) ?? []);
    // The task takes time and chance from its context alone, and nothing in it objects, so a retry can always finish it.
    if (verdict?.status !== 'confirmed') report('task-finishes', tries.at(-1), { found });
    else if (!same(found, describe(entriesFor(verdict)))) report('task-is-one-run', verdict, { found });
    repeats.filter((again) => again.status !== verdict.status || !same(again.result, verdict.result))
      .forEach((again) => report('first-outcome', verdict, again));
  }
  if (sum(entries) !== 0) report('gold-conserved', { inAllPurses: sum(entries) });
}
