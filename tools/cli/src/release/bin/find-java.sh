# shellcheck shell=bash
# Shared by the launchers of the source tree and of the release archive.

readonly JAVA_NEEDED=25

# find_java TOOL prints the home of a Java that is new enough and has that tool, java or javac.
# The release file is read instead of running each java, which would slow every command.
find_java() {
  local on_path home major
  if on_path=$(command -v "$1"); then on_path=$(dirname "$(dirname "$(readlink -f "$on_path")")"); fi
  for home in "${JAVA_HOME:-}" "$on_path" /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* \
    /opt/*jdk* ~/.sdkman/candidates/java/* ~/.jdks/* \
    {,~}/Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    [[ -x $home/bin/$1 && -r $home/release ]] || continue
    major=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$home/release")
    if ((${major:-0} >= JAVA_NEEDED)); then
      echo "$home"
      return
    fi
  done
  return 1
}
