#!/bin/sh
# Rewrite constraints.txt from a new environment. Use the oldest Python that is supported, which is
# Debian 12's 3.11.2: some packages ask for a later 3.11.
set -eu
venv=$(mktemp -d)
trap 'rm -rf "$venv"' EXIT
"$(scripts/find-python.sh)" -m venv "$venv"
"$venv/bin/pip" install --quiet --upgrade setuptools pybind11 '.[dev]'
{
    echo "# The versions that the tests pass with. \`make pins\` rewrites this file."
    "$venv/bin/pip" list --format freeze --exclude pip --exclude skyfacet
} >constraints.txt
