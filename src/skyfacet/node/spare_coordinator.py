"""The process that waits to become a coordinator: see `spare`."""

import json
import os
import sys

from skyfacet.coordinator.__main__ import main
from skyfacet.runtime.ray import set_process_title
from skyfacet.state.cluster.rules import own_rules

if __name__ == "__main__":
    own_rules()
    if order := sys.stdin.read():
        command, variables = json.loads(order)
        os.environ.update(variables)
        module = command.index("-m") + 1
        set_process_title(" ".join(command[: module + 1]))
        sys.argv = command[module:]
        main()
