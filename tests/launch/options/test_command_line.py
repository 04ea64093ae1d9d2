"""Options, and what a rank inherits."""

import json
import os

from harness import SECRET, LaunchTest, subject
from job_test import BUILD, SLUICE


class BadInput(LaunchTest):
    def test_each_mistake_gets_one_line_that_names_it(self):
        join = "-n 2 --nodes 2 --node-id 0 --join"
        (self.directory / "plain").write_text("")
        for line, word in [
            ("true", "-n"),
            ("-n 2", "program"),
            ("-n 0 true", "-n"),
            ("-n many true", "'many'"),
            ("-n 2 --pool", "--pool"),
            ("-n 2 --poool 1M true", "--poool"),
            ("-n 2 --pool 12X true", "64M"),
            ("-n 2 --pool -1 true", "--pool"),
            ("-n 2 --pool 1K true", "at least 16K"),
            ("-n 2 --grace soon true", "--grace"),
            ("-n 2 --recovery never true", "global, strict, local"),
            ("-n 2 --tree-radix 1 true", "--tree-radix"),
            ("-n 2 --env NAME true", "NAME=VALUE"),
            ("-n 2 --local-nodes 3 true", "raise -n"),
            ("-n 2 --nodes 2 true", "--join"),
            ("-n 2 ./absent", "not found"),
            ("-n 2 ./plain", "not an executable"),
            ("-n 2 --report absent/report.json touch ran", "--report"),
            ("-n 2 --report . touch ran", "--report"),
            (f"{join} localhost true", "HOST:PORT"),
            (f"{join} localhost:99999 true", "port"),
            (f"{join} localhost:7000 true", "SLUICE_SECRET"),
            (f"{join} localhost:7000 --secret-file absent true", "absent"),
            (f"{join} localhost:7000 --secret-file plain true", "empty"),
            (f"{join} localhost:7000 --node-id 2 true", "--node-id"),
            (f"{join} localhost:7000 --local-nodes 2 true", "--local-nodes"),
        ]:
            with self.subTest(line):
                self.assert_refused(self.start(*line.split()), word)
        self.assertFalse((self.directory / "ran").exists())

    def test_unknown_command(self):
        self.assert_refused(self.start_command(SLUICE, "walk"), "walk", "--help")

    def test_a_file_that_the_kernel_cannot_run(self):
        (self.directory / "junk").write_text("junk")
        (self.directory / "junk").chmod(0o755)
        self.assert_fatal(self.start("-n", 4, "--local-nodes", 2, "./junk"), "./junk", code=127)


class Options(LaunchTest):
    def test_help_has_examples(self):
        run = self.start("--help")
        self.assert_succeeds(run)
        for word in ("Examples", "--local-nodes 512", "SLUICE_SEND_LIMIT", "Advanced"):
            self.assertIn(word, run.out)

    def test_options_end_at_the_program(self):
        run = self.start("-n", 1, "--pool=1M", "echo", "-n1", "--pool", "--help", "--", "", "x")
        self.assert_succeeds(run)
        self.assertEqual(run.out, "-n1 --pool --help --  x\n")

    def test_the_command_line_overrides_the_environment(self):
        environment = {"SLUICE_POOL": "1M", "SLUICE_SEND_LIMIT": "2M", "SLUICE_REPORT": "r.json"}
        self.assert_succeeds(self.start("-n", 1, "--pool", "1.5M", "true", env=environment))
        report = json.loads((self.directory / "r.json").read_text())
        self.assertEqual((report["pool_bytes"], report["send_limit_bytes"]), (3 << 19, 2 << 20))


class Mpiexec(LaunchTest):
    def test_both_names_run_a_job(self):
        self.assert_sums([self.start_command(BUILD / "bin/mpiexec", "-n", 3, subject(), "sum")], 3)
        flags = "--oversubscribe --bind-to none -np 4 -host localhost --local-nodes 2".split()
        self.assert_sums([self.start_command(BUILD / "bin/mpirun", *flags, subject(), "sum")], 4)

    def test_variables_and_directory(self):
        flags = "-genv A 1 -env B=2 -x C=3 -x HOME -wdir /usr".split()
        run = self.start_command(BUILD / "bin/mpiexec", *flags, "sh", "-c", "echo $A$B$C; pwd")
        self.assert_succeeds(run)
        self.assertEqual(run.out, "123\n/usr\n")

    def test_what_it_cannot_do_is_refused(self):
        for line, word in [("-hosts a,b true", "cannot start"), ("true :", "':'"), ("-np", "value")]:
            self.assert_refused(self.start_command(BUILD / "bin/mpiexec", *line.split()), word)


class Inheritance(LaunchTest):
    def test_our_library_comes_first(self):
        run = self.start("-n", 1, "printenv", "LD_LIBRARY_PATH", env={"LD_LIBRARY_PATH": "/opt/x"})
        self.assert_succeeds(run)
        self.assertEqual(run.out, f"{BUILD}/lib:/opt/x\n")

    def test_only_rank_zero_reads_our_input(self):
        for nodes in ([], ["--local-nodes", 3]):
            reader, writer = os.pipe()
            os.write(writer, b"one\ntwo\n")
            os.close(writer)
            run = self.start("-n", 6, *nodes, "sh", "-c", "readlink /proc/self/fd/0; cat",
                             stdin=reader)
            os.close(reader)
            self.assert_succeeds(run)
            self.assertEqual(run.lines()[:6] + run.lines()[7:], ["/dev/null"] * 5 + ["one", "two"])

    def test_no_signal_is_blocked(self):
        for runs in self.each_form(3, "grep", "SigBlk", "/proc/self/status"):
            self.assert_succeeds(*runs)
            self.assertEqual({line for run in runs for line in run.lines()}, {"SigBlk:\t" + "0" * 16})

    def test_ranks_keep_the_users_limit_on_open_files(self):
        run = self.start_command("prlimit", "--nofile=200:", SLUICE, "run", "-n", 150, "sh", "-c",
                                 "ulimit -Sn")
        self.assert_succeeds(run)
        self.assertEqual(run.lines(), ["200"] * 150)

    def test_the_secret_is_in_no_environment(self):
        script = "cat /proc/$$/environ /proc/$PPID/environ /proc/$PPID/cmdline"
        for run in self.start_nodes(2, "-n", 2, "sh", "-c", script):
            self.assert_succeeds(run)
            self.assertIn(self.tag, run.out)
            self.assertNotIn(SECRET, run.out)

    def test_closed_standard_streams(self):
        run = self.start_command("sh", "-c", f"exec {SLUICE} run -n 2 {subject()} sum <&- 2>&-")
        self.assert_sums([run], 2)
        run = self.start_command("sh", "-c", f"exec {SLUICE} run -n 2 {subject()} sum >&-")
        self.assert_refused(run, "output is being lost")
        self.assertEqual(run.code, 1)
        run = self.start_command("sh", "-c", f"exec {SLUICE} run -n 2 {subject()} sum <&- >&- 2>&-")
        self.assertEqual(run.code, 1)
        run = self.start_command("sh", "-c", f"exec {SLUICE} run -n 2 sh -c "
                                 f"'exec {subject()} sum > /dev/null' <&- >&- 2>&-")
        self.assert_succeeds(run)
