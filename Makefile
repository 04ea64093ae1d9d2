# The front door. CMake does the building; see CMakePresets.json.
.PHONY: all packages test clean

all: packages
	@cmake --preset release > /dev/null
	@cmake --build --preset release

packages:
	@tools/install-packages build

test: all
	ctest --preset release

.PHONY: fuzz
FUZZ_INPUTS ?= 10000000
fuzz:
	@tools/install-packages build fuzz
	@cmake --preset fuzz > /dev/null
	@cmake --build --preset fuzz
	tools/run-fuzzers $(FUZZ_INPUTS)

clean:
	rm -rf build build-*
