"""Our Fortran layer gives the standard's answers, also to programs that were built against MPICH's."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

import section_program
from job_test import BUILD, KIB, SOURCE, JobTest, sluice_run

HERE = Path(__file__).parent
OURS, MPICHS = BUILD / "bin/mpifort", "mpifort.mpich"


class FortranTest(JobTest):
    def build(self, compiler, source, *options, name="program"):
        command = [compiler, "-O1", HERE / source, *options, "-o", self.scratch / name]
        result = subprocess.run(command, cwd=self.scratch, capture_output=True, text=True)
        self.assertEqual(result.returncode, 0, result.stderr[:4000])
        return self.scratch / name

    def assert_passes(self, *command, ranks=1):
        self.assertEqual(self.run_job(*command, ranks=ranks)["output"].count("all is well"), ranks)

    def assert_is_not_compiled(self, message, source, *options):
        result = subprocess.run([OURS, "-O2", "-c", HERE / source, *options], cwd=self.scratch,
                                capture_output=True, text=True)
        self.assertNotEqual(result.returncode, 0)
        self.assertIn(message, result.stderr)

    def assert_ends(self, message, *command, ranks=1):
        job = subprocess.run(sluice_run(*command, ranks=ranks), capture_output=True, text=True, timeout=120)
        self.assertNotEqual(job.returncode, 0)
        self.assertRegex(job.stderr, message)

    def assert_ends_for_a_lost_copy(self, call, *command, ranks=1):
        self.assert_ends(f"{call}: the buffer was a copy of an array section.*rebuild", *command, ranks=ranks)

    def assert_ends_for_gaps(self, *command):
        self.assert_ends("is a pointer to a component.*rebuild", *command)


class Sections(FortranTest):
    def check(self, compiler, module, large_counts=False):
        source = self.scratch / "sections.f90"
        source.write_text(section_program.program(module, large_counts))
        program = self.build(compiler, source, "-O0", "-w", "-ffree-line-length-none")
        report = self.run_job(program, ranks=3, nodes=2, pool=16 * KIB)
        self.assertRegex(report["output"], r"\A(0 of \d{4} cases are wrong\n){3}")
        self.assert_overflowed(report)

    def test_mpi_f08(self):
        self.check(OURS, "mpi_f08")

    def test_large_counts(self):
        self.check(OURS, "mpi_f08", large_counts=True)

    def test_mpi_module(self):
        self.check(OURS, "mpi")

    def test_built_against_mpich(self):
        self.check(MPICHS, "mpi_f08")

    def test_no_call_is_left_out(self):
        sys.path.append(str(SOURCE / "src/mpi/interface"))
        import table
        with_buffers = {function.name for function in table.functions()
                        if function.moves_data and "refused" not in function.marks}
        called = set(re.findall(r"MPI_\w+", " ".join(section_program.procedure_for(0, *section_program.SECTIONS[0]))))
        called |= set(re.findall(r"MPI_\w+", (HERE / "windows.F90").read_text()))
        self.assertEqual(with_buffers - called, set())

    def test_no_buffer_outlives_its_call_unwatched(self):
        sys.path += [str(SOURCE / "src/mpi/interface"), str(SOURCE / "src/fortran/generator")]
        import entry_points
        for function in entry_points.functions():
            if not function.buffers or "refused" in function.marks:
                continue
            given = {argument.name for argument in function.arguments
                     if not argument.is_written or argument.kind == "Request"}
            if "request" in given:
                given.discard("target_rank")
            for argument, guard in dict(request="watch_buffers", target_rank="return_buffers", size="watch_storage").items():
                self.assertEqual(argument in given, guard in entry_points.plain_body(function), function.name)

    def test_arrays_may_take_the_place_of_a_copy_that_was_freed_unseen(self):
        source = self.scratch / "library.f90"
        source.write_text("subroutine pack_a_row(copy)\ninteger(8) copy\ninteger, save :: rows(2, 25000)\n"
                          "call look(rows(1, :))\ncontains\nsubroutine look(row)\n"
                          "integer, intent(in) :: row(*)\ncopy = loc(row)\nend\nend\n")
        library = self.build(OURS, source, "-O0", "-shared", "-fPIC", name="libcode.so")
        self.assert_passes(self.build(OURS, "reused_memory.f90", "-O0", library))

    def test_attaching_a_copy_to_a_window_ends_the_job(self):
        for compiler, level in (OURS, "-O0"), (OURS, "-O2"), (MPICHS, "-O2"):
            program = self.build(compiler, "attached_memory.f90", level, "-w")
            self.assert_passes(program)
            self.assert_ends_for_a_lost_copy("MPI_Win_attach", program, "MPI_Win_attach")

    def test_a_short_nonblocking_send_from_a_gpus_memory(self):
        folder = BUILD / "tests/gpu"
        self.assert_passes(self.build(OURS, "short_send_from_device.f90", folder / "libcuda.so.1", f"-Wl,-rpath,{folder}"))

    def test_windows(self):
        for compiler, *options in (OURS,), (OURS, "-DUSE_MPI"), (MPICHS,):
            program = self.build(compiler, "windows.F90", *options)
            self.assertEqual(self.run_job(program, ranks=4, nodes=2)["output"].count("all is well"), 4)

    def test_temporaries_and_overruns_are_refused(self):
        # The program passes an unallocated array on purpose, which UBSan would take for a load.
        for compiler, *options in (OURS,), (OURS, "-DUSE_MPI"), (MPICHS,):
            with self.subTest(compiler=compiler, options=options):
                self.assert_passes(self.build(compiler, "refusals.F90", "-fno-sanitize=null", *options))

    def test_a_receive_into_a_copy_on_the_heap_ends_the_job(self):
        program = self.build(OURS, "freed_buffers.F90", "-DUSE_MPI")
        self.assert_ends_for_a_lost_copy("MPI_Irecv", program, "component", ranks=2)

    def test_a_count_that_only_seems_to_reach_outside_a_section(self):
        for module in "mpi", "mpi_f08":
            with self.subTest(module):
                self.assert_passes(self.build(OURS, "overstated_counts.F90", f"-DINTERFACE={module}"))

    def test_such_a_count_of_a_derived_datatype(self):
        self.assert_passes(self.build(OURS, "overstated_items.F90"))

    def test_a_refused_collective_leaves_no_data_for_the_next(self):
        self.assert_passes(self.build(OURS, "refused_collective.f90"), ranks=2)

    def test_a_refused_collective_write_fails_on_all_ranks(self):
        self.assert_passes(self.build(OURS, "refused_file_access.f90"), ranks=2)

    def test_a_pointer_whose_indices_end_at_minus_one(self):
        self.assert_passes(self.build(OURS, "odd_arguments.f90"), "row_below_zero")

    def test_the_address_of_a_temporary_is_refused(self):
        for compiler in OURS, MPICHS:
            with self.subTest(compiler):
                self.assert_passes(self.build(compiler, "odd_arguments.f90"), "address_of_component")

    def test_blocking_call_with_a_pointer_to_a_component(self):
        self.assert_ends_for_gaps(self.build(OURS, "send_from_view.f90"))

    def test_a_pointer_to_a_component_in_a_program_that_is_linked_with_lm(self):
        for library in "-lm", "-lgfortran":
            self.assert_ends_for_gaps(self.build(OURS, "send_from_view.f90", library))

    def test_a_pointer_to_a_component_if_libgfortran_comes_first_behind_the_wrappers_back(self):
        self.assert_ends_for_gaps(self.build(OURS, "send_from_view.f90", "-Wl,-lgfortran"))

    def test_a_pointer_to_a_component_with_each_linker(self):
        for linker in "bfd", "gold", "lld", "mold":
            if shutil.which(f"ld.{linker}"):
                with self.subTest(linker):
                    options = "-lm", f"-fuse-ld={linker}", "-Wl,--gc-sections"
                    self.assert_ends_for_gaps(self.build(OURS, "send_from_view.f90", *options))

    def test_a_link_that_names_the_folder_of_mpichs_libraries(self):
        library = subprocess.check_output(["gfortran", "-print-file-name=libmpichfort.so"], text=True)
        self.assert_ends_for_gaps(self.build(OURS, "send_from_view.f90", f"-L{Path(library.strip()).parent}"))

    def test_a_pointer_to_a_component_in_a_library_that_is_linked_without_mpi(self):
        code = self.build(OURS, "send_from_view.f90", "-fPIC", "-c", name="code.o")
        library = self.build("gfortran", code, "-shared", name="libcode.so")
        self.assert_ends_for_gaps(self.build(OURS, library))

    def test_nonblocking_under_mpif_h(self):
        self.assert_ends_for_a_lost_copy("MPI_Irecv", self.build(OURS, "receive_into_face.F90", "-O0"))
        self.assert_is_not_compiled("argument 1 of MPI_IRECV is a copy", "receive_into_face.F90")
        self.assert_passes(self.build(OURS, "discarded_copies.f90", "-O0"))

    def test_a_section_of_a_pointer_to_a_component_is_refused_whoever_built_the_program(self):
        for compiler in OURS, MPICHS:
            with self.subTest(compiler):
                self.assert_ends_for_gaps(self.build(compiler, "odd_arguments.f90"), "part_of_view")

    def test_a_polymorphic_array_works_within_select_type_and_in_the_programs_own_calls(self):
        for compiler, interface in (OURS, "-DUSE_MPI"), (OURS, "-DUSE_MPI_F08"), (MPICHS, "-DUSE_MPI_F08"):
            with self.subTest(compiler=compiler, interface=interface):
                self.assert_passes(self.build(compiler, "polymorphic_arrays.F90", interface))

    def test_nonblocking_send_of_an_allocatable_result(self):
        for compiler in OURS, MPICHS:
            with self.subTest(compiler):
                program = self.build(compiler, "odd_arguments.f90")
                self.assert_passes(program, "allocated_row")
                self.assert_ends_for_a_lost_copy("MPI_Issend", program, "long_row")

    def test_a_section_of_such_strings_is_sent_rightly_or_refused(self):
        for module in "-DINTERFACE=mpi", "-DINTERFACE=mpi_f08":
            for section in "shots%names(2:3)", "local(2:3)", "view(1:2)":
                with self.subTest(module=module, section=section):
                    self.assert_is_not_compiled("argument 1 of MPI_ALLGATHER is a section of strings", "string_sections.F90",
                                                module, f"-DSECTION={section}", "-DEXPECTED='bbcc'")
            for section, expected in (("shots%names", "aabb"), ("local(:2)", "aabb"),
                                      ("shots%names(2)", "bbcc"), ("dummy(2:3)", "bbcc"), ("global(2:3)", "bbcc")):
                with self.subTest(module=module, section=section):
                    self.assert_passes(self.build(OURS, "string_sections.F90", module, f"-DSECTION={section}",
                                                  f"-DEXPECTED='{expected}'"))

    def test_nonblocking_receive_into_a_component_under_mpif_h(self):
        self.assert_is_not_compiled("in receive_into_component, argument 1 of MPI_IRECV is a copy",
                                    "receive_into_component.f90")

    def test_a_face_that_is_passed_to_a_procedure_in_another_file(self):
        halo = self.build(OURS, "halo.f90", "-c", name="halo.o")
        program = self.build(OURS, "receive_into_face.F90", "-O0", "-DUSE_MPI", "-DTHROUGH_A_PROCEDURE", halo)
        self.assert_ends_for_a_lost_copy("MPI_Irecv", program)

    def test_sends_of_copies_on_the_stack(self):
        for compiler in OURS, MPICHS:
            with self.subTest(compiler):
                self.assert_passes(self.build(compiler, "sends_from_the_stack.f90", "-w"))
                self.assert_passes(self.build(compiler, "collectives_from_the_stack.f90", "-w"), ranks=2)

    def test_local_arrays_that_are_sent_many_times_are_copied_once(self):
        self.assert_passes(self.build(OURS, "repeated_sends_from_the_stack.f90"))

    def test_a_copy_that_is_received_into_beside_one_that_is_sent(self):
        source = self.scratch / "both.f90"
        source.write_text("include 'mpif.h'\ncomplex a(4), b(4)\n"
                          "call MPI_Isendrecv(a + 1, 4, m, 0, 0, [b], 4, m, 0, 0, i, j, k)\nend\n")
        self.assert_is_not_compiled("argument 6 of MPI_ISENDRECV is a copy", source)

    def test_sources_are_inspected_however_they_are_named(self):
        text = (HERE / "receive_into_component.f90").read_text()
        (self.scratch / "code.txt").write_text(text)
        (self.scratch / "arguments").write_text(f"'{HERE}/receive_into_component.f90'")
        for words in "@arguments", "-x f95 code.txt", "-xf95 -", "-x f95 /dev/stdin":
            with self.subTest(words):
                result = subprocess.run([OURS, "-c", "-ffree-form", *words.split()], input=text,
                                        cwd=self.scratch, capture_output=True, text=True)
                self.assertNotEqual(result.returncode, 0)
                self.assertIn("argument 1 of MPI_IRECV is a copy", result.stderr)

    def test_a_source_that_can_be_read_only_once_is_still_compiled(self):
        for words in '- <"$1"', '<(cat "$1")':
            with self.subTest(words):
                subprocess.run(["bash", "-c", f'"$0" -o program -ffree-form -x f95 {words}', OURS,
                                HERE / "addresses.f90"], cwd=self.scratch, check=True)
                self.assert_passes(self.scratch / "program")

    def test_short_expressions_of_any_datatype(self):
        for interface in "-DMPIF_H", "-DUSE_MPI", "-DUSE_MPI_F08":
            with self.subTest(interface):
                self.assert_passes(self.build(OURS, "short_expressions.F90", interface, "-DPREFIX='a'"))
                self.assert_passes(self.build(OURS, "short_expressions.F90", interface, "-DPREFIX=repeat('a', 32)"))

    def test_a_nonblocking_send_of_a_transposed_temporary(self):
        for compiler, *options in (OURS, "-O0"), (OURS, "-O2", "-DUSE_MPI"), (MPICHS, "-DIN_A_PROCEDURE"):
            with self.subTest(compiler=compiler, options=options):
                self.assert_passes(self.build(compiler, "disguised_expressions.F90", *options))
        self.assert_is_not_compiled("SEND_PERSISTENTLY is a copy", "disguised_expressions.F90", "-DIN_A_PROCEDURE")

    def test_a_request_may_not_keep_an_expression_that_looks_like_a_variable(self):
        source = self.scratch / "hidden.f90"
        for call, buffer in ("MPI_Isend", "matmul(a, a)"), ("MPI_Send_init", "transpose(cshift(a, 1))"):
            with self.subTest(call):
                source.write_text(f"use mpi, send => {call}\nreal a(9,9)\n"
                                  f"call send({buffer}, 81, MPI_REAL, 0, 0, i, j, k)\nend\n")
                self.assert_is_not_compiled("discards when the call returns", source)

    def test_a_send_of_a_copy_that_is_too_long_to_copy_again(self):
        source = self.scratch / "long.f90"
        source.write_text("include 'mpif.h'\nreal a(20000)\ncall MPI_Isend(a + 1, 20000, MPI_REAL, 0, 0, i, j, k)\nend\n")
        self.assert_is_not_compiled("argument 1 of MPI_ISEND is a copy", source, "-frecursive")

    def test_associate_names_for_any_section(self):
        for options in ("-O0", "-fno-automatic"), ("-O2", "-fopenmp", "-g", "-pipe"), ("-pedantic-errors",), ("-DOLD_LOOP",):
            with self.subTest(options):
                self.assert_passes(self.build(OURS, "associated_sections.F90", *options))
        for options in (), ("-fno-automatic",):
            self.assert_is_not_compiled("MPI_ALLREDUCE is an associate name", "associated_row.f", *options)

    def test_associate_names_for_asynchronous_and_volatile_arrays(self):
        for attribute in "asynchronous", "volatile":
            with self.subTest(attribute):
                self.assert_passes(self.build(OURS, "associated_sections.F90", f"-Dtarget=TARGET,{attribute}"))

    def test_associate_names_with_strides_are_refused_for_counts_and_requests(self):
        for options in (), ("-DUSE_MPI_F08",):
            for argument in "5 of MPI_ALLGATHERV", "6 of MPI_ALLGATHERV", "3 of MPI_DIMS_CREATE", "2 of MPI_WAITALL":
                with self.subTest(options=options, argument=argument):
                    self.assert_is_not_compiled(f"{argument} is an associate name", "associated_arguments.F90", *options)

    def test_the_list_of_dependencies_names_the_source_itself(self):
        self.build(OURS, "associated_sections.F90", "-c", "-MD", name="code.o")
        files = (self.scratch / "code.d").read_text().split(":")[1].replace("\\\n", " ").split()
        for name in "associated_sections.F90", "reduce_row.inc", "reduce_view.fh":
            self.assertIn(str(HERE / name), files)
        self.assertEqual([file for file in files if not (self.scratch / file).exists()], [])

    def test_a_type_with_bound_procedures_is_passed_by_its_first_component(self):
        self.assert_is_not_compiled("type-bound", "bound_procedures.F90", "-DBUFFER=sent")
        self.assert_passes(self.build(OURS, "bound_procedures.F90", "-DBUFFER=sent(1)%number"))

    def test_an_associate_name_with_a_constant_stride(self):
        self.assert_passes(self.build(OURS, "associate_names.F90"))
        self.assert_is_not_compiled("MPI_ALLREDUCE is an associate name",
                                    "associate_names.F90", "-DSTRIDED")

    def test_calls_that_only_seem_to_use_one_element_of_such_a_name(self):
        for call in "PAIR", "PARTITIONS", "WINDOW", "CALLS":
            with self.subTest(call):
                self.assert_is_not_compiled("is an associate name",
                                            "associate_names.F90", f"-D{call}")

    def test_harmless_calls_are_compiled(self):
        for calls in "OWN_PROCEDURES", "COMMAS", "NULL_POINTER", "ONE_ELEMENT":
            with self.subTest(calls):
                self.assert_passes(self.build(OURS, "harmless_calls.F90", "-w", f"-D{calls}"))

    def test_a_named_constant_in_a_persistent_send_is_refused(self):
        self.assert_is_not_compiled("argument 1 of MPI_SEND_INIT is a copy", "harmless_calls.F90",
                                    "-DNAMED_CONSTANT", "-DMPI_Isend=MPI_Send_init")

    def test_a_named_constant_of_a_derived_type(self):
        self.assert_passes(self.build(OURS, "harmless_calls.F90", "-DNAMED_CONSTANT"))

    def test_a_scalar_c_pointer_is_refused_and_an_array_of_one_is_sent(self):
        for interface in "-DUSE_MPI", "-DUSE_MPI_F08":
            for buffer, message in ("scalar", "a C pointer"), ("c_loc(number)", "a C pointer"), ("anything", "a scalar of class"):
                with self.subTest(interface=interface, buffer=buffer):
                    self.assert_is_not_compiled(f"argument 1 of MPI_ISEND is {message}", "c_pointers.F90", interface,
                                                f"-DBUFFER={buffer}")
            self.assert_passes(self.build(OURS, "c_pointers.F90", interface, "-DBUFFER=array"))
            self.build(OURS, "c_pointers.F90", interface, "-DBUFFER=c_null_ptr")

    def test_a_scalar_c_pointer_is_refused_in_a_program_of_mpichs(self):
        program = self.build(MPICHS, "c_pointers.F90", "-DUSE_MPI_F08", "-DBUFFER=scalar")
        self.assert_ends("MPI_Isend: the buffer is a scalar C pointer", program)

    def test_strings_of_deferred_length_in_a_class(self):
        self.assert_is_not_compiled("argument 1 of MPI_IRECV is an array of strings", "strings_in_a_class.f90")

    def test_a_library_keeps_its_own_allocator(self):
        allocator = self.build("gcc", "other_allocator.c", "-shared", "-fPIC", name="libother.so")
        host = self.build(OURS, "late_library_host.c", "-w", name="host")
        for binding in "lazy", "now":
            with self.subTest(binding):
                library = self.build(MPICHS, "deep_library.f90", "-shared", "-fPIC", f"-Wl,-z,{binding}", name="libcode.so")
                self.assert_passes(shutil.which("env"), f"LD_PRELOAD={allocator}", host, library, "deep")

    def test_scalar_expressions(self):
        for interface in "-DMPIF_H", "-DUSE_MPI", "-DUSE_MPI_F08":
            with self.subTest(interface):
                for compiler in OURS, MPICHS:
                    self.assert_passes(self.build(compiler, "scalar_expressions.F90", interface))
                self.assert_is_not_compiled("argument 1 of MPI_ALLREDUCE_INIT is a copy", "scalar_expressions.F90",
                                            interface, "-DPERSISTENT")

    def test_nonblocking_under_mpif_h_without_our_wrapper(self):
        compiler, *options = subprocess.check_output([OURS, "-show"], text=True).split()
        self.assert_ends_for_a_lost_copy("MPI_Irecv", self.build(compiler, "receive_into_face.F90", "-O0", *options))

    def build_with_findmpi(self, wrapper):
        (self.scratch / "CMakeLists.txt").write_text(f"""
            cmake_minimum_required(VERSION 3.22)
            project(User LANGUAGES Fortran)
            find_package(MPI REQUIRED)
            link_libraries(MPI::MPI_Fortran)
            add_executable(face EXCLUDE_FROM_ALL {HERE}/receive_into_face.F90)
            add_executable(names {HERE}/associated_sections.F90)""")
        for command in (["-G", "Ninja", "-B", "build", "-DCMAKE_BUILD_TYPE=Release", f"-DMPI_Fortran_COMPILER={wrapper}"],
                        ["--build", "build"]):
            subprocess.run(["cmake", *command], cwd=self.scratch, check=True)
        self.assert_passes(self.scratch / "build/names")
        refused = subprocess.run(["ninja", "-C", self.scratch / "build", "face"], capture_output=True, text=True)
        self.assertIn("argument 1 of MPI_IRECV is a copy", refused.stdout)

    def test_a_project_that_uses_findmpi(self):
        self.build_with_findmpi(OURS)

    def test_findmpi_under_a_path_with_spaces(self):
        prefix = self.scratch / "with spaces"
        (prefix / "bin").mkdir(parents=True)
        for folder in "include", "lib", "libexec":
            (prefix / folder).symlink_to(BUILD / folder)
        self.build_with_findmpi(shutil.copy(OURS, prefix / "bin"))
        self.assertIn("with spaces/lib/libmpichfort", subprocess.check_output(["ldd", self.scratch / "build/names"], text=True))

    def test_copies_on_the_heap_are_seen_whoever_built_the_program(self):
        for compiler, *options in (OURS,), (MPICHS,), (MPICHS, "-DUSE_MPI", "-lm", "-Wl,-z,now"):
            program = self.build(compiler, "freed_buffers.F90", "-O2", *options)
            for case, call in (("face", "MPI_Irecv"), ("component", "MPI_Irecv"), ("through_a_procedure", "MPI_Irecv"),
                               ("sum", "MPI_Iallreduce"), ("gather", "MPI_Igatherv")):
                with self.subTest(compiler=compiler, options=options, case=case):
                    self.assert_ends_for_a_lost_copy(call, program, case, ranks=2)
            self.assert_passes(program, "harmless", ranks=2)

    def test_a_library_of_mpichs_that_is_loaded_later(self):
        source = self.scratch / "without_init.f90"
        source.write_text((HERE / "send_from_view.f90").read_text().replace("call MPI_Init(ierror)", ""))
        library = self.build(MPICHS, source, "-shared", "-fPIC", name="libcode.so")
        host = self.build(OURS, "late_library_host.c", "-w", name="host")
        self.assert_ends_for_gaps(host, library)

    def test_pointer_to_a_component_under_mpichs_mpi_module(self):
        for options in (), ("-lm", "-Wl,-z,now"), ("-no-pie", "-fno-plt", "-s"):
            with self.subTest(options):
                self.assert_ends_for_gaps(self.build(MPICHS, "send_from_view.f90", *options))


class Answers(FortranTest):
    def test_indices_of_requests(self):
        for compiler in OURS, MPICHS:
            for interface in "MPIF_H", "USE_MPI", "USE_MPI_F08":
                with self.subTest(compiler=compiler, interface=interface):
                    self.assert_passes(self.build(compiler, "indices.F90", f"-D{interface}"))

    def test_sums_of_addresses(self):
        self.assert_passes(self.build(OURS, "addresses.f90"))

    def test_alltoallw_with_more_peers_than_ranks(self):
        for compiler in OURS, MPICHS:
            with self.subTest(compiler):
                self.assert_passes(self.build(compiler, "uneven_alltoallw.f90"), ranks=4)

    def test_the_markers_under_each_spelling_of_names(self):
        for spelling in "-funderscoring", "-fno-underscoring", "-fsecond-underscore":
            for compiler, interface in (OURS, "-DMODULE"), (OURS, "-DHEADER"), (MPICHS, "-DHEADER"):
                with self.subTest(spelling=spelling, compiler=compiler, interface=interface):
                    self.assert_passes(self.build(compiler, "markers.F90", spelling, interface), ranks=2)

    def test_the_markers_of_mpif_h_with_default_integers_of_eight_bytes(self):
        for compiler, arguments in (OURS, ["statuses"]), (MPICHS, []):
            with self.subTest(compiler):
                self.assert_passes(self.build(compiler, "wide_integers.f90", "-fdefault-integer-8"), *arguments, ranks=2)

    def test_the_markers_of_a_program_of_mpichs_that_is_optimised_whole(self):
        self.assert_passes(self.build(MPICHS, "markers.F90", "-fno-underscoring", "-flto"), ranks=2)

    def test_the_markers_of_a_program_that_is_started_through_the_loader(self):
        program = self.build(MPICHS, "markers.F90", "-fno-underscoring")
        loader = re.search(r"interpreter: (.*)]", subprocess.check_output(["readelf", "-l", program], text=True))[1]
        self.assert_passes(loader, program, ranks=2)

    def test_a_stripped_program_without_underscores_is_refused_unless_it_was_linked_with_us(self):
        options = "markers.F90", "-fno-underscoring", "-s"
        self.assert_ends("MPI_IN_PLACE cannot be told from data", self.build(MPICHS, *options), ranks=2)
        self.assert_passes(self.build(OURS, *options), ranks=2)

    def test_markers_in_libraries_that_are_loaded_one_by_one(self):
        ours, mpichs = ([self.build(compiler, "plugin.f90", "-shared", "-fPIC", name=f"{name}{copy}.so")
                         for copy in (1, 2)] for name, compiler in (("ours", OURS), ("mpichs", MPICHS)))
        hosts = (self.build("cc", "plugin_host.c", name="plain"),
                 self.build(BUILD / "bin/mpicc", "plugin_host.c", "-Wl,--no-as-needed", name="with_mpi"))
        for host in hosts:
            for plugins in ours + mpichs, mpichs + ours:
                with self.subTest(host=host.name, first=plugins[0].name):
                    self.assert_passes(host, *plugins, ranks=2)


class BinaryInterface(FortranTest):
    def test_we_define_what_mpichs_layer_gives_to_programs(self):
        def exports(*libraries):
            return set(subprocess.check_output(["nm", "-D", "--defined-only", "-j", *libraries], text=True).split())

        theirs = exports(subprocess.check_output(["cc", "-print-file-name=libmpichfort.so.12"], text=True).strip())
        ours = exports(BUILD / "lib/libmpichfort.so.12", BUILD / "lib/libmpich.so.12")
        internal = r"MPI_F_(ARG|ERR)|mpirinitc|__mpi_c_interface|.*_assign_"
        self.assertEqual({name for name in theirs - ours if not re.match(internal, name)}, set())

    def test_constants_are_mpichs(self):
        folder = re.search(r"-I(\S+)", subprocess.check_output([MPICHS, "-show"], text=True))[1]
        names = re.findall(r"(\w+)=", (Path(folder) / "mpif.h").read_text())
        self.assertGreater(len(names), 200)
        source = self.scratch / "constants.f90"
        source.write_text("include 'mpif.h'\n" + "".join(f"print *, '{name}', {name}\n" for name in names) + "end\n")
        ours, theirs = (subprocess.check_output([self.build(compiler, source)], text=True).splitlines()
                        for compiler in (OURS, MPICHS))
        self.assertEqual(ours, theirs)
