#!/usr/bin/env bash
# Keeps the PostgreSQL table `actors` equal to the actors of one type. See docs/operating/changes.md.
#
#   PGDATABASE=warehouse ./feed.sh http://127.0.0.1:7101 Player
#
# It needs curl and psql. For a secured cluster, set TERN_TOKEN and CURL_CA_BUNDLE.
set -euo pipefail

readonly url=${1:?give the URL of a node} type=${2:?give a type, as in Player}
here=$(dirname "$0")
batch=$(mktemp)
trap 'rm -f "$batch"' EXIT

sql() { PGCLIENTENCODING=UTF8 psql -XAtq1 -v ON_ERROR_STOP=1 -v type="$type" -f "$1"; }

sql "$here/tables.sql"
while true; do
  cursor=$(sql - <<<"select cursor from feeds where type = :'type'")
  curl -sS --fail-with-body --retry 600 --retry-delay 1 --retry-connrefused -o "$batch" \
    -H @<(echo "${TERN_TOKEN:+Authorization: Bearer $TERN_TOKEN}") \
    --data-raw "$cursor" "$url/v1/admin/changes/$type" || { head -c 500 "$batch" >&2 && exit 1; }
  # A player may write U+0000, which PostgreSQL cannot store.
  caught_up=$(sed 's/\\\\/\\u005c/g; s/\\u0000/\\ufffd/g' "$batch" | sql "$here/apply.sql")
  if [[ $caught_up == t ]]; then sleep 0.5; fi
done
