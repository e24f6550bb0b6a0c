# `make demo` and `make test` need only Rust and Python. They build into $(VENV), and nowhere else but target/.

PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
PIP_COMMAND := python -m pip --quiet --disable-pip-version-check
PIP := $(BIN)/$(PIP_COMMAND)
LOCK := requirements-dev.txt
ZIG_VERSION := 0.17.1

OTHER_PYTHONS ?= 3.12 3.13 3.14
FIND_PYTHON := $(PYTHON) -P tests/support/pythons.py
# These tests also run on the libraries of late 2023, which have no wheels for a later Python than 3.11.
OLDER_LOCK := requirements-older.txt
OLDER_TESTS = $(shell grep -v '^\#' tests/runner/older_libraries.txt)
FOUND_PYTHONS = $(foreach it,$(OTHER_PYTHONS),$(if $(shell $(FIND_PYTHON) $(it)),$(it)))

SUBJECT ?= api
SEEDS ?= 4000
CHAOS_SEED ?= 1
FUZZ_SECONDS ?= 600
SOAK_SECONDS ?= 600
HOSTILE_SEEDS ?= 20000

# One worker for every $(1) cores, and at least one.
workers = $(shell n=$$(( $$(nproc) / $(1) )); echo $$(( n < 1 ? 1 : n )))
# Most cases sleep for half their time, so there are more workers than cores. tests/runner/admission.py says which may run.
QUEUE_WORKERS ?= $(shell n=$$(nproc); echo $$(( n < 16 ? n : n * 2 )))
# A fault scenario takes up to three cores, and its time limits assume that it has them.
JOBS ?= $(call workers,4)

RUNNER := PYTHONPATH=tests $(PYTHON) -m runner
RESULTS := target/test-results
# Each worker takes one case at a time, in the order that the plugin gives them.
QUEUE := -p runner.plugin --dist=load --maxschedchunk=1 --continue-on-collection-errors
# The runner sets PLAN to test, whole, failed or quick. It names the folder of the results, and decides which cases run.
PLAN ?= test
REPORT = --junitxml=$(RESULTS)/$(PLAN)/$@.xml --list-failures=$(RESULTS)/$(PLAN)/$@.failed \
	$(if $(filter failed,$(PLAN)),$(addprefix --only=,$(wildcard $(RESULTS)/test/$@.failed)))
sample = $(if $(filter whole,$(PLAN)),,--sample=$(1))
SHARED := not alone and not saturation and not lengthy
# pytest exits with 5 if it selects no test.
OR_NONE := || [ $$? = 5 ]

# Folders are listed too, so that removing a file also rebuilds.
SOURCES := Cargo.toml Cargo.lock pyproject.toml $(shell find crates python -name __pycache__ -prune -o -print)

# Fault tests measure promised time limits, so only tests/runner decides what runs side by side.
.NOTPARALLEL:
.PHONY: help build-tools tools build install wheel demo test quick quick-install quick-core quick-python durations \
	lint lint-rust lint-python rustfmt clippy clippy-fuzz rust-components planted ruff ruff-format ruff-check mypy stubtest \
	test-rust test-sim test-python test-own-process test-alone test-versions test-older tools-older test-acceptance test-scenarios test-chaos-once \
	test-failed test-whole test-marks test-lengthy test-saturation test-soak test-slurm test-pods test-chaos test-audit test-solvers test-promises test-sim-long model-check \
	fuzz fuzz-core pin-protocol format lock clean

help: ## List these targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "%-18s%s\n", $$1, $$2 }' Makefile

install: $(VENV)/.tenure ## Build the wheel, and install it in the virtual environment

# Zig links against an old glibc, whichever this machine has. Maturin fails if a newer symbol gets in.
wheel: build-tools ## Build a wheel in dist/ that installs on any Linux with glibc 2.28 or later
	$(PIP) install ziglang==$(ZIG_VERSION)
	PATH=$(abspath $(BIN)):$$PATH $(BIN)/maturin build --locked --profile dist --zig --compatibility manylinux_2_28 \
		--interpreter $(BIN)/python --target-dir target/wheel --out dist

