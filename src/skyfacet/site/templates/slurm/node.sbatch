#!/bin/bash
# Lend Slurm's machines to a Skyfacet cluster whose catalog, store and leaders run elsewhere:
#
#     sbatch --array=1-100 --cpus-per-task=32 --mem=120G node.sbatch INSTALL ENVIRONMENT KEYS
#
# Each job is one node, so they come and go singly. Five minutes before its time is up, or at
# `scancel --batch --signal=USR1 JOB`, a job drains its node and ends. See docs/deployment.md.
#
#SBATCH --job-name=skyfacet
#SBATCH --nodes=1
#SBATCH --ntasks=1
#SBATCH --time=24:00:00
#SBATCH --signal=B:USR1@300
#SBATCH --requeue
#SBATCH --open-mode=append
set -euf
skyfacet=$1/bin/skyfacet
set -a
# shellcheck source=/dev/null
. "$2"
# shellcheck source=/dev/null
. "$3/secrets"
set +a

name=$SLURMD_NODENAME-$SLURM_JOB_ID
scratch=$(mktemp -d "${TMPDIR:-/tmp}/skyfacet-$name.XXXX")
trap 'rm -rf "$scratch"' EXIT

# Slurm may not confine a job, so the node is told its share. Jobs on one machine get different
# ports, unless their ids differ by a multiple of 64.
# shellcheck disable=SC2086 # a word for each flag
"$skyfacet" node --name="$name" --scratch="$scratch" --no-lead --no-api \
    --cores="$SLURM_CPUS_ON_NODE" --memory="${SLURM_MEM_PER_NODE:?give sbatch --mem}MiB" \
    --port-base=$((10000 + SLURM_JOB_ID % 64 * 300)) $SKYFACET_FLAGS &
node=$!

leave() {
    trap '' USR1
    # The time is up whether or not others can take over, and the drain at least saves the work.
    timeout 240 "$skyfacet" drain "$name" --force --wait || true
    kill "$node"
    wait "$node" || true
    "$skyfacet" undrain "$name"
    exit
}
trap leave USR1
trap 'kill "$node"; wait "$node"; exit' TERM
wait "$node"
