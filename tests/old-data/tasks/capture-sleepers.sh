#!/usr/bin/env bash
# Has a release of Tern leave Sleeper's tasks and reminders to come, and packs its disk for OldTasksIT.
#
#   tests/old-data/tasks/capture-sleepers.sh CHECKOUT NAME BASE_PORT
set -euo pipefail

readonly checkout=$1 name=$2 port=$3
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
readonly here work tern=$checkout/tern dir=$work/cluster
trap '"$tern" down --dir "$dir" >/dev/null; rm -rf "$work"' EXIT

# call PATH ARGUMENTS [CURL OPTIONS]
call() { curl -s -d "$2" "${@:3}" "http://127.0.0.1:$port/v1/actors/Sleeper/$1"; }

"$tern" --help >/dev/null
"$JAVA_HOME/bin/javac" -proc:full -d "$work/classes" -cp "$(cat "$checkout"/.tern/builds/*/classpath)" "$here/Sleeper.java"
"$tern" up --dir "$dir" --regions 1 --nodes 1 --base-port "$port" --heap-mib 320 --loops 1 --app "$work/classes"

for key in reminded repeated lazy planned posted; do
  call "$key/plan" '[]' -H 'Idempotency-Key: once' --fail --retry 20 --retry-all-errors
done
for key in sleeps waits retries; do call "$key/bet" '["blue", ""]' -H 'Idempotency-Key: once'; done
for key in sleepsLarge waitsLarge; do
  call "$key/bet" "[\"blue\", \"$(printf '%600s' '')\"]" -H 'Idempotency-Key: once'
done
sleep 5
for key in posted sleeps waits retries sleepsLarge waitsLarge; do echo "$key: $(call "$key/entries" '[]')"; done

"$tern" fault --dir "$dir" kill virginia-1
find "$dir/nodes" \( -name LOG -o -name 'LOG.old.*' \) -delete
tar -C "$dir" --owner=0 --group=0 -czf "$here/../$name.tar.gz" nodes/virginia-1/data
