"""A list of hosts is understood and kept to, or refused."""

import socket

from harness import LaunchTest, subject
from job_test import BUILD

MPIEXEC = BUILD / "bin/mpiexec"


class HostLists(LaunchTest):
    def lists_of(self, **slots):
        """Yields each variable in which a scheduler could name these hosts."""

        def lines(form):
            return "".join(form.format(*host) + "\n" for host in slots.items())

        each_slot = [host for host, count in slots.items() for _ in range(count)]
        for variable, text in [
            ("HYDRA_HOST_FILE", lines("{}:{}")),
            ("OMPI_MCA_orte_default_hostfile", lines("{} slots={}")),
            ("PE_HOSTFILE", lines("{0} {1} all.q@{0} UNDEFINED")),
            ("PBS_NODEFILE", "\n".join(each_slot)),
        ]:
            (self.directory / variable).write_text(text)
            yield {variable: variable}
        yield {"LSB_MCPU_HOSTS": lines("{} {}").replace("\n", " ")}
        yield {"LSB_HOSTS": " ".join(each_slot)}

    def test_no_rank_runs_if_a_host_of_a_schedulers_list_cannot_be_started(self):
        for env in self.lists_of(localhost=2, elsewhere=2):
            with self.subTest(env):
                for run in (
                    self.start("-n", 4, subject(), "sum", env=env),
                    *(
                        self.start_command(MPIEXEC, *flags.split(), subject(), "sum", env=env)
                        for flags in ("-n 4", "", "-n 2 -ppn 1")
                    ),
                ):
                    self.assert_refused(run, "cannot start machine 1 (elsewhere)")
                    self.assertEqual(run.out, "")

    def test_a_job_that_needs_no_other_host_of_the_list_runs(self):
        for env in self.lists_of(localhost=2, elsewhere=2):
            for flags, ranks in (
                ("-n 2", 2),
                ("-n 3 --local-nodes 1", 3),
                ("-n 3 -hosts localhost", 3),
            ):
                self.assert_sums(
                    [self.start_command(MPIEXEC, *flags.split(), subject(), "sum", env=env)], ranks
                )

    def test_a_schedulers_list_of_this_host_gives_a_rank_for_each_slot(self):
        for env in self.lists_of(**{socket.gethostname(): 3}):
            self.assert_sums([self.start_command(MPIEXEC, subject(), "sum", env=env)], 3)

    def from_file(self, text):
        (self.directory / "hosts").write_bytes(text.encode())
        return self.start_command(MPIEXEC, "-f", "hosts", subject(), "sum")

    def test_each_way_to_write_three_slots_gives_three_ranks(self):
        for text in (
            "localhost slots = 3",
            "localhost cpu=3",
            "localhost count=3",
            "localhost max_slots=3",
            "localhost max-slots=8\tslots=3",
            "[::1]:2\n::1",
            "\ufefflocalhost:2 \r\n\r\nlocalhost\r\n",
            "\ufeff# ours\r\n127.0.1.1:3",
            "localhost # first\rlocalhost:2\r",
        ):
            with self.subTest(text):
                self.assert_sums([self.from_file(text)], 3)

    def test_a_folder_is_not_taken_for_an_empty_host_file(self):
        self.assert_refused(self.start_command(MPIEXEC, "-f", ".", "true"), "Is a directory")

    def test_a_word_that_is_not_understood_is_refused(self):
        for text in (
            "localhost 3",
            "localhost slot=3",
            "localhost slots",
            "localhost slots=",
            "localhost:2 slots=3",
            "localhost slots=3 spare",
            "localhost:2 user=me",
            "localhost localhost",
        ):
            with self.subTest(text):
                self.assert_refused(self.from_file(text), text)
