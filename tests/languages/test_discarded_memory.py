"""Freeing memory ends the job if MPI still needs any part of it, and only then."""

from test_fortran import HERE, MPICHS, OURS, FortranTest


class DiscardedMemory(FortranTest):
    def with_line(self, line, compiler=OURS):
        return self.build(compiler, "copies_in_procedures.F90", "-O0", "-fopenmp", f"-DLINE={line}")

    def test_requests_on_parts_of_a_column_work(self):
        program = self.with_line("grid(:,2)")
        for which in "both", "end", "deep", "planned":
            self.assert_passes(program, which)

    def test_each_request_on_a_packed_row_is_watched(self):
        program = self.with_line("grid(2,:)")
        for which in "both", "thread", "deep", "planned":
            with self.subTest(which):
                self.assert_ends("the buffer was a copy of an array section", program, which)

    def test_a_request_on_the_end_of_a_copied_component_is_watched(self):
        self.assert_is_not_compiled(
            "POST_THE_END is a copy", "copies_in_procedures.F90", "-fopenmp", "-DLINE=points%x"
        )
        self.assert_ends_for_a_lost_copy("MPI_Irecv", self.with_line("points%x", MPICHS), "end")

    def test_sending_faces_of_a_packed_field_does_not_copy_the_field(self):
        program = self.build(OURS, "resident_memory.f90", HERE / "faces_of_a_packed_field.f90")
        self.assert_passes(program)

    def test_scattering_blocks_whose_datatype_overlaps_copies_the_field_once(self):
        program = self.build(OURS, "resident_memory.f90", HERE / "blocks_of_a_packed_field.f90")
        self.assert_passes(program)

    def test_memory_that_c_has_taken_from_a_window_may_be_deallocated(self):
        program = self.build(OURS, "freed_storage.F90", "-w")
        for which in "window", "region":
            self.assert_passes(program, which)

    def test_an_attached_buffer_may_be_freed_unless_it_holds_a_message(self):
        program = self.build(OURS, "freed_storage.F90", "-w")
        for which in "unused", "process", "communicator":
            self.assert_passes(program, which)
        self.assert_ends_for_a_lost_copy("MPI_Buffer_attach", program, "occupied")

    def test_a_program_of_mpichs_sends_after_attaching_a_copy(self):
        program = self.build(MPICHS, "freed_storage.F90", "-O2", "-w", "-DMPICH_4")
        self.assert_passes(program, "process")
