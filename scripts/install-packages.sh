#!/usr/bin/env bash
# Installs the Debian packages that the build needs, and those in the arguments, if they are missing.
set -euo pipefail

missing_packages=()
for package in g++ libclang-dev "$@"; do
    if [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
        missing_packages+=("$package")
    fi
done
[[ ${#missing_packages[@]} -gt 0 ]] || exit 0

echo "Installing ${missing_packages[*]}" >&2
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet --yes)
[[ $EUID -eq 0 ]] || apt_get=(sudo "${apt_get[@]}")
# APT fails if another instance runs, and the stages of .ci/run call this script concurrently.
exec {lock_descriptor}<"$0"
flock "$lock_descriptor"
"${apt_get[@]}" update
"${apt_get[@]}" install --no-install-recommends "${missing_packages[@]}"
