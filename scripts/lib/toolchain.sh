# shellcheck shell=bash
# shellcheck disable=SC2154
# Locates the JDK and Maven, and serializes builds. The caller sets project_directory.

readonly REQUIRED_JAVA_VERSION=25

exit_with_error() {
  echo "rangeview: $*" >&2
  exit 1
}

# Succeeds if directory $1 is a JDK of the required version. Reads its release file and starts no JVM.
# A release archive has no pom.xml, and needs no compiler.
is_required_jdk() {
  [[ -x $1/bin/java && -r $1/release && (-x $1/bin/javac || ! -f $project_directory/pom.xml) ]] &&
    grep -Eq "^JAVA_VERSION=\"${REQUIRED_JAVA_VERSION}[.\"+-]" "$1/release"
}

# Prints the first suitable JDK of JAVA_HOME, PATH and the usual install directories.
find_jdk() {
  local candidate java_executable
  if [[ -n ${JAVA_HOME:-} ]] && is_required_jdk "$JAVA_HOME"; then
    echo "$JAVA_HOME"
    return
  fi
  while IFS= read -r java_executable; do
    candidate=$(readlink -f "$java_executable")
    if is_required_jdk "${candidate%/bin/java}"; then
      echo "${candidate%/bin/java}"
      return
    fi
  done < <(type -aP java)
  for candidate in /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* /usr/local/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* "${HOME:-}"/.local/share/mise/installs/java/* \
    {"${HOME:-}",}/Library/Java/JavaVirtualMachines/*/Contents/Home \
    {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if is_required_jdk "$candidate"; then
      echo "$candidate"
      return
    fi
  done
  return 1
}

export_java_home() {
  JAVA_HOME=$(find_jdk) ||
    exit_with_error "no JDK $REQUIRED_JAVA_VERSION in JAVA_HOME, on PATH or in the usual directories;" \
      "install one from https://adoptium.net/temurin/releases/?version=$REQUIRED_JAVA_VERSION and set JAVA_HOME"
  export JAVA_HOME
}

require_maven() {
  command -v mvn >/dev/null ||
    exit_with_error "mvn is not on PATH; install Maven 3.8 or later (apt-get install maven, or brew install maven)"
}

# Holds the checkout's build lock on descriptor 9 until the calling shell exits.
acquire_build_lock() {
  mkdir -p "$project_directory/target"
  exec 9>"$project_directory/target/build.lock"
  if command -v flock >/dev/null; then
    flock --nonblock 9 && return
    echo "rangeview: waiting for another build in $project_directory" >&2
    flock 9
  else
    lockf -s 9 # macOS has lockf instead of flock.
  fi
}
