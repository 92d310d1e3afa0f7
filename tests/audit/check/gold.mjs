// Letters, reminders and deletion, as the players of record/party.mjs saw them. No exception is allowed.
import { isFinal, isUnapplied } from '../record/client.mjs';
import { checkRealTime, earliest, groupBy } from './history.mjs';

const STARTING_GOLD = 100;
const CRAFTING_PRICE = 20;
const SMALLEST_GIFT = 1000;
// A lantern takes 5 s by the clock of whichever host has the player, and hosts differ a little.
const EARLIEST_LANTERN_MS = 4900;

const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
const isConfirmed = ({ status }) => status === 'confirmed';
const lanternsIn = (look) => look.result.items.LANTERN ?? 0;

function describeAccount(attempts) {
  const updates = [...groupBy(attempts.filter(({ id }) => id), ({ id }) => id).values()].map((tries) => {
    const verdict = earliest(tries.filter(isFinal), 'endMs');
    const began = earliest(tries.filter((attempt) => !isUnapplied(attempt)), 'startMs');
    return { method: tries[0].method, amount: tries[0].args.at(-1), tries, began, verdict, done: verdict && isConfirmed(verdict) };
  });
  const looks = attempts.filter((attempt) => attempt.op === 'read' && isFinal(attempt));
  const made = (method) => updates.filter((update) => update.method === method && update.done);
  const [closing] = made('closeAccount');
  return { attempts, updates, looks, made, closing, last: looks.findLast(({ readBack }) => readBack) };
}

function checkAccount({ attempts, updates, looks, closing, last }, report) {
  if (!last) report('read-back', attempts.at(-1));
  for (const { tries, began, verdict } of updates) {
    if (began && !verdict) report('call-resolved', tries.at(-1));
    const differs = (other) => ['status', 'version'].some((field) => other[field] !== verdict[field])
      || JSON.stringify(other.result) !== JSON.stringify(verdict.result);
    tries.filter(isFinal).filter(differs).forEach((other) => report('first-outcome', verdict, other));
  }
  const applied = updates.filter(({ done }) => done);
  const steps = [
    ...applied.map(({ began, verdict }) => ({ place: 2 * verdict.version, start: began, end: verdict })),
    ...looks.filter(isConfirmed).map((look) => ({ place: 2 * look.version + 1, start: look, end: look })),
  ];
  checkRealTime(steps, (first, second) => report('linearizable', first, second));

  // A query fails only on a closed account, so it too is news of the closing.
  const denied = looks.filter((look) => !isConfirmed(look));
  denied.filter((look) => !(closing?.began.startMs < look.endMs)).forEach((look) => report('deleted-only-on-request', look));
  if (!closing) return;
  const known = earliest([closing.verdict, ...denied], 'endMs');
  steps
    .filter(({ place, start, end }) => start.startMs > known.endMs || (end !== closing.verdict && place >= 2 * closing.verdict.version))
    .forEach(({ end }) => report('deleted-stays-deleted', known, end));
}

/** The digits of a balance in base 4 say how often each gift came. */
function checkGifts(giver, friend, report) {
  const gifts = new Map(giver.updates.filter(({ method }) => method === 'give').map((gift) => [gift.amount, gift]));
  const sent = giver.made('give');
  for (const look of friend.looks.filter(isConfirmed)) {
    const total = look.result.gold - STARTING_GOLD;
    const timesOf = (amount) => Math.floor(total / amount) % 4;
    if (total < 0 || total % SMALLEST_GIFT) report('letter-only-if-confirmed', look);
    for (let amount = SMALLEST_GIFT; amount <= total; amount *= 4) {
      if (!timesOf(amount)) continue;
      const gift = gifts.get(amount);
      if (timesOf(amount) > 1) report('letter-once', gift?.verdict, look);
      if (!gift?.done || gift.began.startMs > look.endMs) report('letter-only-if-confirmed', gift?.tries.at(-1), look);
      const overtaken = sent.find((earlier) => earlier.amount < amount && !timesOf(earlier.amount));
      if (overtaken) report('letters-in-order', overtaken.verdict, look);
    }
  }
  const accepts = !friend.closing && !friend.made('declineGifts').length;
  // Looks overlap, so the one that began last need not be the newest.
  const live = friend.looks.filter(({ readBack }) => !readBack).toSorted((a, b) => a.version - b.version).at(-1);
  const owed = STARTING_GOLD + sum(sent.map(({ amount }) => amount));
  if (accepts && live?.result?.gold < owed) report('letter-delivered', sent.at(-1).verdict, live);
}

function checkLanterns({ looks, made, last }, wrongClocks, report) {
  const [craft] = made('craftLantern');
  for (const look of looks.filter(isConfirmed).filter(lanternsIn)) {
    if (!craft || lanternsIn(look) > 1) report('reminder-once', look);
    else if (look.endMs < craft.began.startMs + EARLIEST_LANTERN_MS && !wrongClocks(craft.began, look).length) {
      report('reminder-not-early', craft.began, look);
    }
  }
  // The sample rejects a second firing, but a lantern that is never made shows.
  if (!craft || !last?.result || lanternsIn(last) > 0) return;
  // One that was set by a clock that ran an hour ahead is due in an hour, as the documents admit.
  // Crafting is this player's first call, so it lived in a region through which that was sent.
  const mayHaveSetIt = ({ region, offsetMs }) => offsetMs > 0 && craft.tries.some((sent) => sent.region === region && !sent.readBack);
  const isPostponed = wrongClocks(craft.began, craft.verdict).some(mayHaveSetIt);
  report(isPostponed ? 'note: reminder set under a wrong clock is still waiting' : 'reminder-once', craft.verdict, last);
}

/** What the accounts should hold between them, less what they do. */
function missingGold(accounts) {
  return sum(accounts.map(({ made, last }) =>
    STARTING_GOLD + sum(made('earn').map(({ amount }) => amount))
      - CRAFTING_PRICE * made('craftLantern').length - (last?.result?.gold ?? 0)));
}

/** `calls` are in the order of their starts. The treasury held `run.crownGoldBefore` as the run began. */
export function checkGold(calls, run, report, wrongClocks = () => []) {
  const parties = groupBy(calls.filter(({ party }) => party), ({ party }) => party);
  let owedToCrown = 0;
  for (const attempts of parties.values()) {
    const roles = new Map([...groupBy(attempts, ({ role }) => role)].map(([role, own]) => [role, describeAccount(own)]));
    const accounts = [...roles.values()];
    accounts.forEach((account) => checkAccount(account, report));
    accounts.forEach((account) => checkLanterns(account, wrongClocks, report));
    if (roles.has('giver') && roles.has('friend')) checkGifts(roles.get('giver'), roles.get('friend'), report);
    const missing = missingGold(accounts);
    if (missing < 0 || (missing > 0 && !accounts.some(({ closing }) => closing))) {
      report('gold-conserved', { missing }, ...accounts.map(({ last }) => last));
    }
    owedToCrown += missing;
  }
  const crown = calls.findLast(({ type }) => type === 'Treasury');
  if (parties.size && crown?.result !== run.crownGoldBefore + owedToCrown) {
    report('gold-conserved', { before: run.crownGoldBefore, owedToCrown }, crown);
  }
}
