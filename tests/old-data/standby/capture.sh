#!/usr/bin/env bash
# Has a release of Tern die with standbys, present players and stored results, and packs its disks for OldStandbyIT.
#
#   tests/old-data/standby/capture.sh CHECKOUT NAME BASE_PORT
set -euo pipefail

readonly checkout=$1 name=$2 virginia=$3
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
readonly here work tern=$checkout/tern dir=$work/cluster oregon=$((virginia + 1))
watcher=''
trap 'kill $watcher 2>/dev/null || true; "$tern" down --dir "$dir" >/dev/null; rm -rf "$work"' EXIT

# call PORT PATH ARGUMENTS [KEY] repeats a call until it is served, and prints the answer.
call() {
  curl -s --fail --retry 60 --retry-delay 1 --retry-all-errors ${4:+-H "Idempotency-Key: $4"} -d "$3" \
    "http://127.0.0.1:$1/v1/actors/$2"
}

# await PATTERN COMMAND... repeats a command until it prints that.
await() {
  for _ in {1..600}; do
    if grep -qE "$1" <<<"$("${@:2}")"; then return; fi
    sleep 0.1
  done
  echo "never saw $1" >&2
  return 1
}

"$tern" --help >/dev/null
jars=$(cat "$checkout"/.tern/builds/*/classpath)
"$JAVA_HOME/bin/javac" -proc:full -d "$work/classes" -cp "$jars" "$here"/*.java
"$JAVA_HOME/bin/jar" cf "$work/game.jar" -C "$work/classes" .
"$tern" up --dir "$dir" --regions 3 --nodes 1 --groups 2 --standby --base-port "$virginia" --heap-mib 320 --loops 1 --app "$work/game.jar" >"$work/up"
mapfile -t pids < <(awk '$2 == "ready" { print $3 }' "$work/up")
for region in virginia oregon frankfurt; do
  await "$region has its standby in \w+ \(spare: \w+\), [0-9]+ ms behind" "$tern" status --dir "$dir"
done

for i in {0..19}; do call "$oregon" "Inn/inn$i/append?move=here" "[\"entry$i\"]" "entry$i" >/dev/null; done
call "$virginia" Raffle/fair/draw '[]' first >/dev/null
call "$oregon" 'Raffle/fair/drawn?view=latest' '[]' >/dev/null

guest=("$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -cp "$work/classes:$jars" old.Guest "127.0.0.1:$((oregon + 50))")
"${guest[@]}" &
watcher=$!
await 'ana came' call "$oregon" Inn/inn0/entries '[]'

# The first tickets' results reach the archive of oregon's copy. The others' are on their way at the end.
timeout 60 "${guest[@]}" 20 >"$dir/receipts.txt"
await '"result":21' call "$oregon" 'Raffle/fair/drawn?view=confirmed' '[]'
"$tern" fault --dir "$dir" cut virginia
timeout 60 "${guest[@]}" 1180 >>"$dir/receipts.txt"
(($(wc -l <"$dir/receipts.txt") == 1200))
sleep 5
"$tern" fault --dir "$dir" heal &
await 'results_stored_ahead[^ ]* [1-9]' curl -s "http://127.0.0.1:$virginia/metrics"
kill -9 "${pids[@]}"
wait $!
"$tern" down --dir "$dir"

find "$dir/nodes" \( -name LOG -o -name 'LOG.old.*' \) -delete
tar -C "$dir" --owner=0 --group=0 -czf "$here/../$name.tar.gz" receipts.txt nodes/{virginia,oregon,frankfurt}-1/data
