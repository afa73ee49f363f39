"""Installs the built wheel outside the checkout."""

import subprocess
import sys

from harness import BIN_DIRECTORY


def install_wheel(directory):
    """Creates a virtual environment in `directory`, and returns its directory of packages."""
    wheels = sorted((BIN_DIRECTORY.parent / "python").glob("*.whl"), key=lambda path: path.stat().st_mtime)
    assert wheels, "no wheel is built; run: scripts/build.sh release python_package"
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", directory], check=True)
    subprocess.run([sys.executable, "-m", "pip", "--python", directory / "bin/python", "install", "--quiet",
                    "--no-index", "--disable-pip-version-check", "--root-user-action", "ignore", wheels[-1]],
                   check=True)
    return next(directory.glob("lib/*/site-packages"))
