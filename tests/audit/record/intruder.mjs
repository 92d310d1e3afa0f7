// Calls on a secured cluster that must never work. Each would add to a list that is being checked.
import { client, oneOf, regions, rollingKey, run } from './caller.mjs';
import { exchange, interpret } from './client.mjs';

const encode = (value) => Buffer.from(JSON.stringify(value)).toString('base64url');
const bearer = (token) => ({ Authorization: `Bearer ${token}` });

function disguises({ player, expired }) {
  const [header, claims, signature] = player.split('.');
  const promoted = encode({ ...JSON.parse(Buffer.from(claims, 'base64url')), roles: ['admin'] });
  return {
    'no token': {},
    'an expired token': bearer(expired),
    'a token that no rule allows': bearer(player),
    'altered claims': bearer(`${header}.${promoted}.${signature}`),
    'no signature': bearer(`${encode({ alg: 'none' })}.${promoted}.`),
    'no TLS': bearer(run.secrets.service),
  };
}

export async function intrude() {
  const node = client.pickNode(oneOf(regions));
  if (!node) return;
  const [disguise, headers] = oneOf(Object.entries(disguises(run.secrets)));
  const base = disguise === 'no TLS' ? node.http.replace('https:', 'http:') : node.http;
  const startMs = client.nowMs();
  const answer = await exchange(`${base}/v1/actors/SingleLog/${rollingKey('s')}/append`, 'POST', '["intruder"]', headers);
  client.note({ op: 'intrude', disguise, node: node.name, startMs, endMs: client.nowMs(), ...interpret(answer) });
}
