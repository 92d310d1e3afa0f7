#!/usr/bin/env bash
# Has a release of Tern store a little of everything, and packs its disks and its backup for OldDataIT.
#
#   tests/old-data/capture.sh CHECKOUT NAME BASE_PORT [accepted-loss]
set -euo pipefail

readonly tern=$1/tern name=$2 port=$3 kind=${4:-}
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
readonly here work dir=$work/cluster out=$work/out
trap '"$tern" down --dir "$dir" >/dev/null; rm -rf "$work"' EXIT
mkdir "$out"

# call PORT KEY PATH ARGUMENTS repeats a call until it is served, and prints the answer.
call() {
  for _ in {1..200}; do
    if curl -sf -H "Idempotency-Key: $2" -d "$4" "http://127.0.0.1:$1/v1/actors/$3"; then return; fi
    sleep 0.3
  done
  echo "$3 was not served" >&2
  return 1
}

play() {
  for i in {0..39}; do
    call $((i % 2 ? far : near)) "earn-$i" "Player/p$i/earn" "[$i]"
  done
  call "$near" buy Player/p0/buy '["WICK"]'
  call "$far" move 'Player/p2/earn?move=here' '[0]'
  call "$near" close Player/p4/closeAccount '[]'
  call "$near" ana Guild/owls/enlist '["ana"]'
  call "$far" bo Guild/owls/enlist '["bo"]'
  call "$far" say Guild/owls/say '["bo", "ふくろう 🦉"]'
  call "$near" craft Player/p6/craftLantern '[]'
}

up() { "$tern" up --dir "$dir" --regions "$1" --nodes 3 --base-port "$port" --heap-mib 320 --loops 1; }

if [[ $kind == accepted-loss ]]; then
  readonly near=$((port + 2)) far=$((port + 2))
  up 1
  play >/dev/null
  sleep 7
  "$tern" fault --dir "$dir" wipe virginia-1
  "$tern" fault --dir "$dir" wipe virginia-2
  "$tern" fault --dir "$dir" start virginia-1 virginia-2
  "$tern" accept-loss --dir "$dir" virginia-3
  call "$near" after Player/afterwards/earn '[1]' >/dev/null
  sleep 5
  "$tern" backup --dir "$dir" --to "$out/backup"
else
  readonly near=$port far=$((port + 3))
  up 2
  play >/dev/null
  "$tern" backup --dir "$dir" --to "$out/backup"
  # The disks are left with a tentative update, a letter and a reminder that are all still due.
  "$tern" fault --dir "$dir" cut virginia oregon
  call "$far" kindle 'Guild/owls/kindle?wait=tentative' '["bo"]' >"$out/tentative.json"
  call "$near" give Player/p8/give '["p9", 50]' >/dev/null
  call "$far" craft Player/p7/craftLantern '[]' >/dev/null
fi

nodes=$(ls "$dir/nodes")
# shellcheck disable=SC2086 # A node's name has no spaces.
"$tern" fault --dir "$dir" kill $nodes
for node in $nodes; do
  mkdir -p "$out/nodes/$node"
  cp -r "$dir/nodes/$node/data" "$out/nodes/$node"
done
# RocksDB's own log names this machine's folders, and nothing reads it.
find "$out" \( -name LOG -o -name 'LOG.old.*' \) -delete
tar -C "$out" --owner=0 --group=0 -czf "$here/$name.tar.gz" .
