# `make demo` and `make test` need only Rust and Python. They build into $(VENV), and nowhere else but target/.

PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
PIP := $(BIN)/python -m pip --quiet --disable-pip-version-check
LOCK := requirements-dev.txt

OTHER_PYTHONS ?= 3.12 3.13

SEEDS ?= 4000
CHAOS_SEED ?= 1
FUZZ_SECONDS ?= 600
SOAK_SECONDS ?= 600
HOSTILE_SEEDS ?= 20000
# A fault scenario takes about three cores, and its time limits assume that it has them.
JOBS ?= $(shell n=$$(( $$(nproc) / 3 )); echo $$(( n < 1 ? 1 : n > 8 ? 8 : n )))

# Folders are listed too, so that removing a file also rebuilds.
SOURCES := Cargo.toml Cargo.lock pyproject.toml $(shell find crates python -name __pycache__ -prune -o -print)

# Fault tests measure promised time limits, so nothing may run beside them.
.NOTPARALLEL:
.PHONY: help install demo test lint test-rust test-sim test-python test-versions test-acceptance \
	test-marks test-saturation test-soak test-slurm test-chaos test-audit test-promises test-sim-long model-check fuzz fuzz-core pin-protocol format lock clean

help: ## List these targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "%-18s%s\n", $$1, $$2 }' Makefile

install: $(VENV)/.tenure ## Build the wheel, and install it in the virtual environment

demo: install ## Run a value-at-risk job on a local cluster, and kill a node under it
	$(BIN)/python examples/value_at_risk.py

test: lint test-rust test-sim test-python test-versions test-acceptance ## Everything that CI runs

lint: install $(VENV)/.tools ## Formatters, linters and type checks
	@cargo fmt --version >/dev/null 2>&1 && cargo clippy --version >/dev/null 2>&1 || rustup component add rustfmt clippy
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- -D warnings
	cp Cargo.lock fuzz/
	cd fuzz && cargo fmt --check && cargo clippy --no-default-features --all-targets --target-dir ../target -- -D warnings
	$(BIN)/python crates/core/planted/plant.py text
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/mypy
	$(BIN)/python -m mypy.stubtest tenure._native

test-rust: $(VENV)/.build-tools ## Each crate's own tests
	cargo test --locked --workspace

test-sim: ## The core in the simulator, for SEEDS seeds
	cargo run --locked --release --package tenure-sim -- run --seeds $(SEEDS)

test-python: install $(VENV)/.tools ## The contract, against real processes
	$(BIN)/pytest -m "not alone and not saturation" --numprocesses=$$(nproc) --maxprocesses=16
	$(BIN)/pytest -m alone

test-versions: install ## The tests that depend on Python's version, on each of OTHER_PYTHONS that is installed
	@for version in $(OTHER_PYTHONS); do \
		python=$$($(BIN)/python -P tests/support/pythons.py $$version) || continue; \
		bin=$(abspath $(VENV))/python$$version/bin; \
		$$python -m venv $(VENV)/python$$version && \
		$$bin/pip --quiet --disable-pip-version-check install --requirement $(LOCK) && \
		$$bin/pip --quiet --disable-pip-version-check install --force-reinstall --no-deps $(VENV)/wheel/*.whl && \
		$$bin/pytest -m "by_version and not alone" --numprocesses=$$(nproc) --maxprocesses=16 || exit; \
	done

test-acceptance: install $(VENV)/.tools ## The 34 fault scenarios, and one short chaos run (needs root)
	$(BIN)/python acceptance/history_selftest.py
	@$(PRIVILEGED) $(BIN)/python acceptance/promises.py --jobs $(JOBS)
	@$(PRIVILEGED) $(BIN)/python acceptance/chaos.py --seconds 45 --seed $(CHAOS_SEED)

test-marks: install $(VENV)/.tools ## Long: no expected failure counts as expected on a broken runtime (needs root)
	$(BIN)/python tests/broken_runtime.py

test-saturation: install $(VENV)/.tools ## Long: five minutes of full cores and 200 MB transfers
	$(BIN)/pytest -m saturation

test-soak: install $(VENV)/.tools ## Long: SOAK_SECONDS of jobs and faults, after which nothing may have leaked
	PYTHONPATH=tests:acceptance $(BIN)/python tests/soak.py --seconds $(SOAK_SECONDS)

test-slurm: install ## Long: deploy/tenure.sbatch on a real Slurm, in namespaces of its own (needs root and slurm-wlm)
	PATH=$(abspath $(BIN)):$$PATH tests/slurm.sh

test-chaos: install $(VENV)/.tools ## Long: 20 chaos runs of 120 s, from CHAOS_SEED on (needs root)
	@for seed in $$(seq $(CHAOS_SEED) $$(( $(CHAOS_SEED) + 19 ))); do \
		$(PRIVILEGED) $(BIN)/python acceptance/chaos.py --seconds 120 --seed $$seed || exit; \
	done

test-audit: install $(VENV)/.tools ## Long: 10 runs of the audit, from CHAOS_SEED on (needs root)
	@for seed in $$(seq $(CHAOS_SEED) $$(( $(CHAOS_SEED) + 9 ))); do \
		$(PRIVILEGED) $(BIN)/python acceptance/audit.py --seed $$seed || exit; \
	done

test-promises: install $(VENV)/.tools ## Long: load and faults on seed CHAOS_SEED, judged against check/PROMISES.md (needs root)
	@$(PRIVILEGED) $(BIN)/python check/check.py --seed $(CHAOS_SEED) --jobs $(JOBS)

test-sim-long: ## Long: a million simulator seeds, then planted bugs
	$(MAKE) test-sim SEEDS=1000000
	cargo run --locked --release --package tenure-sim -- run --seeds 200000 --doubts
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

format: $(VENV)/.tools ## Format the Rust and the Python
	cargo fmt --all
	cd fuzz && cargo fmt
	$(BIN)/ruff format

lock: $(VENV)/.build-tools ## Pin the Python dependencies again, after a change to pyproject.toml
	$(PIP) install uv
	$(BIN)/uv pip compile --quiet --universal --python-version 3.11 --no-header --no-annotate \
		--group dev --output-file $(LOCK) pyproject.toml

clean: ## Remove all that was built
	cargo clean
	rm -rf $(VENV)

PRIVILEGED := $(BIN)/python tests/support/privileges.py
export PYO3_PYTHON := $(abspath $(BIN)/python)

$(VENV)/.build-tools: $(LOCK)
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "tenure needs Python 3.11 or later: set PYTHON")'
	$(PYTHON) -m venv $(VENV)
	$(PIP) install --constraint $(LOCK) maturin numpy cloudpickle tblib
	@touch $@

$(VENV)/.tools: $(VENV)/.build-tools
	$(PIP) install --requirement $(LOCK)
	@touch $@

# The stamp dates from the start of the build, so that an edit made meanwhile is not missed.
$(VENV)/.tenure: $(VENV)/.build-tools $(SOURCES)
	@touch $@.started
	rm -rf $(VENV)/wheel
	$(BIN)/maturin build --locked --release --interpreter $(BIN)/python --out $(VENV)/wheel
	$(PIP) install --force-reinstall --no-deps $(VENV)/wheel/*.whl
	@mv $@.started $@