demo: install ## Run a value-at-risk job on a local cluster, and kill a node under it
	$(BIN)/python examples/value_at_risk.py

test: ## Everything that CI runs (needs root)
	@$(RUNNER) test $(FOUND_PYTHONS)

test-failed: ## Build again, and run only the stages and the cases that failed in the last `make test`
	@$(RUNNER) failed $(FOUND_PYTHONS)

quick: ## A fast build, ruff, the core's unit tests, 200 seeds, and the short tests of tests/SUBJECT
	@$(RUNNER) quick

durations: ## Record what each test cost in the last `make test`, so that long ones start first
	$(RUNNER).durations $(wildcard $(RESULTS)/test/*.xml)

lint: lint-rust lint-python ## Formatters, linters and type checks

test-rust: build-tools ## Each crate's own tests
	cargo test --locked --workspace --no-fail-fast

# Cargo locks a target folder while it builds, so stages that run side by side each have their own.
test-sim: ## The core in the simulator, for SEEDS seeds
	cargo run --locked --release --target-dir target/sim --package tenure-sim -- run --seeds $(SEEDS)

test-python: install tools ## The contract, against real processes
	$(BIN)/pytest $(QUEUE) $(REPORT) $(call sample,matrices) -m "$(SHARED) and not own_process" \
		--numprocesses=$(QUEUE_WORKERS)

test-own-process: install tools ## The tests marked `own_process`
	$(BIN)/pytest -p runner.plugin $(REPORT) -m "$(SHARED) and own_process" $(OR_NONE)

test-alone: install tools ## The tests marked `alone`, each on four cores of its own
	$(BIN)/pytest $(QUEUE) $(REPORT) -m "alone and not saturation" --numprocesses=$(call workers,4)

test-versions: ## The tests marked `by_version`, on each of OTHER_PYTHONS that is installed
	$(MAKE) $(FOUND_PYTHONS:%=test-python-%)

# Only the marked files are collected, since others import packages that the later versions lack.
test-python-%: build tools-%
	$(VENV)/python$*/bin/$(PIP_COMMAND) install --force-reinstall --no-deps $(VENV)/wheel/*.whl
	$(VENV)/python$*/bin/pytest $(QUEUE) $(REPORT) $(call sample,all) -m "$(SHARED) and by_version" \
		--numprocesses=$(call workers,8) $$(grep -rlE --include='test_*.py' 'mark\.by_version' tests | sort)

test-older: build tools-older ## Tests of values and state, on the libraries in requirements-older.txt
	$(VENV)/older/bin/$(PIP_COMMAND) install --force-reinstall --no-deps $(VENV)/wheel/*.whl
	$(VENV)/older/bin/pytest $(QUEUE) $(REPORT) -m "$(SHARED) and not own_process" \
		--numprocesses=$(call workers,4) $(OLDER_TESTS)

test-acceptance: test-scenarios test-chaos-once ## The 34 fault scenarios, and one short chaos run (needs root)

test-scenarios: install tools
	@$(PRIVILEGED) $(BIN)/python acceptance/promises.py --jobs $(JOBS)

test-chaos-once: install tools
	$(BIN)/python acceptance/history_selftest.py
	@$(PRIVILEGED) $(BIN)/python acceptance/chaos.py --seconds 45 --seed $(CHAOS_SEED)

test-whole: ## Long: `make test` with every case of the matrices, and every `by_version` case on each Python (needs root)
	@$(RUNNER) whole $(FOUND_PYTHONS)

test-marks: install tools ## Long: no expected failure counts as expected on a broken runtime (needs root)
	$(BIN)/python tests/broken_runtime.py

test-lengthy: install tools ## Long: the tests that wait for several minutes
	$(BIN)/pytest -m lengthy --numprocesses=$(JOBS)

test-saturation: install tools ## Long: five minutes of full cores and 200 MB transfers
	$(BIN)/pytest -m saturation

test-soak: install tools ## Long: SOAK_SECONDS of jobs and faults, after which nothing may have leaked
	PYTHONPATH=tests:acceptance $(BIN)/python tests/soak.py --seconds $(SOAK_SECONDS)

test-slurm: install ## Long: deploy/tenure.sbatch on a real Slurm, in namespaces of its own (needs root and slurm-wlm)
	PATH=$(abspath $(BIN)):$$PATH tests/slurm.sh

test-pods: install tools ## Long: the image and the chart on real pods, under QEMU (needs root, KERNEL, and what tests/pods/run.py lists)
	PYTHONPATH=tests:acceptance $(BIN)/python tests/pods/run.py $(VENV)/wheel/*.whl $(KERNEL)

test-chaos: install tools ## Long: 20 chaos runs of 120 s, from CHAOS_SEED on (needs root)
	@for seed in $$(seq $(CHAOS_SEED) $$(( $(CHAOS_SEED) + 19 ))); do \
		$(PRIVILEGED) $(BIN)/python acceptance/chaos.py --seconds 120 --seed $$seed || exit; \
	done

test-audit: install tools ## Long: 10 runs of the audit, from CHAOS_SEED on (needs root)
	@for seed in $$(seq $(CHAOS_SEED) $$(( $(CHAOS_SEED) + 9 ))); do \
		$(PRIVILEGED) $(BIN)/python acceptance/audit.py --seed $$seed || exit; \
	done

test-solvers: install tools ## Long: 2,000 files from subprocesses that leave their groups, under faults (needs root)
	@$(PRIVILEGED) $(BIN)/python acceptance/solvers.py --seed $(CHAOS_SEED)

test-promises: install tools ## Long: load and faults on seed CHAOS_SEED, judged against check/PROMISES.md (needs root)
	@$(PRIVILEGED) $(BIN)/python check/check.py --seed $(CHAOS_SEED) --jobs $(JOBS)

test-sim-long: ## Long: a million simulator seeds, then planted bugs
	$(MAKE) test-sim SEEDS=1000000
	cargo run --locked --release --package tenure-sim -- run --seeds 200000 --doubts
	cargo run --locked --release --package tenure-sim -- run --seeds 200000 --generators
	cargo run --locked --release --package tenure-sim -- run --seeds 200000 --actors
	cargo run --locked --release --package tenure-sim -- run --seeds 200000 --twins
	cargo run --locked --release --package tenure-sim -- run --seeds 200000 --dormant
	cargo run --locked --release --package tenure-sim -- run --seeds 200000 --stretches
	cargo run --locked --release --package tenure-sim -- run --seeds 200000 --beats
	$(PYTHON) crates/core/planted/plant.py simulator

model-check: ## Long: every interleaving of the holding protocol under faults, then planted bugs
	grep -v '^#' crates/model/runs.txt | xargs -L 1 cargo run --quiet --locked --release --package tenure-model --
	$(PYTHON) crates/core/planted/plant.py model

fuzz: ## Long: every decoder for FUZZ_SECONDS (needs nightly Rust, and cargo-fuzz)
	fuzz/run.sh $(FUZZ_SECONDS)

fuzz-core: ## Long: hostile messages to live nodes and heads, for HOSTILE_SEEDS seeds
	HOSTILE_SEEDS=0..$(HOSTILE_SEEDS) cargo test --locked --release --package tenure-sim --test hostile -- --nocapture

pin-protocol: ## After a change to any message: pin the new encoding
	TENURE_PIN_PROTOCOL=1 cargo test --quiet --package tenure-link --test protocol

format: tools ## Format the Rust and the Python
	cargo fmt --all
	cd fuzz && cargo fmt
	$(BIN)/ruff format

lock: build-tools ## Pin the Python dependencies again, after a change to pyproject.toml
	$(PIP) install uv
	$(BIN)/uv pip compile --quiet --universal --python-version 3.11 --no-header --no-annotate \
		--group dev --output-file $(LOCK) pyproject.toml

clean: ## Remove all that was built
	cargo clean
	rm -rf $(VENV)

PRIVILEGED := $(BIN)/python tests/support/privileges.py
export PYO3_PYTHON := $(abspath $(BIN)/python)

# The parts of `make lint`. Each is a target, so that `make --keep-going` reports all that fail.

lint-rust: rustfmt clippy clippy-fuzz planted
lint-python: ruff mypy stubtest
ruff: ruff-format ruff-check

rust-components:
	@cargo fmt --version >/dev/null 2>&1 && cargo clippy --version >/dev/null 2>&1 || rustup component add rustfmt clippy

rustfmt: rust-components
	cargo fmt --all --check

clippy: rust-components build-tools
	cargo clippy --locked --workspace --all-targets --keep-going --target-dir target/lint -- -D warnings

clippy-fuzz: rust-components
	cp Cargo.lock fuzz/
	cd fuzz && cargo fmt --check && cargo clippy --no-default-features --all-targets --target-dir ../target/lint -- -D warnings

planted: build-tools
	$(BIN)/python crates/core/planted/plant.py text

ruff-format: tools
	$(BIN)/ruff format --check

ruff-check: tools
	$(BIN)/ruff check

mypy: install tools
	$(BIN)/mypy

stubtest: install tools
	$(BIN)/python -m mypy.stubtest tenure._native

# The parts of `make quick`.

# This replaces the release build in the environment, so the next `make install` must install that again.
quick-install: tools
	rm -rf $(VENV)/.tenure $(VENV)/quick
	CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=64 CARGO_INCREMENTAL=1 \
	CARGO_PROFILE_RELEASE_OPT_LEVEL=2 CARGO_PROFILE_RELEASE_DEBUG=0 \
		$(BIN)/maturin build --locked --release --interpreter $(BIN)/python --target-dir target/quick --out $(VENV)/quick
	$(PIP) install --force-reinstall --no-deps $(VENV)/quick/*.whl

quick-core:
	cargo test --locked --package tenure-core
	cargo run --locked --profile test --package tenure-sim -- run --seeds 200

quick-python: quick-install tools
	$(BIN)/pytest tests/$(SUBJECT) $(QUEUE) --quick $(REPORT) -m "$(SHARED)" --numprocesses=$(call workers,1)

# The environments and the wheel.

# pip would compile on one core, and the packages' own tests too. Some packages have files that do not compile.
define install_lock
$(1)/bin/$(PIP_COMMAND) install --no-deps --no-compile --requirement $(or $(2),$(LOCK))
$(1)/bin/python -W ignore -m compileall -qq -j $(call workers,8) -x '/tests/' $(1)/lib || true
endef

# Where PYTHONDONTWRITEBYTECODE is set, each process would compile these again. pytest saves its own form of a file
# before it imports the file, so that need not succeed.
define compile_tests
$(BIN)/python -m compileall -q tests acceptance
env -u PYTHONDONTWRITEBYTECODE $(BIN)/pytest --collect-only --noconftest -p no:cacheprovider >/dev/null || true
endef

build-tools: $(VENV)/.build-tools
tools: $(VENV)/.tools
build: $(VENV)/.wheel

tools-older: build-tools
	$$($(FIND_PYTHON) 3.11) -m venv $(VENV)/older
	$(call install_lock,$(VENV)/older,$(OLDER_LOCK))

tools-%: build-tools
	$$($(FIND_PYTHON) $*) -m venv $(VENV)/python$*
	$(call install_lock,$(VENV)/python$*)

$(VENV)/.build-tools: $(LOCK)
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "tenure needs Python 3.11 or later: set PYTHON")'
	$(PYTHON) -m venv $(VENV)
	$(PIP) install --constraint $(LOCK) maturin numpy cloudpickle tblib
	@touch $@

$(VENV)/.tools: $(VENV)/.build-tools
	$(call install_lock,$(VENV))
	@$(compile_tests)
	@touch $@

# The stamp dates from the start of the build, so that an edit made meanwhile is not missed.
$(VENV)/.wheel: $(VENV)/.build-tools $(SOURCES)
	@touch $@.started
	rm -rf $(VENV)/wheel
	$(BIN)/maturin build --locked --release --interpreter $(BIN)/python --out $(VENV)/wheel
	@mv $@.started $@

$(VENV)/.tenure: $(VENV)/.wheel
	$(PIP) install --force-reinstall --no-deps $(VENV)/wheel/*.whl
	@touch $@
