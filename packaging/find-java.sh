# shellcheck shell=bash
# Sourced by the launchers and the test scripts.

# Succeeds if $1 is a Java home of version 25 or later that has the program $2. It starts no JVM.
is_suitable_java_home() {
  local line
  [[ -x "$1/bin/$2" && -r "$1/release" ]] || return 1
  while IFS= read -r line; do
    if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]]; then
      ((BASH_REMATCH[1] >= 25))
      return
    fi
  done <"$1/release"
  return 1
}

# Exports JAVA_HOME, or exits with installation advice. $1 is the required program: java, or javac for a build.
export_java_home() {
  local candidate path_java
  path_java=$(command -v java) && path_java=$(readlink -f "$path_java")
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" \
    {/usr/lib/jvm,/usr/java,/opt,/opt/java,"${HOME:-}"/.sdkman/candidates/java,"${HOME:-}"/.jdks}/{*25*,*} \
    {,"${HOME:-}"}/Library/Java/JavaVirtualMachines/*/Contents/Home \
    {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if [[ -n $candidate ]] && is_suitable_java_home "$candidate" "$1"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "error: bwbroker needs JDK 25, and none was found. Install the package openjdk-25-jdk or Temurin 25" \
    "(https://adoptium.net), and set JAVA_HOME if it is not under /usr/lib/jvm." >&2
  exit 2
}

# Exits with installation advice unless Maven is on the PATH.
require_maven() {
  if ! command -v mvn >/dev/null; then
    echo "error: building bwbroker needs Maven 3.8 or later. Install the package maven (https://maven.apache.org)." >&2
    exit 2
  fi
}
