#!/usr/bin/env bash
# Tests the example alert rules with promtool.
set -euo pipefail
cd "$(dirname "$0")/.."

PATH=$(scripts/install-prometheus.sh):$PATH
promtool check rules packaging/prometheus-alerts.yml
promtool test rules packaging/prometheus-alerts-test.yml
