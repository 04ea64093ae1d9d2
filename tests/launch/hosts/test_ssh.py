"""One command starts a job on a list of hosts, and it behaves as on one machine."""

import os
import random
import signal
import subprocess
import time

import network
import processes
import ssh_hosts
from harness import subject, wait_until
from job_test import BUILD, SLUICE

A, B, C = map(network.address, range(3))
WHERE = ("sh", "-c", "echo $PMI_RANK $(hostname)")


class Starting(ssh_hosts.SshTest):
    def assert_placed(self, run, hosts):
        self.assert_succeeds(run)
        self.assertEqual(run.lines(), [f"{rank} host{host}" for rank, host in enumerate(hosts)])

    def mpiexec(self, *line, **keywords):
        return self.start_command(SLUICE.with_name("mpiexec"), *line, *WHERE, **keywords)

    def test_the_main_job_runs_on_uneven_hosts(self):
        self.assert_succeeds(self.start("-n", 8, "--hosts", f"{A}:1,{B}:5,{C}:2", "--report",
                                        "report", BUILD / "bench/main_job", "--steps", 5))
        self.assertEqual((self.report()["nodes"], self.report()["exit_code"]), (3, 0))
        self.assertGreater(self.report()["bytes_delivered"], 0)

    def test_ranks_fill_the_slots_in_order_and_more_are_shared_in_proportion(self):
        for ranks, hosts, places in ((3, f"{A}:1,{B}:4,{C}", "011"), (6, f"{A},{B}:2", "001111"),
                                     (4, f"{C},{B},{A}", "2210")):
            self.assert_placed(self.start("-n", ranks, "--hosts", hosts, *WHERE), places)

    def test_mpiexec_takes_the_host_options_of_both_peers(self):
        (self.directory / "hosts").write_bytes(f"\ufeff{A} slots=2\r\n\r\n{C}:1 # x\r\n".encode())
        for line, places in ((("-f", "hosts"), "002"), (("--hostfile", "hosts", "-np", 2), "00"),
                             (("-hosts", f"{A},{B}", "-ppn", 2), "0011"),
                             (("-H", f"{A},{B},{C}", "-N", 2, "-n", 3), "001")):
            self.assert_placed(self.mpiexec(*line), places)

    def test_a_schedulers_list_is_used(self):
        (self.directory / "pbs").write_text(f"{A}\n{A}\n{B}\n")
        (self.directory / "pods").write_text(f"{A} slots=2\n{B} slots=1\n")
        for variable in ({"PBS_NODEFILE": "pbs"}, {"LSB_MCPU_HOSTS": f"{A} 2 {B} 1"},
                         {"OMPI_MCA_orte_default_hostfile": "pods"}):
            self.assert_placed(self.mpiexec(env=variable), "001")

    def test_the_fronts_own_host_needs_no_login(self):
        self.assert_sums([self.start("-n", 4, "--hosts", f"localhost,{A}", subject(), "sum")], 4)
        self.assert_sums([self.start("-n", 4, "--hosts", f"{A},localhost", subject(), "sum")], 4)

    def test_arguments_variables_and_the_directory_arrive_unchanged(self):
        text = "a 'b' \"c\" $(d) `e`; \\\n*"
        run = self.spread("-n", 1, "sh", "-c", 'printf "%s|%s|%s" "$0" "$TEXT" "$(pwd)"', text,
                          env={"TEXT": text})
        self.assert_succeeds(run)
        self.assertEqual(run.out, f"{text}|{text}|{self.directory}")

    def test_a_host_that_cannot_be_reached_is_named_and_nothing_runs(self):
        self.plug(1, "out")
        self.assert_fatal(self.spread("-n", 3, "touch", "ran"), f"({B})", "ssh exited", code=1)
        self.assertFalse((self.directory / "ran").exists())

    def test_a_hosts_name_is_never_an_option_of_ssh(self):
        self.assert_refused(self.start("-n", 1, "--hosts=-V", "true"), "-V")

    def test_a_missing_program_is_named_with_its_host(self):
        self.assert_fatal(self.spread("-n", 3, "./missing"), "(host", "not found", code=127)

    def test_links_keep_to_the_chosen_subnet_and_ports(self):
        run = self.spread("-n", 3, "--interface", network.SUBNET, "--first-port", 7000,
                          subject(), "until", "stop")
        run.wait_ready(3)
        self.assertIn(":7000 ", network.run("ss", "-Hltn"))
        self.assertIn(f"{B}:7000 ", network.run(*self.network.on(1), "ss", "-Hltn"))
        (self.directory / "stop").touch()
        self.assert_sums([run], 3)

    def test_links_keep_to_mpichs_range_of_ports(self):
        run = self.spread("-n", 3, subject(), "until", "stop",
                          env={"MPIEXEC_PORT_RANGE": "7100:7109"})
        run.wait_ready(3)
        self.assertIn(":7100 ", network.run("ss", "-Hltn"))
        self.assertIn(f"{B}:7100 ", network.run(*self.network.on(1), "ss", "-Hltn"))
        (self.directory / "stop").touch()
        self.assert_sums([run], 3)

    def test_a_range_of_ports_that_is_malformed_or_full_starts_nothing(self):
        for ports in "7100", "7109:7100", "0:9", "1:70000":
            run = self.spread("-n", 3, "touch", "ran", env={"MPICH_PORT_RANGE": ports})
            self.assert_refused(run, "MPICH_PORT_RANGE")
        run = self.start("-n", 2, "--hosts", f"localhost,{A}", "touch", "ran",
                         env={"MPICH_PORT_RANGE": "7100:7100"})
        self.assert_fatal(run, "no port up to 7100", code=1)
        self.assertFalse((self.directory / "ran").exists())

    def test_other_mpis_variables_for_ssh_are_honoured(self):
        """The options lead to another host than the one that is named."""
        elsewhere = f"-o HostName={C}"
        (script := self.directory / "login").write_text(f'#!/bin/sh\nexec ssh {elsewhere} "$@"\n')
        script.chmod(0o755)
        for variables, host in (
            ({"HYDRA_LAUNCHER_EXTRA_ARGS": elsewhere}, "2"),
            ({"HYDRA_LAUNCHER": "rsh", "HYDRA_LAUNCHER_EXEC": str(script)}, "2"),
            ({"I_MPI_HYDRA_BOOTSTRAP_EXEC_EXTRA_ARGS": elsewhere}, "2"),
            ({"OMPI_MCA_plm_rsh_args": elsewhere}, "2"),
            ({"HYDRA_LAUNCHER_EXTRA_ARGS": elsewhere, "SLUICE_SSH": "ssh"}, "0"),
            ({"HYDRA_BOOTSTRAP": "slurm", "HYDRA_LAUNCHER_EXTRA_ARGS": "--external-launcher"}, "0"),
        ):
            self.assert_placed(self.mpiexec("-hosts", A, env=variables), host)

    def test_slurms_option_for_srun_is_not_given_to_ssh(self):
        variables = {"I_MPI_HYDRA_BOOTSTRAP": "ssh",
                     "I_MPI_HYDRA_BOOTSTRAP_EXEC_EXTRA_ARGS": "--external-launcher"}
        self.assert_placed(self.mpiexec("-hosts", A, env=variables), "0")

    def test_other_mpis_ways_to_log_in_that_we_lack_are_refused(self):
        for variables in ({"HYDRA_LAUNCHER": "fork"}, {"OMPI_MCA_plm_rsh_agent": "ssh : rsh"},
                          {"HYDRA_BOOTSTRAP": "slurm", "HYDRA_LAUNCHER_EXTRA_ARGS": "--uid=x"}):
            self.assert_refused(self.mpiexec("-hosts", A, env=variables), "SLUICE_SSH")


