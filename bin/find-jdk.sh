# shellcheck shell=bash
# Sourced by the scripts in this directory. Exports JAVA_HOME for a Java 25 or newer, or exits with instructions.

# Usage: find_jdk TOOL, where TOOL (java or javac) must exist in the installation.
find_jdk() {
  local required_tool=$1 default_java candidate line
  default_java=$(command -v java) && default_java=$(readlink -f "$default_java")
  for candidate in "${JAVA_HOME:-}" "${default_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/*jdk* /opt/java/* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    [[ -x $candidate/bin/$required_tool && -r $candidate/release ]] || continue
    while read -r line; do
      if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25)); then
        export JAVA_HOME=$candidate
        return
      fi
    done <"$candidate/release"
  done
  echo "mailrewind: JDK 25 or newer is required, and none was found." >&2
  echo "Install one (apt install openjdk-25-jdk-headless, or https://adoptium.net), or set JAVA_HOME to it." >&2
  exit 1
}

require_maven() {
  if ! command -v mvn >/dev/null; then
    echo "mailrewind: building requires Maven. Install it (apt install maven) and run this command again." >&2
    exit 1
  fi
}
