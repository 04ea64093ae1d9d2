"""`sluice run -n 1 a : -n 2 b`, which puts several programs into one job."""

from harness import LaunchTest, subject, two_programs
from job_test import BUILD, free_port


class SeveralPrograms(LaunchTest):
    def test_they_share_one_world_in_each_form(self):
        (_, first_ranks, *rest), printed = two_programs()
        for runs in self.each_form(first_ranks, *rest):
            self.assert_sums(runs, 5)
            self.assertEqual(sorted(line for run in runs for line in run.lines("application ")),
                             printed)

    def test_the_options_before_the_first_are_for_all(self):
        show = ["sh", "-c", "echo $PMI_RANK/$PMI_SIZE $0 $A"]
        run = self.start("--env", "A=1", "-n1", *show, "a", ":", "-n2", *show, "b", ":",
                         "-n", 1, "--", *show, "c")
        self.assert_succeeds(run)
        self.assertEqual(run.lines(), ["0/4 a 1", "1/4 b 1", "2/4 b 1", "3/4 c 1"])

    def test_a_colon_can_be_an_argument(self):
        line = ["-n", 1, "printf", "%s ", r"\:", r"\\:", "::", "a:b", r"a\:", "\\"]
        for run in self.start(*line), self.start_command(BUILD / "bin/mpiexec", *line):
            self.assert_succeeds(run)
            self.assertEqual(run.out, r": \: :: a:b a\: " + "\\ ")

    def test_what_cannot_be_meant_starts_nothing(self):
        for line, *words in [("-n 1 touch ran : -n 1 --pool 1M true", "--pool", "first program"),
                             ("-n 1 touch ran : --env A=1 -n 1 true", "--env", "first program"),
                             ("-n 1 touch ran : true", "-n", r"'\:'"),
                             ("-n 1 touch ran : -f 1", "-f", r"'\:'"),
                             ("-n 1 touch ran :", r"'\:'"),
                             ("-n 1 touch ran : -n 1", "program"),
                             ("-n 1 touch ran : -n", "-n"),
                             ("-n 1 touch ran : -n 0 true", "-n"),
                             ("-n 1 touch ran : -n 1048576 true", "sum"),
                             ("-n 1 touch ran : -n 1 ./absent", "not found"),
                             ("touch ran : -n 1 true", "-n"),
                             ("-n 1 : -n 1 touch ran", "program")]:
            with self.subTest(line):
                self.assert_refused(self.start(*line.split()), *words)
        self.assertFalse((self.directory / "ran").exists())

    def test_machines_must_divide_the_ranks_alike(self):
        port = free_port()
        program = [subject(), "sum"]
        for run in [self.start_node(node, 2, port, "-n", first, *program, ":", "-n", 3 - first, *program)
                    for node, first in enumerate((1, 2))]:
            self.assert_refused(run, "-n 1 : 2", "-n 2 : 1")
