#!/usr/bin/env bash
# Has a release of Tern leave each of Buyer's tasks unfinished, and packs its disks for OldDataIT.
#
#   tests/old-data/tasks/capture.sh CHECKOUT NAME BASE_PORT
set -euo pipefail

readonly checkout=$1 name=$2 port=$3
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
readonly here work tern=$checkout/tern dir=$work/cluster
trap '"$tern" down --dir "$dir" >/dev/null; rm -rf "$work"' EXIT
readonly cases=(waits trades charged record caught standIn constant declined unasked lost rethrows putsOff)

# call PORT PATH [CURL OPTIONS] makes a call that has no arguments.
call() { curl -s -d '[]' "${@:3}" "http://127.0.0.1:$1/v1/actors/Buyer/$2"; }

"$tern" --help >/dev/null
"$JAVA_HOME/bin/javac" -proc:full -d "$work/classes" -cp "$(cat "$checkout"/.tern/builds/*/classpath)" "$here/Buyer.java"
"$JAVA_HOME/bin/jar" cf "$work/game.jar" -C "$work/classes" .
"$tern" up --dir "$dir" --regions 2 --nodes 1 --base-port "$port" --heap-mib 320 --loops 1 --app "$work/game.jar"

call $((port + 1)) far/agree --fail --retry 20 --retry-all-errors
for key in "${cases[@]}"; do call "$port" "$key/agree" --fail --retry 20 --retry-all-errors; done
"$tern" fault --dir "$dir" cut virginia oregon
for key in "${cases[@]}"; do call "$port" "$key/buy" -H 'Idempotency-Key: once'; done
sleep 20
for key in "${cases[@]}"; do echo "$key: $(call "$port" "$key/notes")"; done

"$tern" fault --dir "$dir" kill virginia-1 oregon-1
find "$dir/nodes" \( -name LOG -o -name 'LOG.old.*' \) -delete
tar -C "$dir" --owner=0 --group=0 -czf "$here/../$name.tar.gz" nodes/virginia-1/data nodes/oregon-1/data
