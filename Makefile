# The front door. CMake does the building; see CMakePresets.json.
.PHONY: all packages test clean

all: packages
	@cmake --preset release > /dev/null
	@cmake --build --preset release

packages:
	@tools/install-packages build

# One after the other, so that no compiler competes with a test that has time limits.
checks = test-release test-asan test-tsan lint
.PHONY: $(checks)
test:
	@for check in $(checks); do $(MAKE) --no-print-directory $$check || exit; done

test-release test-asan test-tsan: test-%:
	@tools/install-packages build test deb
	@cmake --preset $* > /dev/null
	@cmake --build --preset $*
	ctest --preset $* -j $(shell nproc)

lint:
	@tools/install-packages build lint
	@cmake --preset release > /dev/null
	tools/lint

.PHONY: test-1000-nodes soak
unittest = PYTHONPATH=../support python3 -m unittest
test-1000-nodes: all
	cd tests/e2e && $(unittest) test_timesteps.Scale.test_1000_nodes

soak: all
	cd tests/fault && TEST_COMPUTE_SECONDS=180 \
	  $(unittest) soak test_processes.OnlyDelay.test_rank_computes

.PHONY: deb
deb: all
	@tools/install-packages deb
	cpack --config build/CPackConfig.cmake

.PHONY: audit
audit: all
	@tools/install-packages test
	tests/audit/audit.py

.PHONY: demo
demo: packages
	@cmake --preset release > /dev/null
	@cmake --build --preset release --target sluice rtm
	@examples/demo

# For example: make bench BENCH_OPTIONS='--quick main-16-tcp'
.PHONY: bench
bench: all
	@tools/install-packages bench
	bench/driver/compare.py $(BENCH_OPTIONS)

.PHONY: sim
SIM_SEEDS ?= 1000000
SIM_JOBS ?= $(shell nproc)
sim: all
	nice build/tests/simulator --seeds $(SIM_SEEDS) --jobs $(SIM_JOBS) --marks

.PHONY: fuzz
FUZZ_INPUTS ?= 10000000
fuzz:
	@tools/install-packages build fuzz
	@cmake --preset fuzz > /dev/null
	@cmake --build --preset fuzz
	tools/run-fuzzers $(FUZZ_INPUTS)

clean:
	rm -rf build build-*
