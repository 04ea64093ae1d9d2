"""Faults that neither mpifort nor the library sees, and right calls that are refused."""

from open_bug import open_bug
from test_fortran import MPICHS, OURS, FortranTest

POINTS = "type point\ninteger x, y\nend type\n"
SHOW = "call MPI_Finalize(i)\nprint '(a, *(1x, i0))', 'got'"


class OpenBugs(FortranTest):
    def check(self, compiler, *texts, options=()):
        sources = [self.scratch / f"part{number}.f90" for number in range(len(texts))]
        for source, text in zip(sources, texts, strict=True):
            source.write_text(text)
        report = self.run_job(self.build(compiler, *sources, *options), ranks=1)
        self.assertIn("got 1 2", report["output"])

    @open_bug("fortran-untaken-request-is-refused", "is a copy that gfortran discards")
    def test_a_component_for_a_procedure_that_starts_no_request_this_time(self):
        self.check(
            OURS,
            f"""use mpi
            {POINTS}
            type(point) points(2)
            call MPI_Init(i)
            call fill(points%x, j, .false.)
            {SHOW}, points%x
            end
            subroutine fill(values, j, is_remote)
            use mpi
            integer values(2)
            logical is_remote
            values = [1, 2]
            if (is_remote) call MPI_Irecv(values, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, j, i)
            end""",
        )

    @open_bug("fortran-associate-name-for-a-procedure-loses-its-stride", "got 1 -1")
    def test_a_name_for_a_procedure_whose_strides_show_only_when_it_runs(self):
        self.check(
            OURS,
            f"""use mpi
            integer :: got(2), field(4) = [1, -1, 2, -1]
            call MPI_Init(i)
            call hand_on(field(::2))
            {SHOW}, got
            contains
            subroutine hand_on(values)
            integer values(:)
            associate (name => values)
            call add(name)
            end associate
            end
            subroutine add(values)
            integer values(2)
            call MPI_Allreduce(values, got, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, i)
            end
            end""",
        )

    @open_bug("fortran-mpichs-binary-escapes-the-checks", "got 1 -1")
    def test_a_transposed_component_in_a_program_of_mpichs(self):
        self.check(
            MPICHS,
            f"""include 'mpif.h'
            {POINTS}
            type(point) points(1, 2)
            integer got(2)
            points(1, :) = [point(1, -1), point(2, -1)]
            call MPI_Init(i)
            call MPI_Allreduce(transpose(points%x), got, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, i)
            {SHOW}, got
            end""",
        )

    @open_bug("fortran-aint-add-truncates-in-mpich-binaries", "got 0 2")
    def test_a_sum_of_addresses_in_a_program_of_mpichs(self):
        self.check(
            MPICHS,
            f"""include 'mpif.h'
            integer(8) address
            call MPI_Init(i)
            address = MPI_Aint_add(2_8**32, 2_8)
            {SHOW}, address / 2_8**32, mod(address, 2_8**32)
            end""",
        )

    @open_bug("fortran-harmless-calls-refused", "is an associate name that may have strides")
    def test_a_name_for_a_dummy_argument_that_is_contiguous_when_it_runs(self):
        self.check(
            OURS,
            f"""include 'mpif.h'
            integer got(2)
            call MPI_Init(i)
            call add([1, 2])
            {SHOW}, got
            contains
            subroutine add(values)
            integer values(:)
            associate (name => values)
            call MPI_Allreduce(name, got, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, i)
            end associate
            end
            end""",
        )

    @open_bug("contiguous-select-rank-is-refused", "is an associate name that may have strides")
    def test_a_name_of_select_rank_that_is_contiguous_when_it_runs(self):
        self.check(
            OURS,
            f"""module sums
            include 'mpif.h'
            integer got(2)
            contains
            subroutine add(values)
            integer values(..)
            select rank (values)
            rank (1)
            call MPI_Allreduce(values, got, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, i)
            end select
            end
            end
            use sums
            call MPI_Init(i)
            call add([1, 2])
            {SHOW}, got
            end""",
        )
