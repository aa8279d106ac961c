# Sourced by the scripts in bin/: sets JAVA_HOME to a JDK 25 or later, or exits with the install command.

is_supported_jdk() {
  [ -x "$1/bin/java" ] && [ -f "$1/release" ] || return 1
  local version
  version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  [ "${version:-0}" -ge 25 ]
}

find_jdk() {
  local candidate path_java
  path_java=$(command -v java || true)
  for candidate in "${JAVA_HOME:-}" "${path_java:+$(dirname "$(dirname "$(readlink -f "$path_java")")")}" \
    /usr/lib/jvm/* /opt/java/* /Library/Java/JavaVirtualMachines/*/Contents/Home \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.livemirror/jdk/lib/jvm; do
    if [ -n "$candidate" ] && is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "livemirror: no JDK 25 was found. Set JAVA_HOME, or install one with:" >&2
  echo "  micromamba create -y -p ~/.livemirror/jdk -c conda-forge openjdk=25" >&2
  exit 1
}

find_jdk
