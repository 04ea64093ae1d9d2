# When a Fortran procedure keeps an argument

**Problem.** gfortran passes `points%x` or `a + 1` as a copy, often on the stack, where nothing shows that it goes. `mpifort` refused such a copy only for a procedure that surely left a request on it.
It excused one that might have waited, and gave up on a pointer that might have another target. Each excuse [lost data with exit code 0](bugs/fortran-stack-copy-beside-a-wait.md), and five fixes had only moved their edges.

**Rule.** A procedure keeps an argument if it starts a request on it, or hands it to a procedure or a pointer that keeps it. Order, conditions and waits do not count. A copy for a kept argument is refused.

| Who gets the argument | What it stands for in [the facts](fortran-facts.md) |
|---|---|
| a local pointer or an associate name | itself, with every target that it ever gets |
| a module's pointer | itself, in all sources |
| a pointer that is a component | all components of that name |
| a dummy pointer, a result, or `MPI_Get_address` | a request |
| an internal procedure | it is handed all arguments and pointers of its host |
| a binding | all procedures that are bound under that name |
| a procedure pointer or a dummy procedure | all procedures with as many arguments |

| Option | Result |
|---|---|
| delete only the guess about waits | pointers and polymorphic arguments still lost their data |
| one name for every procedure that is chosen at run time | a single halo exchange would refuse `call object%set(a + 1)` everywhere; only thought through |
| any address that is stored outside a local pointer counts as a request | simpler, and passed the tests, but **AxiSEM did not link:** it gives a copy to `kdtree2_create`, which points a component at it and never calls MPI |
| a note for every argument that is handed on | a source without any outside call got notes; what a source can settle by itself now stays in it |

**Wrong guesses.** We took `class(*)` for one more way to lose a copy. That holds for `a + 1`. For `points%y`, gfortran 16 makes a copy, but 12 makes none: it passes the points' descriptor with the type of `y`, which is wrong without MPI too.
The first check compared those two types, and [missed most cases](bugs/fortran-component-for-a-polymorphic-argument.md). And the parse tree shows a module's procedure pointer as `EXTERNAL`, with no word of a pointer.

**Cost.** A procedure that starts a request and waits for it [now refuses a copy](bugs/fortran-untaken-request-is-refused.md). Scalar arguments are followed too, so more sources have notes, and lose `-flto`.
A source that passes on a pointer or an associate name for its dummy argument now gets `-fno-tree-pta`.

## The 14 outside programs

All [14](cost-of-the-fixes.md#fortran) still compile and link with `mpifort` as their only Fortran compiler. They were not run. The earlier versions were not recorded, so these may be others.

| Program | Commit | Built with |
|---|---|---|
| NAS CG, MG, FT, EP, LU, SP and BT, 3.4, class A | `d228c8f` of thaisacs/NPB3.4-MPI | `-O2 -fallow-invalid-boz` |
| CloverLeaf | `0fdb917` | `-O1` |
| SPECFEM2D and SPECFEM3D, all programs | `abf3196e`, `7a1c76454` | `-O0` |
| OpenSWPC, `swpc_3d` | `39a985b` | gfortran 16, `-O2 -ffast-math` |
| CaNS | `98df3db` | `-O3`, on 2DECOMP&FFT 2.0.2, since the commit that it names could not be had |
| AxiSEM, the solver | `1c1205d` | `-g -fbounds-check`, without NetCDF |
| WaveQLab3D, the solver | `1438811` of NCI900-Training-Organisation/HPCD-CFD-WaveqLab3D | its CMake files, without optimising |

WaveQLab3D's separate tool `pre_wql3d` is refused, as at `1a9e84fc`, and rightly: it reads a file into `real(G%X(:,:,:,k), 4)`.
The notes take 0.5 MB in CaNS, 0.6 in AxiSEM, 0.7 in SPECFEM2D and 1.6 in SPECFEM3D, and each rank reads them at its start. That time was not measured.
