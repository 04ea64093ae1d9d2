"""A job in a Slurm allocation outlives a lost node: with a spare, or by being requeued."""

import os
import re
import signal

import network
import processes
import slurm
from harness import subject, wait_until
from job_test import SLUICE, SOURCE


class Restarts(slurm.SlurmTest):
    def test_the_last_node_is_the_spare(self):
        script = (f"[ $SLUICE_ATTEMPT = 0 ] && exec {subject()} until never; "
                  f"echo on $PMI_RANK $SLURMD_NODENAME; exec {subject()} sum")
        run = self.start_command("salloc", "--quiet", "-N", 3, SLUICE, "run", "-n", 2,
                                 "--restarts", 1, "--spares", 1, "sh", "-c", script)
        keeper = processes.Pid(processes.status(run.wait_ready(2)[0][1])["PPid"])
        victims = [keeper, *processes.descendants(keeper)]
        for number in signal.SIGSTOP, signal.SIGKILL:
            processes.send_signal(victims, number)
        self.assertEqual((run.code, run.lines("on ")), (0, ["on 0 node10", "on 1 node09"]), run.err)
        wait_until(lambda: not self.processes(), "the job to end")

    def test_the_manuals_script_is_requeued(self):
        manual = (SOURCE / "docs/restarts.md").read_text()
        script = re.search(r"```sh\n(.*?)```", manual, re.DOTALL)[1]
        (self.directory / "script").write_text(script.replace("=512", "=3").replace("4096", "3"))
        program = self.directory / "migrate"
        program.write_text(f'#!/bin/sh\n[ "$SLURM_RESTART_COUNT" ] && exec {subject()} sum\n'
                           f"[ $PMI_RANK = 1 ] && kill -9 $PPID\nexec {subject()} until never\n")
        program.chmod(0o755)
        run = self.start_command("sbatch", "--parsable", "-o", "log", "script",
                                 env={"PATH": f"{SLUICE.parent}:{os.environ['PATH']}"})
        self.assert_succeeds(run)
        job = run.out.strip()

        def is_in(state):
            shown = network.run("scontrol", "show", "job", job)
            return f"JobState={state}" in shown and "Restarts=1" in shown

        wait_until(lambda: is_in("PENDING"), "the job to be requeued")
        network.run("scontrol", "update", f"JobId={job}", "StartTime=now+2")
        wait_until(lambda: is_in("COMPLETED"), "its second run")
        self.assertEqual((self.directory / "log").read_text().count("of 3: sum 3"), 3)
