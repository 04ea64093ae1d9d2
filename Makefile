# The front door. CMake does the building: see CMakePresets.json. Each target first installs the
# Debian packages that it lacks: see tools/packages.txt.

tests = test-release test-asan test-tsan
compilations = compile-release compile-asan compile-tsan
.PHONY: all packages demo check-demo deb clean test $(tests) $(compilations) lint sim fuzz soak audit test-1000-nodes \
        test-verdict test-figures test-100-ms test-rdma audit-guests bench

all: packages
	@cmake --preset release > /dev/null
	@cmake --build --preset release

packages:
	@tools/install-packages build

demo: packages
	@cmake --preset release > /dev/null
	@cmake --build --preset release --target sluice rtm
	@examples/demo

# Looks at what `make demo` has left in out/. Its packages come only now, so that the demo cannot
# depend on them unnoticed.
check-demo:
	@tools/install-packages check-demo
	cd tests/programs && PYTHONPATH=../support /usr/bin/python3 -B -m unittest check_demo

deb: all
	@tools/install-packages deb
	cpack --config build/CPackConfig.cmake

clean:
	rm -rf build build-*

# ---- What every commit must pass. See tests/README.md.

test:
	@tools/install-packages build test deb lint
	@tools/run-checks

$(tests): test-%: compile-%
	ctest --preset $* -j $(shell nproc)

$(compilations): compile-%:
	@tools/install-packages build test deb
	@tools/unpack-promtool
	@cmake --preset $* > /dev/null
	@cmake --build --preset $*

lint:
	@tools/install-packages build lint
	@cmake --preset release > /dev/null
	tools/lint

# ---- Longer runs

SIM_SEEDS ?= 1000000
SIM_JOBS ?= $(shell nproc)
sim: all
	nice build/tests/simulator --seeds $(SIM_SEEDS) --jobs $(SIM_JOBS) --marks

FUZZ_INPUTS ?= 10000000
fuzz:
	@tools/install-packages build fuzz
	@cmake --preset fuzz > /dev/null
	@cmake --build --preset fuzz
	tools/run-fuzzers $(FUZZ_INPUTS)

unittest = PYTHONPATH=../support python3 -m unittest
SOAK_RECOVERIES ?= 10000
soak: all
	cd tests/fault && SOAK_RECOVERIES=$(SOAK_RECOVERIES) TEST_COMPUTE_SECONDS=180 \
	  $(unittest) soak test_processes.OnlyDelay.test_rank_computes

test-1000-nodes: all
	cd tests/e2e && $(unittest) test_timesteps.Scale.test_1000_nodes

test-verdict: all
	@tools/install-packages test
	cd tests/fault && $(unittest) -v test_verdict
	cd tests/launch && $(unittest) -v long_starved.LongStarved.test_an_agent_waits_for_25_s

test-figures: all
	@tools/install-packages test
	cd tests/status && $(unittest) -v timing
	cd tests/e2e && $(unittest) -v extra_memory

# This is expected to fail, and does so only with TEST_OPEN_BUGS=fail.
test-100-ms: all
	cd tests/e2e && $(unittest) -v recovery_time

test-rdma: all
	@tools/install-packages rdma
	@tools/unpack-guest-kernel
	@cmake --build --preset release --target verbs_saboteur
	cd tests/rdma && $(unittest) -v test_verbs

audit: all
	@tools/install-packages test audit
	tests/audit/audit.py
	cd tests/audit/day && PYTHONPATH=../../support python3 -m unittest test_day

audit-guests: all
	@tools/install-packages test rdma
	@tools/unpack-guest-kernel
	cd tests/audit/day && PYTHONPATH=../../support:../../rdma python3 -m unittest -v test_guests

# For example: make bench BENCH_OPTIONS='--quick main-16-tcp'
bench: all
	@tools/install-packages bench
	bench/driver/compare.py $(BENCH_OPTIONS)
