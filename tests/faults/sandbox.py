"""Private network, mount and process namespaces for one campaign.

Whatever is made inside is seen by nobody else, and the kernel removes all of it when the campaign
ends, however it ends. So campaigns need no unique names, and can run side by side.
"""

import os
import shutil
import subprocess
import sys

from skyfacet.system.tether import command_that_dies_with_parent

_INSIDE = "SKYFACET_FAULTS_SANDBOX"
_PATH = f"{os.environ['PATH']}:/usr/sbin:/sbin"
_TRIAL = "ip netns add t && ip link add hub type bridge && ip link add type veth && nft add table t"


def obstacle() -> str | None:
    """Why this machine cannot make a sandbox, if it cannot."""
    for program in ("unshare", "nsenter", "ip", "nft", "etcd"):
        if not shutil.which(program, path=_PATH):
            return f"{program} is not installed"
    outcome = subprocess.run(
        _sandboxed("sh", "-c", _TRIAL), env=os.environ | {"PATH": _PATH}, capture_output=True
    )
    reason = outcome.stderr.decode().strip()
    return f"network namespaces are not permitted ({reason})" if outcome.returncode else None


def enter() -> None:
    """Run this program again from its start, inside a sandbox. Returns only in there."""
    if _INSIDE in os.environ:
        return
    if reason := obstacle():
        sys.exit(f"This needs a sandbox, but {reason}.")
    command = command_that_dies_with_parent(_sandboxed(sys.executable, *sys.orig_argv[1:]))
    sys.exit(subprocess.call(command, env=os.environ | {_INSIDE: "1", "PATH": _PATH}))


def run(*command: object, script: str | None = None) -> None:
    """Run a command that changes the network or the mounts, which is safe only in a sandbox."""
    assert _INSIDE in os.environ, "Call sandbox.enter() first."
    subprocess.run(list(map(str, command)), input=script, text=True, check=True)


def _sandboxed(*command: str) -> list[str]:
    """The shell stays as process 1, to reap orphans."""
    as_root = ["--map-root-user"] if os.geteuid() else []
    unshare = [shutil.which("unshare") or "", *as_root, "--net", "--pid", "--mount-proc"]
    init = 'mount -t tmpfs run /run && "$@"; exit $?'
    return [*unshare, "--kill-child", "sh", "-c", init, "init", *command]
