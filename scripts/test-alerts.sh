#!/usr/bin/env bash
# Tests the example alert rules with promtool.
set -euo pipefail
cd "$(dirname "$0")/.."

# Installing Debian's package would start a Prometheus server, so it is only unpacked.
PATH=$PATH:$PWD/target/tools/prometheus/usr/bin
if ! command -v promtool >/dev/null; then
    mkdir -p target/tools
    (
        cd target/tools
        apt-get --quiet download prometheus || { apt-get update && apt-get download prometheus; }
        dpkg-deb --extract prometheus_*.deb prometheus
        rm prometheus_*.deb
    )
fi
promtool check rules packaging/prometheus-alerts.yml
promtool test rules packaging/prometheus-alerts-test.yml
