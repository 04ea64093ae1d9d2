"""Faults that take several procedures are refused wherever those lie."""

import subprocess

from job_test import sluice_run
from test_fortran import OURS, FortranTest

INNER = """module posts
include 'mpif.h'
type halo
contains
procedure, nopass :: post => inner
end type
contains
subroutine inner(values, request)
integer values(2), request
call MPI_Irecv(values, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, i)
end
subroutine finish(request)
integer request
if (request == MPI_REQUEST_NULL) return
call MPI_Send([1, 2], 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, i)
call MPI_Wait(request, MPI_STATUS_IGNORE, i)
end
subroutine at_once(values)
integer values(2)
call MPI_Allreduce([1, 2], values, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, i)
end
end
"""
OUTER = "subroutine outer(values, request)\nuse posts\ninteger values(2), request\n{}\nend\n"
HANDS_ON = OUTER.format("call inner(values, request)")
MAIN = """use posts
type point
integer x, y
end type
type(point) :: points(2) = point(0, 0)
class(halo), allocatable :: edge
integer :: request = MPI_REQUEST_NULL, whole(2) = 0
allocate (edge)
call MPI_Init(i)
call {}, request)
call finish(request)
call MPI_Finalize(i)
print '(a, *(1x, i0))', 'got', points%x + whole
end
"""
GIVES_A_COPY = MAIN.format("outer(points%x")
DISCARDED = "is a copy that gfortran discards while MPI may still use it"

AIMS = """module grid
type point
integer x, y
end type
type(point), allocatable, target :: points(:)
contains
subroutine aim(p)
integer, pointer :: p(:)
points = [point(1, -1), point(2, -1)]
p => points%x
end
end
"""
SENDS_A_POINTER = """use grid
include 'mpif.h'
integer, pointer :: p(:)
integer got(2)
call MPI_Init(i)
call aim(p)
call MPI_Allreduce(p, got, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, i)
call MPI_Finalize(i)
print '(a, *(1x, i0))', 'got', got
end
"""


class SourcesTest(FortranTest):
    def sources(self, texts):
        paths = [self.scratch / f"part{number}.f90" for number in range(len(texts))]
        for path, text in zip(paths, texts, strict=True):
            path.write_text(text)
        return paths

    def library(self, text):
        return self.build(OURS, *self.sources([text]), "-shared", "-fPIC", "-s", name="libpart.so")

    def assert_right(self, *texts, options=()):
        program = self.build(OURS, *self.sources(texts), *options)
        self.assertIn("got 1 2", self.run_job(program, ranks=1)["output"])

    def first_failure_or_result(self, texts, options):
        build = [OURS, *self.sources(texts), *options, "-o", "program"]
        for command in build, sluice_run(self.scratch / "program", ranks=1):
            result = subprocess.run(command, cwd=self.scratch, capture_output=True, text=True)
            if result.returncode:
                break
        return result

    def assert_refused(self, why, *texts):
        result = self.first_failure_or_result(texts, ())
        self.assertNotEqual(result.returncode, 0, result.stdout)
        self.assertIn(why, result.stderr)

    def assert_right_or_refused(self, why, *texts, options=()):
        result = self.first_failure_or_result(texts, options)
        if result.returncode:
            self.assertIn(why, result.stderr)
        else:
            self.assertIn("got 1 2", result.stdout)


