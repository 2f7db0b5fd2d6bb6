#!/bin/sh
# Install those of Debian's or Ubuntu's packages that are missing: build-tools, or test-tools too.
set -eu
PATH=$PATH:/usr/sbin:/sbin
here=$(dirname "$0")
missing=

need() { command -v "$1" >/dev/null || missing="$missing $2"; }
has_python() { "$here/find-python.sh" >/dev/null 2>&1; }
as_root() { if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi; }

# The distribution's own Python if it is new enough, and otherwise the newest that it offers.
python_packages() {
    own=$(apt-cache show --no-all-versions python3 | sed -n 's/^Version: //p')
    if dpkg --compare-versions "$own" ge 3.11; then
        echo python3-venv python3-dev
        return
    fi
    for python in python3.13 python3.12 python3.11; do
        if apt-cache show "$python-venv" 2>/dev/null | grep -q "^Package: $python-venv"; then
            echo "$python-venv $python-dev"
            return
        fi
    done
}

need g++ g++
command -v valkey-server >/dev/null || need redis-server redis-server
if [ "$1" = test-tools ]; then
    need wsclean wsclean
    need chromium chromium
    need etcd etcd-server
    need etcdctl etcd-client
    need ceph-mon ceph-mon
    need ceph-mgr ceph-mgr
    need ceph-osd ceph-osd
    need promtool prometheus
    need nft nftables
    need ip iproute2
    need strace strace
    need chattr e2fsprogs
    need unshare util-linux
    need mount mount
    ls /usr/lib/*/faketime/libfaketimeMT.so.1 >/dev/null 2>&1 || missing="$missing libfaketime"
    [ -e /usr/share/casacore/data/geodetic/Observatories ] ||
        missing="$missing casacore-data-observatories" # for DP3
fi
if [ -z "$missing" ] && has_python; then
    exit 0
fi

if ! command -v apt-get >/dev/null; then
    echo "Install these, and Python 3.11 or newer with its headers, then try again:$missing" >&2
    exit 1
fi
as_root apt-get update -qq || echo "Carrying on with the package lists that there are." >&2
has_python || missing="$missing $(python_packages)"

# The tests start their own servers, so no package may start one, now or at the next boot.
policy=/usr/sbin/policy-rc.d
if [ ! -e $policy ]; then
    trap 'as_root rm -f $policy' EXIT
    trap 'exit 1' HUP INT TERM
    printf '#!/bin/sh\nexit 101\n' | as_root tee $policy >/dev/null
    as_root chmod +x $policy
fi
# shellcheck disable=SC2086 # a word for each package
as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get install -qq -o DPkg::Lock::Timeout=300 --no-install-recommends $missing
for server in etcd prometheus redis-server; do
    case $missing in
    *$server*) as_root systemctl disable $server.service 2>/dev/null || true ;;
    esac
done
"$here/find-python.sh" >/dev/null
