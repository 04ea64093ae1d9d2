# The front door. CMake does the building; see CMakePresets.json.
.PHONY: all packages test clean

all: packages
	@cmake --preset release > /dev/null
	@cmake --build --preset release

packages:
	@tools/install-packages build

test: all
	ctest --preset release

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
