"""Processes that stop while srun is starting a job."""

import time

import hosted
import slurm
from harness import subject, wait_until


class Slurm(hosted.Starting, slurm.SlurmTest):
    def test_an_agent_outside_slurms_reach_leaves_if_it_has_never_seen_its_rank(self):
        """As when the rank is killed before the agent's first look. Here the task has left already."""
        program = (f"touch apart; while [ -e /proc/$0 ]; do sleep 0.05; done; {subject()} sum & "
                   "until [ -e go ]; do sleep 0.05; done; kill -KILL $!")
        task = (f"[ $PMI_RANK = 1 ] && exec sleep 600; setsid sh -c '{program}' $$ & "
                "until [ -e apart ]; do sleep 0.05; done")
        run = self.launch("ab", "sh", "-c", task, env=hosted.LIBRARY)
        wait_until(self.agents, "the agent")
        time.sleep(1)
        (self.directory / "go").touch()
        self.check(run, "rank 0 ended")
