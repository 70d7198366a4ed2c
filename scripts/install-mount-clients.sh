#!/usr/bin/env bash
# Installs the programs that the mount's tests run. Those that Debian lacks go to target/test-tools.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh attr cdo fuse3 git libacl1-dev nco python3-venv rsync stress-ng \
    libhdf5-openmpi-dev libnetcdf-mpi-dev openmpi-bin pkg-config
scripts/install-prometheus.sh >/dev/null

tool_directory=${VARVE_TEST_TOOLS:-target/test-tools}
for crate in pjdfstest@0.2.2 fsx@0.3.2; do
    [[ -x $tool_directory/bin/${crate%@*} ]] || cargo install --locked --root "$tool_directory" "$crate"
done

if ! "$tool_directory/python/bin/python" -c 'import netCDF4, xarray, zarr' 2>/dev/null; then
    python3 -m venv "$tool_directory/python"
    "$tool_directory/python/bin/pip" install --quiet netCDF4 xarray zarr
fi
