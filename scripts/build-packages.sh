#!/usr/bin/env bash
# Writes the Debian packages to build/release/packages.
source "$(dirname "$0")/common.sh"

# Directories in the packages get their modes from the umask.
umask 022
scripts/build.sh release programs proofledger_client_library python_package
rm -rf build/release/packages
cpack --config build/release/CPackConfig.cmake
