#!/usr/bin/env bash
# Prints the directory of `prometheus` and `promtool`, after it has installed them if necessary.
set -euo pipefail
cd "$(dirname "$0")/.."

mkdir -p "${VARVE_TEST_TOOLS:=target/test-tools}"
# The stages of .ci/run call this script concurrently.
exec {lock_descriptor}<scripts/install-prometheus.sh
flock "$lock_descriptor"
cd "$VARVE_TEST_TOOLS"
if [[ ! -x prometheus/usr/bin/promtool ]]; then
    # Installing Debian's package would start a Prometheus server, so it is only unpacked.
    apt-get --quiet download prometheus || { apt-get update && apt-get download prometheus; }
    dpkg-deb --extract prometheus_*.deb prometheus
    rm prometheus_*.deb
fi >&2
echo "$PWD/prometheus/usr/bin"
