"""A section whose elements lie side by side is never copied, whatever its strides are."""

from test_across_sources import SourcesTest
from test_fortran import OURS

SECTIONS = ["u(n:n, 1:1, 2)", "u(n, 2:2, 1)", "u(n, 1, 2:2)", "u(:, 1, n:n)", "u(1:2, 1:1, n:n)"]
RECEIVE = """u = 0
call MPI_Irecv({section}, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, i)
call MPI_Send([7], 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, i)
call MPI_Wait(request, MPI_STATUS_IGNORE, i)
if (sum({section}) == 7) print '(a)', 'right: {section}'
"""
ROW = """u = reshape([(i, i = 1, 64)], shape(u))
call MPI_Type_vector(4, 1, 4, MPI_INTEGER, row, i)
call MPI_Type_commit(row, i)
call MPI_Allgather(u(n:n, 1:1, 1), 1, row, got, 4, MPI_INTEGER, MPI_COMM_SELF, i)
print '(a, *(1x, i0))', 'got', got
"""
PROGRAM = """include 'mpif.h'
integer, allocatable :: u(:, :, :)
integer :: n = 3, request, row, got(4)
allocate (u(4, 4, 4))
call MPI_Init(i)
{}
call MPI_Finalize(i)
end
"""


class SectionsWithoutGaps(SourcesTest):
    def output_of(self, statements, level):
        program = self.build(OURS, *self.sources([PROGRAM.format(statements)]), level)
        return self.run_job(program, ranks=1)["output"].splitlines()

    def test_a_request_receives_into_them(self):
        statements = "".join(RECEIVE.format(section=section) for section in SECTIONS)
        for level in "-O0", "-O2":
            with self.subTest(level):
                lines = self.output_of(statements, level)
                self.assertEqual([each for each in SECTIONS if f"right: {each}" not in lines], [])

    def test_one_element_names_the_start_of_a_row(self):
        for level in "-O0", "-O2":
            with self.subTest(level):
                self.assertIn("got 3 7 11 15", self.output_of(ROW, level))
