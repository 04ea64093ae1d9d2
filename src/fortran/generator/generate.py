"""generate.py SOURCES INCLUDE TOOLS: writes the Fortran layer's generated files into those folders."""

import sys
from pathlib import Path

import entry_points
import modules

sources, include, tools = map(Path, sys.argv[1:])
(sources / "entry_points.cpp").write_text(entry_points.source())
(sources / "modules.f90").write_text(modules.source())
(include / "mpif.h").write_text(modules.header())
(tools / "calls.txt").write_text(entry_points.call_table())
