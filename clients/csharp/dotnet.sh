#!/usr/bin/env bash
# Runs `dotnet` for the tests. The first run installs the SDK from conda-forge, outside this tree.
set -euo pipefail

# Version 8 is Godot's, and still comes with the references of .NET Standard 2.1.
readonly VERSION=8.0.408
readonly home="${XDG_CACHE_HOME:-$HOME/.cache}/tern/dotnet-$VERSION"

install() (
  mkdir -p "$(dirname "$home")"
  exec 9>"$home.lock"
  if command -v flock >/dev/null; then flock 9; fi
  if [[ -f $home/installed ]]; then return; fi
  if ! command -v micromamba >/dev/null; then
    echo "tern: the C# client's tests need the .NET 8 SDK. Install it and set DOTNET to its 'dotnet'," \
      "or install micromamba (https://mamba.readthedocs.io), with which this fetches it." >&2
    exit 1
  fi
  rm -rf "$home"
  micromamba create --quiet --yes --prefix "$home" --override-channels --channel conda-forge "dotnet-sdk=$VERSION" >&2
  touch "$home/installed"
)

if [[ -z ${DOTNET:-} ]]; then install; fi
export DOTNET_NOLOGO=1 DOTNET_CLI_TELEMETRY_OPTOUT=1 DOTNET_CLI_WORKLOAD_UPDATE_NOTIFY_DISABLE=1 \
  DOTNET_GENERATE_ASPNET_CERTIFICATE=false DOTNET_SYSTEM_GLOBALIZATION_INVARIANT=1
exec "${DOTNET:-$home/lib/dotnet/dotnet}" "$@"
