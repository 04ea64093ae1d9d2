"""generate.py SOURCES INCLUDE: writes the Fortran layer's generated files into those two folders."""

import sys
from pathlib import Path

import entry_points
import modules

sources, include = map(Path, sys.argv[1:])
(sources / "entry_points.cpp").write_text(entry_points.source())
(sources / "modules.f90").write_text(modules.source())
(include / "mpif.h").write_text(modules.header())
