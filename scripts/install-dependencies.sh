#!/usr/bin/env bash
# Usage: install-dependencies.sh build|checker|packages|test
# Installs the Debian 12, npm and conda-forge packages that are missing. It needs no privileges if no Debian package is.
source "$(dirname "$0")/common.sh"

packages=(
  g++ make cmake ninja-build ccache mold pkg-config ca-certificates
  libboost1.81-dev libboost-json1.81-dev libssl-dev libsodium-dev librust-blake3-dev librocksdb-dev
  libtomlplusplus-dev libcli11-dev libspdlog-dev prometheus-cpp-dev libcsv-dev libxxhash-dev libjemalloc-dev libexpected-dev
  libicu-dev libcurl4-openssl-dev libpugixml-dev libexpat1-dev libzip-dev
  python3-dev pybind11-dev python3-wheel librapidcheck-dev libgtest-dev libgmock-dev libbenchmark-dev
)
# CMake fetches blst with npm, and any npm will do.
if ! command -v npm >/dev/null; then packages+=(npm); fi
case "${1:-}" in
  build | checker) ;;
  packages) packages+=(dpkg-dev file) ;;
  test) packages+=(clang-format-22 clang-tidy-22 clang-tools-22 clang-22 libclang-rt-22-dev openssl python3
    python3-jsonschema python3-yaml python3-openpyxl python3-xlsxwriter python3-pip python3-venv
    shellcheck flake8 mypy spin prometheus chromium fonts-liberation dpkg-dev file git
    systemd iproute2 libnss3-tools tzdata curl) ;;
  *)
    echo "usage: $0 build|checker|packages|test" >&2
    exit 2
    ;;
esac

install_debian_packages() {
  if ! command -v dpkg-query >/dev/null; then
    echo "warning: not a Debian system; assuming that the equivalents of these are installed: ${packages[*]}" >&2
    return 0
  fi

  local package missing_packages=()
  for package in "${packages[@]}"; do
    if [[ $(dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>/dev/null) != installed* ]]; then
      missing_packages+=("$package")
    fi
  done
  if ((${#missing_packages[@]} == 0)); then return 0; fi

  local apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet --option DPkg::Lock::Timeout=300)
  if ((EUID != 0)); then
    if ! command -v sudo >/dev/null; then
      echo "error: sudo is missing; as root, run: apt-get install ${missing_packages[*]}" >&2
      exit 1
    fi
    apt_get=(sudo "${apt_get[@]}")
  fi
  print_heading "Installing ${missing_packages[*]}"
  "${apt_get[@]}" update || echo "warning: apt-get update failed; trying the package lists that are present" >&2
  "${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}"
}

# The copy of the lock file records which versions are installed.
install_npm_packages() {
  local directory=$1 installed_lock_file=$1/node_modules/installed-package-lock.json
  if cmp --silent "$directory/package-lock.json" "$installed_lock_file"; then return 0; fi
  print_heading "Installing the npm packages of $directory/"
  npm --prefix "$directory" ci --include=dev --ignore-scripts
  cp "$directory/package-lock.json" "$installed_lock_file"
}

# Debian has no package of MinIO, which only the tests of object storage run.
install_minio() {
  if [[ -x build/minio/bin/minio ]] || command -v minio >/dev/null; then return 0; fi
  if ! command -v micromamba >/dev/null; then
    echo "warning: the tests of object storage fail until micromamba or minio is on PATH" >&2
    return 0
  fi
  print_heading "Installing MinIO from conda-forge"
  micromamba create --quiet --yes --prefix "$PWD/build/minio" --override-channels --channel conda-forge minio-server
}

install_debian_packages
if [[ $1 == test ]]; then install_minio; fi
if [[ $1 == checker || $1 == test ]]; then
  install_npm_packages checker
  install_npm_packages sdk
  install_npm_packages sdk/store-export
fi
