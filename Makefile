# The front door. CMake does the building; see CMakePresets.json.
.PHONY: all packages test clean

all: packages
	@cmake --preset release > /dev/null
	@cmake --build --preset release

packages:
	@tools/install-packages build

test: all
	ctest --preset release

clean:
	rm -rf build build-*
