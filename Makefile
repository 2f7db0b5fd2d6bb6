# `make demo`, `make test` and `make chaos` set up all they need on Debian or Ubuntu.

BIN := .venv/bin
PIP := $(BIN)/python -m pip install --disable-pip-version-check --quiet --constraint constraints.txt
# Every node starts several interpreters, which may be forbidden to cache bytecode themselves.
COMPILE := @$(BIN)/python -m compileall -q src
NATIVE := $(shell find src -name '*.[ch]pp')
PEERS := $(patsubst tests/support/%-requirements.txt,.venv/%/stamp,\
	$(wildcard tests/support/*-requirements.txt))

export OPENBLAS_NUM_THREADS := 1
export OMP_NUM_THREADS := 1

# A test worker may run a cluster of a dozen processes, so it gets over a core, and 5 GiB.
WORKERS ?= $(shell $(BIN)/python -c 'from skyfacet.system.machine import *; \
	print(max(1, min(usable_cores() * 5 // 8, usable_memory() // (5 << 30))))')
SEED ?= $(shell date +%s)
SEED := $(SEED)
CHAOS ?= --faults 40
# The fewest users who between them make every kind of run.
FEATURES := --users 1 --imagers 1 --astronomers 2 --calibrators 1 --pushers 1 --specialists 0 \
	--no-operators --cubers 3 --followers 1 --mosaickers 1 --polarimetrists 1 --continuers 1
SIMULATION ?= --faults 1000000 --jobs $(shell nproc)

.PHONY: install wheel demo docs lint check test chaos simulation pins clean build-tools test-tools
.NOTPARALLEL:

install: .venv/plain.stamp
	$(COMPILE)

wheel: build-tools $(BIN)/pip
	$(BIN)/python -m pip wheel --disable-pip-version-check --quiet --no-deps --wheel-dir dist .
	@ls dist/*.whl

demo: build-tools .venv/check.stamp
	$(COMPILE)
	$(BIN)/python examples/demo.py

docs: build-tools .venv/dev.stamp
	NO_MKDOCS_2_WARNING=1 $(BIN)/mkdocs build
	@echo "The documentation is in build/site/index.html"

lint: build-tools .venv/dev.stamp
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

check: test-tools lint
	$(COMPILE)
	$(BIN)/pytest --numprocesses $(shell env -u OMP_NUM_THREADS nproc) --dist worksteal --fast -q
	$(BIN)/python -m tests.simulation --seed 1 --faults 2000 --jobs 8

# `make test TESTS=--record-slow` also rewrites tests/slow.txt, which `make check` leaves out.
test: test-tools lint docs $(PEERS)
	$(COMPILE)
	$(BIN)/pytest --numprocesses $(WORKERS) --dist worksteal --durations 10 $(TESTS)

chaos: test-tools .venv/dev.stamp
	$(COMPILE)
	$(BIN)/python -m tests.faults campaign --seed $(SEED) $(CHAOS)
	$(BIN)/python -m tests.faults campaign --seed $(SEED) --vast --cubers 3 $(CHAOS)
	$(BIN)/python -m tests.faults campaign --seed $(SEED) --upgrades --vast-planes $(FEATURES) $(CHAOS)
	$(BIN)/python -m tests.faults campaign --seed $(SEED) --cluster s3 $(FEATURES) $(CHAOS)
	$(BIN)/python -m tests.faults campaign --seed $(SEED) --tight $(FEATURES) $(CHAOS)
	$(BIN)/python -m tests.faults campaign --seed $(SEED) --cluster plain --only random-signal \
		--faults 15 --overlap 1 --rest 12
	$(BIN)/python -m tests.faults campaign --seed $(SEED) --cluster up --only random-signal \
		--faults 15 --overlap 1 --rest 12
	$(BIN)/python -m tests.faults.racks --seed $(SEED) --founder $(BIN)/python --another
	$(BIN)/python -m tests.faults.racks --seed $(SEED) --racks 7 --redundancy 4+2
	$(BIN)/python -m tests.faults corners --seed $(SEED)
	$(BIN)/python -m tests.faults commands --seed $(SEED)

simulation: build-tools .venv/dev.stamp
	$(BIN)/python -m tests.simulation --seed $(SEED) --keep-going $(SIMULATION)
	for users in following cubes room "room --shards"; do \
		$(BIN)/python -m tests.simulation.$$users --seed $(SEED) --keep-going \
			--by-kind nothing --faults 20000 --jobs $(shell nproc) || exit; \
	done

# Take the newest versions that pyproject.toml allows. Run the tests before committing them.
pins: build-tools
	scripts/pin.sh

clean:
	rm -rf .venv build dist demo-output src/*.egg-info $(shell find src -name '*.so')

build-tools test-tools:
	@scripts/system-packages.sh $@

$(BIN)/pip:
	@python=$$(scripts/find-python.sh) && echo "Making .venv with $$python" && "$$python" -m venv .venv

# A program whose dependencies would clash with Skyfacet's gets an environment of its own.
.venv/%/stamp: tests/support/%-requirements.txt constraints.txt | $(BIN)/pip
	$(BIN)/python -m venv --without-pip $(@D)
	$(BIN)/python -m pip --python $(@D) install --disable-pip-version-check --quiet --requirement $<
	@touch $@

# A stamp records that the package is installed with an extra, and its native module built.
.venv/plain.stamp: EXTRA := [zarr]
.venv/dev.stamp: EXTRA := [dev]
.venv/check.stamp: EXTRA := [check,zarr]
.venv/%.stamp: pyproject.toml constraints.txt setup.py $(NATIVE) | $(BIN)/pip
	$(PIP) setuptools pybind11
	$(PIP) --no-build-isolation --editable '.$(EXTRA)'
	@touch $@ .venv/plain.stamp
