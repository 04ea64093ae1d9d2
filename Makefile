# The front door. CMake does the building: see CMakePresets.json. Each target first installs the
# Debian packages that it lacks: see tools/packages.txt.

tests = test-release test-asan test-tsan
compilations = compile-release compile-asan compile-tsan
.PHONY: all packages demo check-demo deb clean test test-quick $(tests) $(compilations) lint tidy sim fuzz soak endurance storm audit \
        test-1000-nodes test-verdict test-open-bugs test-dead-paths test-restarts test-checkpoints test-cards test-figures test-100-ms test-rdma audit-guests bench \
        compile-newest-gcc compile-arm compile-fuzz test-newest-gcc test-arm test-conda-packages fortran-sweep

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
	@tools/run-checks $(MEANWHILE)

# For use between merges. clang-tidy reads only the sources that differ from the commit SINCE.
SINCE ?= main
test-quick: compile-release
	@tools/install-packages lint
	@tools/run-quick-checks $(SINCE)

$(tests): test-%: compile-%
	ctest --preset $* -j $(shell nproc)

$(compilations): compile-%:
	@tools/install-packages build test deb
	@tools/unpack-program prometheus /usr/bin/promtool
	@tools/unpack-program openssh-server /usr/sbin/sshd
	@cmake --preset $* > /dev/null
	@cmake --build --preset $*

lint:
	@tools/install-packages build lint
	@cmake --preset release > /dev/null
	tools/lint

# The same for a build that is being tested, and so must not be configured again.
tidy:
	@tools/lint

# ---- Other platforms, and other people's builds. The first and the last need micromamba.

compile-newest-gcc compile-arm: compile-%: packages
	tools/build-$*

test-newest-gcc test-arm: test-%: all compile-%
	@tools/install-packages test
	tools/$@

test-conda-packages: all
	cd tests/outside/conda && TEST_CONDA_PREFIX=$$($(CURDIR)/tools/conda-environment programs) \
	  PYTHONPATH=../../support python3 -m unittest -v test_conda_packages

# ---- Longer runs

SIM_SEEDS ?= 1000000
SIM_JOBS ?= $(shell nproc)
sim: all
	nice build/tests/simulator --seeds $(SIM_SEEDS) --jobs $(SIM_JOBS) --marks

fortran-sweep: all
	cd tests/languages && PYTHONPATH=../support nice python3 -B unit_sweep.py --jobs $(SIM_JOBS)
	cd tests/languages && PYTHONPATH=../support nice python3 -B buffer_sweep.py --jobs $(SIM_JOBS)

compile-fuzz:
	@tools/install-packages build fuzz
	@cmake --preset fuzz > /dev/null
	@cmake --build --preset fuzz

FUZZ_INPUTS ?= 10000000
fuzz: compile-fuzz
	tools/run-fuzzers $(FUZZ_INPUTS)

unittest = PYTHONPATH=../support python3 -m unittest
SOAK_RECOVERIES ?= 10000
soak: all
	cd tests/fault && SOAK_RECOVERIES=$(SOAK_RECOVERIES) TEST_COMPUTE_SECONDS=180 \
	  $(unittest) soak test_processes.OnlyDelay.test_rank_computes

ENDURANCE_MINUTES ?= 90
endurance: all
	@tools/install-packages test
	cd tests/fault && ENDURANCE_MINUTES=$(ENDURANCE_MINUTES) $(unittest) endurance

test-1000-nodes: all
	cd tests/e2e && $(unittest) test_timesteps.Scale.test_1000_nodes

test-verdict: all
	@tools/install-packages test
	cd tests/fault && $(unittest) -v test_verdict test_open_verdict.LongTrials test_open_recovery.LongTiming test_open_recovery.StandingClock
	cd tests/launch && $(unittest) -v failures.long_starved.LongStarved -k waits_for_25_s -k does_not_count
	cd tests/launch && $(unittest) -v under_mpiexec.long_slow_start under_mpiexec.long_crowded_silence failures.long_crowded_dials

test-open-bugs: all
	@tools/install-packages test open-bugs
	cd tests/reproductions && $(unittest) -v test_open_bugs

test-dead-paths: all
	@tools/install-packages test
	cd tests/fault && for seed in $$(seq 100); do DEAD_PATH_SEED=$$seed $(unittest) test_dead_paths.Seeded || exit; done

test-restarts: all
	@tools/install-packages test
	cd tests/launch && $(unittest) -v restarts.long_restarts

test-checkpoints: all
	@tools/install-packages test
	cd tests/launch && $(unittest) -v checkpoints.long_losses

test-cards: all
	@tools/install-packages test
	@tools/unpack-program openssh-server /usr/sbin/sshd
	cd tests/launch && $(unittest) hosts.long_cards

test-figures: all
	@tools/install-packages test
	cd tests/status && $(unittest) -v timing
	cd tests/e2e && $(unittest) -v extra_memory

test-100-ms: all
	cd tests/e2e && $(unittest) -v recovery_time

test-rdma: all
	@tools/install-packages rdma
	@tools/unpack-guest-kernel
	@cmake --build --preset release --target verbs_saboteur
	cd tests/rdma && $(unittest) -v test_verbs

storm: all
	@tools/install-packages test
	tests/storm/storm.py 1 --seeds 100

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
