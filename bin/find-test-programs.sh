# Sourced by bin/test. Puts the programs that tests start on the PATH. On Debian and Ubuntu, missing ones are unpacked into
# target/, which needs no root and starts no service. Without them, their tests fail if CI is set and are skipped otherwise.

programs_directory=$PWD/target/test-programs
export PATH=$PATH:/usr/sbin:$programs_directory/usr/sbin:$programs_directory/usr/bin

# Unpacks the packages and those of their dependencies that are not installed.
unpack_packages() (
  mkdir -p "$programs_directory/archives" && cd "$programs_directory/archives" || return
  [ "$EUID" -ne 0 ] || apt-get -qq update || return
  apt-get --simulate install --no-install-recommends "$@" | awk '$1 == "Inst" && $3 !~ /^\[/ { print $2 }' |
    xargs apt-get -qq -o APT::Sandbox::User="$(id -un)" download || return
  for archive in ./*.deb; do
    dpkg-deb --extract "$archive" .. && rm "$archive" || return
  done
)

missing_packages=()
for program in caddy curl haproxy jq nginx; do
  command -v "$program" >/dev/null || missing_packages+=("$program")
done
command -v promtool >/dev/null || missing_packages+=(prometheus)
if [ "${#missing_packages[@]}" -gt 0 ] && ! { command -v apt-get >/dev/null && unpack_packages "${missing_packages[@]}"; }; then
  echo "Cannot install ${missing_packages[*]}, which the tests of the reverse proxies, alert rules and tutorial need." >&2
fi
for library_directory in "$programs_directory"/usr/lib/*-linux-gnu; do
  [ ! -d "$library_directory" ] || export LD_LIBRARY_PATH=${LD_LIBRARY_PATH:+$LD_LIBRARY_PATH:}$library_directory
done

# Debian has no S3-compatible server, so SeaweedFS comes from conda-forge.
export PATH=$PATH:$programs_directory/seaweedfs/bin
if ! command -v weed >/dev/null; then
  conda_client=$(command -v micromamba || command -v mamba || command -v conda) &&
    "$conda_client" create --yes --quiet --prefix "$programs_directory/seaweedfs" --override-channels --channel conda-forge seaweedfs ||
    echo "Cannot install seaweedfs, which the tests of the S3 archive need. Install micromamba, or put weed on the PATH." >&2
fi
