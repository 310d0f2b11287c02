# shellcheck shell=bash
# Sourced by `mailrewind`. Keeps the AOT cache that shortens each command's start (journal/design/large-mailbox-commands.md).

# The JVM accepts a cache only for the same JDK and jars, so its name identifies the JDK and it has the jar's time.
is_cache_current() {
  local cache=$1 jar=$2
  [[ -f $cache.aot && ! $cache.aot -nt $jar && ! $cache.aot -ot $jar ]]
}

# Usage: create_cache CACHE JAR JVM_OPTION... The subshell holds the lock, and the renames hide partly written files.
create_cache() (
  local cache=$1 jar=$2 java=("$JAVA_HOME/bin/java" "${@:3}")
  mkdir -p "${cache%/*}" || return
  if command -v flock; then
    exec 9>"$cache.lock"
    flock 9
  fi
  is_cache_current "$cache" "$jar" && return
  # After a failure, the empty cache keeps later commands from trying again.
  if ! { "${java[@]}" -cp "$jar" org.mailrewind.cli.PicocliUpgrade "$cache.$$" && mv -f "$cache.$$" "$cache.jar" &&
    "${java[@]}" -XX:AOTCacheOutput="$cache.$$" -cp "$cache.jar:$jar" org.mailrewind.cli.StartupTraining; }; then
    : >"$cache.$$"
  fi
  touch -r "$jar" "$cache.$$" && mv -f "$cache.$$" "$cache.aot"
)

# Usage: prepare_cache JAR JVM_OPTION... Sets `startup_cache` to the path of the .aot and .jar files, without the
# extension. Fails if there is no cache and none can be created.
prepare_cache() {
  local jar=$1 name
  name=$(cksum <"$JAVA_HOME/release")
  name=startup-cache/$HOSTTYPE-${name%% *}
  startup_cache=${jar%/*}/$name
  if ! is_cache_current "$startup_cache" "$jar" && [[ ! -w ${jar%/*} ]]; then
    startup_cache=${XDG_CACHE_HOME:-${HOME:-}/.cache}/mailrewind${jar%/*}/$name
  fi
  is_cache_current "$startup_cache" "$jar" || create_cache "$startup_cache" "$@" </dev/null >/dev/null 2>&1
  is_cache_current "$startup_cache" "$jar" && [[ -s $startup_cache.aot ]]
}
