"""The keeper's process, as `EmbeddedService` starts it."""

import os
import signal
import sys

from skyfacet.state.cluster.rules import finding_own_rules
from skyfacet.system.forking import name_process
from skyfacet.system.imports import skip_unused_imports, uncollected
from skyfacet.system.tether import signal_when_parent_dies


def main() -> None:
    parent, line, will_work = map(int, sys.argv[1:4])
    signal_when_parent_dies(signal.SIGKILL)
    if os.getppid() != parent:
        return
    name_process("keeper")
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    skip_unused_imports()
    with uncollected(), finding_own_rules():
        from skyfacet.embedded.keeper import Keeper
        from skyfacet.embedded.messages import Line
    Keeper(Line.of(line), bool(will_work), sys.argv[4:]).run()
    os._exit(0)  # unloading the modules would only keep the command waiting


if __name__ == "__main__":
    main()
