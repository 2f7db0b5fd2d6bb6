# `make demo`, `make test` and `make chaos` set up all they need on Debian or Ubuntu.

BIN := .venv/bin
PIP := $(BIN)/python -m pip install --disable-pip-version-check --quiet --constraint constraints.txt
CORES := $(shell env -u OMP_NUM_THREADS nproc)
# Makes the targets that follow side by side.
AT_ONCE = $(MAKE) --no-print-directory --jobs SIDE_BY_SIDE=yes
# Every node starts several interpreters, which may be forbidden to cache bytecode themselves.
COMPILE := @$(BIN)/python -m compileall -q -j $(CORES) src
NATIVE := $(shell find src -name '*.[ch]pp')
PEERS := $(patsubst tests/support/%-requirements.txt,.venv/%/stamp,\
	$(wildcard tests/support/*-requirements.txt))

export OPENBLAS_NUM_THREADS := 1
export OMP_NUM_THREADS := 1

# A test worker gets 3.2 GiB. A quarter of the cores stay free, or tests that wait for a server fail.
WORKERS ?= $(shell $(BIN)/python -c 'from skyfacet.system.machine import *; \
	print(max(1, min(usable_cores() * 3 // 4, usable_memory() * 5 >> 34)))')
SEED ?= $(shell date +%s)
SEED := $(SEED)
CHAOS ?= --faults 40
# The fewest users who between them make every kind of run.
FEATURES := --users 1 --imagers 1 --astronomers 2 --calibrators 1 --pushers 1 --specialists 0 \
	--no-operators --cubers 3 --followers 1 --mosaickers 1 --polarimetrists 1 --continuers 1
SIMULATION ?= --faults 1000000 --jobs $(shell nproc)

.PHONY: install wheel demo docs lint check test chaos simulation pins clean
.PHONY: build-tools test-tools native suite
ifndef SIDE_BY_SIDE
.NOTPARALLEL:
endif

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
	$(BIN)/pytest --numprocesses $(CORES) --dist worksteal --fast -q
	$(BIN)/python -m tests.simulation --seed 1 --faults 2000 --jobs 8

# `make test TESTS=--record-slow` also updates tests/slow.txt, which `make check` leaves out.
test: build-tools
	@$(AT_ONCE) test-tools .venv/dev.stamp $(PEERS)
	$(COMPILE) tests benchmarks
	@$(AT_ONCE) suite lint docs

suite:
	$(BIN)/pytest --numprocesses $(WORKERS) --dist loadscope --durations 10 $(TESTS)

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

# A stamp records that the package is installed with an extra, and its native modules built.
.venv/%.stamp: pyproject.toml constraints.txt setup.py $(NATIVE) | $(BIN)/pip
	@$(AT_ONCE) .venv/$*.packages native
	@touch $@ .venv/plain.stamp

.venv/plain.packages: EXTRA := [zarr]
.venv/dev.packages: EXTRA := [dev]
.venv/check.packages: EXTRA := [check,zarr]
# pip would make bytecode on one core. A few packages hold files that are not meant to compile.
.venv/%.packages: pyproject.toml .venv/builders
	SKYFACET_WITHOUT_NATIVE=1 $(PIP) --no-compile --no-build-isolation --editable '.$(EXTRA)'
	@$(BIN)/python -W ignore -m compileall -qq -j $(CORES) .venv/lib || true
	@touch $@ .venv/plain.packages

native: .venv/builders
	$(BIN)/python setup.py --quiet build_ext --inplace

.venv/builders: constraints.txt | $(BIN)/pip
	$(PIP) --no-compile setuptools pybind11
	@touch $@