class AcrossSources(SourcesTest):
    def assert_refused_until_cured(self, body):
        outer = OUTER.format(body)
        self.assert_refused(DISCARDED, INNER + outer + GIVES_A_COPY)
        self.assert_refused(DISCARDED, INNER, outer, GIVES_A_COPY)
        self.assert_right(INNER, outer, MAIN.format("outer(whole"))

    def test_a_copy_that_is_handed_on_to_a_request_is_refused(self):
        for texts in (
            [INNER + HANDS_ON + GIVES_A_COPY],
            [INNER + HANDS_ON, GIVES_A_COPY],
            [INNER, HANDS_ON + GIVES_A_COPY],
            [INNER, HANDS_ON, GIVES_A_COPY],
        ):
            self.assert_right_or_refused(DISCARDED, *texts, options=["-Wl,--gc-sections"])

    def test_a_copy_for_a_bound_procedure_that_leaves_a_request_is_refused(self):
        self.assert_right_or_refused(DISCARDED, INNER, MAIN.format("edge%post(points%x"))

    def test_a_copy_is_refused_whatever_request_its_procedure_awaits(self):
        body = """call MPI_Irecv(values, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, i)
            call MPI_Isend([1, 2], 2, MPI_INTEGER, {}, 0, MPI_COMM_SELF, j, i)
            call MPI_Wait(j, MPI_STATUS_IGNORE, i)
            {}"""
        outer = OUTER.format(body.format("MPI_PROC_NULL", ""))
        self.assert_right_or_refused(DISCARDED, INNER + outer + GIVES_A_COPY)
        for wait in (
            "call MPI_Wait(request, MPI_STATUS_IGNORE, i)",
            "j = request\ncall MPI_Wait(j, MPI_STATUS_IGNORE, i)\nrequest = j",
        ):
            self.assert_refused_until_cured(body.format(0, wait))

    def test_a_copy_is_refused_even_if_its_request_is_awaited_indirectly(self):
        start = """call MPI_Irecv(values, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, i)
            call MPI_Send([1, 2], 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, i)"""
        wait = "call MPI_Wait({}, MPI_STATUS_IGNORE, i)".format
        for body in (
            f"{start}\ncall await\ncontains\nsubroutine await\n{wait('request')}\nend",
            f"associate (pending => request)\n{start}\n{wait('pending')}\nend associate",
        ):
            with self.subTest(body):
                self.assert_refused_until_cured(body)

    def test_a_request_on_a_component_in_a_procedure_that_waits_for_another(self):
        self.assert_refused(
            DISCARDED,
            """use mpi
            type point
            integer x, y
            end type
            type(point) :: points(2) = point(0, 0)
            integer :: requests(2) = MPI_REQUEST_NULL
            call MPI_Init(i)
            call post(points%x, requests, 2)
            call MPI_Send([1, 2], 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, i)
            call MPI_Wait(requests(1), MPI_STATUS_IGNORE, i)
            call MPI_Finalize(i)
            print *, 'got', points%x
            end
            subroutine post(values, requests, awaited)
            use mpi
            integer values(2), requests(2), awaited
            call MPI_Irecv(values, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(1), i)
            call MPI_Wait(requests(awaited), MPI_STATUS_IGNORE, i)
            end""",
        )

    def test_a_variable_is_handed_on_to_a_request(self):
        self.assert_right(HANDS_ON, MAIN.format("outer(whole"), options=[self.library(INNER)])

    def test_a_copy_is_refused_for_a_procedure_that_may_be_done_with_it(self):
        for body in (
            "call inner(values, request)\ncall finish(request)",
            "if (request == 0) call inner(values, request)\nif (request /= 0) call at_once(values)",
        ):
            self.assert_refused_until_cured(body)

    def test_faults_of_two_sources_are_refused_under_flto(self):
        self.assert_right_or_refused("to a component", AIMS, SENDS_A_POINTER, options=["-flto"])
        main = MAIN.format("inner(points%x")
        self.assert_right_or_refused(DISCARDED, INNER, main, options=["-flto"])
        self.assert_right(INNER, MAIN.format("inner(whole"), options=["-flto"])

    def test_faults_of_a_program_and_its_shared_library_are_refused(self):
        for why, library, main in (
            ("to a component", AIMS, SENDS_A_POINTER),
            (DISCARDED, INNER, MAIN.format("inner(points%x")),
        ):
            self.assert_right_or_refused(why, main, options=[self.library(library)])
