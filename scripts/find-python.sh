#!/bin/sh
# Print the name of a Python that can build Skyfacet: $PYTHON, or else the first that will do.

suitable='
import ensurepip, os, sys, sysconfig
sys.exit(sys.version_info < (3, 11) or not os.path.exists(sysconfig.get_path("include") + "/Python.h"))'

for python in ${PYTHON:-python3 python3.13 python3.12 python3.11}; do
    if "$python" -c "$suitable" 2>/dev/null; then
        echo "$python"
        exit
    fi
done
echo "Skyfacet needs Python 3.11 or newer, with its venv module and headers:" \
    "install one, or name it with PYTHON=/path/to/python." >&2
exit 1
