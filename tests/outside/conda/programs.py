"""programs.py NAME: a short job on one of conda-forge's packages. Rank 0 prints its results.

Two MPI libraries may add in different orders, so what a solver has found is rounded. Each job
imports only its own package, since that decides which files are loaded first."""

import hashlib
import sys
import time

import numpy
from mpi4py import MPI

WORLD = MPI.COMM_WORLD
RANDOM = numpy.random.default_rng(WORLD.rank)


def digest(array):
    return hashlib.sha256(numpy.ascontiguousarray(array)).hexdigest()[:16]


def use_mpi4py():
    results = [RANDOM.random(RANDOM.integers(1, 900)) for _ in range(200)]
    sends = [WORLD.isend(result, 0) for result in results]
    collected = [[]]
    if WORLD.rank == 0:
        time.sleep(1)  # so that its pool overflows
        collected = [WORLD.recv(source=rank) for rank in range(WORLD.size) for _ in results]
    MPI.Request.waitall(sends)
    transposed = numpy.empty((WORLD.size, 30_000))
    WORLD.Alltoall(RANDOM.random(transposed.shape), transposed)
    half = WORLD.Split(WORLD.rank % 2)
    return WORLD.gather([digest(numpy.concatenate(collected)), digest(transposed),
                         half.scan(WORLD.rank)])


def use_h5py():
    import h5py

    with h5py.File("traces.h5", "w", driver="mpio", comm=WORLD) as file:
        traces = file.create_dataset("traces", (50 * WORLD.size, 1000), "f8", compression="gzip")
        with traces.collective:
            traces[WORLD.rank::WORLD.size] = RANDOM.random((50, 1000))
    with h5py.File("traces.h5", driver="mpio", comm=WORLD) as file:
        traces = file["traces"]
        with traces.collective:
            return WORLD.gather(digest(traces[:, WORLD.rank::WORLD.size]))


def use_netcdf4():
    import netCDF4

    digests = []
    for kind in "NETCDF4", "NETCDF3_64BIT_DATA":  # through HDF5, and through PnetCDF
        with netCDF4.Dataset(kind, "w", parallel=True, format=kind) as file:
            file.createDimension("depth", 300)
            file.createDimension("x", 100 * WORLD.size)
            speed = file.createVariable("speed", "f8", ("depth", "x"))
            speed.set_collective(True)
            speed[:, 100 * WORLD.rank:100 * (WORLD.rank + 1)] = RANDOM.random((300, 100))
        with netCDF4.Dataset(kind, parallel=True, format=kind) as file:
            digests.append(digest(file["speed"][WORLD.rank]))
    return WORLD.gather(digests)


def use_petsc4py():
    from petsc4py import PETSc

    side = 200
    matrix = PETSc.Mat().createAIJ(side**2, nnz=5)
    for row in range(WORLD.rank, side**2, WORLD.size):  # most belong to other ranks
        for column in row - side, row - 1, row, row + 1, row + side:
            if 0 <= column < side**2:
                matrix[row, column] = 4.01 if column == row else -1
    matrix.assemble()
    solution, load = matrix.createVecs()
    load.set(1)
    solver = PETSc.KSP().create()
    solver.setOperators(matrix)
    solver.setTolerances(rtol=1e-12)
    solver.solve(load, solution)
    return solver.getIterationNumber(), f"{solution.norm():.9g}"


def use_dolfinx():
    import ufl
    from dolfinx import fem, mesh
    from dolfinx.fem.petsc import LinearProblem

    cube = mesh.create_unit_cube(WORLD, 16, 16, 16)
    space = fem.functionspace(cube, ("Lagrange", 1))
    u, v, x = ufl.TrialFunction(space), ufl.TestFunction(space), ufl.SpatialCoordinate(cube)
    solution = LinearProblem((ufl.inner(ufl.grad(u), ufl.grad(v)) + ufl.inner(u, v)) * ufl.dx,
                             ufl.inner(ufl.sin(5 * x[0]) * x[1], v) * ufl.dx,
                             petsc_options_prefix="cube_",
                             petsc_options={"ksp_type": "cg", "ksp_rtol": 1e-12}).solve()
    energy = fem.assemble_scalar(fem.form(ufl.inner(solution, solution) * ufl.dx))
    return space.dofmap.index_map.size_global, f"{WORLD.allreduce(energy):.9g}"


results = globals()[f"use_{sys.argv[1]}"]()
if WORLD.rank == 0:
    print(MPI.Get_library_version().split()[0], results)