class Running(ssh_hosts.SshTest):
    def test_exit_codes_are_those_of_one_machine(self):
        self.assertEqual(self.spread("-n", 3, subject(), "return", 5).code, 5)
        self.assert_fatal(self.spread("-n", 3, subject(), "abort", 42), "rank 2", code=42)
        self.assert_fatal(self.spread("-n", 3, subject(), "crash"), "SIGKILL", code=137)

    def test_ctrl_c_ends_the_job(self):
        run = self.spread("-n", 3, "--grace", 600, subject(), "stubborn")
        run.wait_ready(3)
        os.killpg(run.pid, signal.SIGINT)
        self.assert_fatal(run, "interrupted by SIGINT", code=130)

    def test_sigterm_lets_the_ranks_write_a_checkpoint(self):
        run = self.spread("-n", 3, subject(), "checkpoint")
        run.wait_ready(3)
        os.kill(run.pid, signal.SIGTERM)
        self.assertEqual((run.code, len(run.lines("checkpoint"))), (143, 3), run.err)
        self.assertIn("ended in good order", run.err)

    def test_input_and_output_pass_unchanged_though_their_connections_are_reset(self):
        data = random.Random(1).randbytes(4 << 20)
        (self.directory / "in").write_bytes(data)
        with open(self.directory / "in") as source:
            run = self.spread("-n", 3, "cat", stdin=source, stdout=subprocess.PIPE)
        got = b""
        while piece := run.process.stdout.read(1 << 20):
            got += piece
            network.run("nft", "-f", "-", script="""table inet resets { chain input {
                type filter hook input priority 0; meta l4proto tcp reject with tcp reset; }; }""")
            time.sleep(1.5)
            network.run("nft", "delete", "table", "inet", "resets")
        run.process.stdout.close()
        self.assertEqual((run.code, got == data), (0, True), run.err)

    def test_the_job_outlives_its_ssh_connections_and_a_short_cut(self):
        run = self.spread("-n", 3, subject(), "until", "stop")
        run.wait_ready(3)
        processes.send_signal([pid for pid, name in self.processes().items() if name == "ssh"],
                              signal.SIGKILL)
        self.plug(1, "out")
        (self.directory / "stop").touch()
        time.sleep(9)
        self.plug(1, "in")
        self.assert_sums([run], 3)

    def test_the_job_outlives_a_long_cut_of_its_front(self):
        run = self.spread("-n", 3, subject(), "until", "stop")
        run.wait_ready(3)
        network.run("nft", "-f", "-", script="""table inet deaf { chain input {
            type filter hook input priority 0; drop; }; }""")
        wait_until(lambda: "no machine can be heard" in run.err, "a line")
        network.run("nft", "delete", "table", "inet", "deaf")
        (self.directory / "stop").touch()
        self.assert_late_sums([run], 3)

    def test_the_ranks_get_their_error_if_the_front_is_killed(self):
        run = self.spread("-n", 3, subject(), "survive", self.directory)
        run.wait_ready(3)
        os.kill(run.pid, signal.SIGKILL)
        wait_until(lambda: len(list(self.directory.glob("survived.*"))) == 3, "the survivors")

    def test_a_front_that_dies_after_sigterm_leaves_the_ranks_their_grace_and_the_report(self):
        script = f"trap '' TERM; exec {subject()} until stop"
        for restarts in 0, 1:
            run = self.spread("-n", 3, "--grace", 600, "--restarts", restarts, "sh", "-c", script)
            run.wait_ready(3)
            os.kill(run.pid, signal.SIGTERM)
            wait_until(lambda err=run.files[1]: "SIGTERM" in err.read_text(), "the signal")
            time.sleep(1)
            os.kill(run.pid, signal.SIGKILL)
            time.sleep(14)
            (self.directory / "stop").touch()
            wait_until((self.directory / "report").exists, "the report")
            self.assertEqual(self.report()["exit_code"], 1)
            self.assertIn("the ranks have finished", self.report()["fatal_error"])
            (self.directory / "stop").unlink()

    def test_a_lost_machine_gives_exit_code_75_and_is_named_in_the_report(self):
        run = self.spread("-n", 3, subject(), "until", "stop")
        run.wait_ready(3)
        self.power_off(1)
        self.assert_fatal(run, f"machine 1 ({B})", code=75)
        self.assertEqual(self.report()["lost_machines"], [{"machine": 1, "host": B, "attempt": 0}])
