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

# PostgreSQL cannot store U+0000, or a char that is half of an emoji. Each becomes U+FFFD and its
# four hex digits. So does a U+FFFD that four such digits follow, so that no two texts become one.
storable() {
  local mark=$'\xEF\xBF\xBD'
  # A node writes hex digits as capitals, so a small d protects a whole emoji from the last step.
  LC_ALL=C sed -E \
    -e 's/\\\\/\\u005c/g' \
    -e "s/$mark([0-9A-F]{4})/${mark}FFFD\\1/g" \
    -e 's/\\uD([89AB]..)\\uD([C-F]..)/\\ud\1\\ud\2/g' \
    -e 's/\\u(0000|D[89A-F]..)/\\ufffd\1/g'
}

sql "$here/tables.sql"
while true; do
  cursor=$(sql - <<<"select cursor from feeds where type = :'type'")
  curl -sS --fail-with-body --retry 600 --retry-delay 1 --retry-connrefused -o "$batch" \
    -H @<(echo "${TERN_TOKEN:+Authorization: Bearer $TERN_TOKEN}") \
    --data-raw "$cursor" "$url/v1/admin/changes/$type" || { head -c 500 "$batch" >&2 && exit 1; }
  caught_up=$(storable <"$batch" | sql "$here/apply.sql")
  if [[ $caught_up == t ]]; then sleep 0.5; fi
done
