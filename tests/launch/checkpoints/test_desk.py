"""What the launcher and the library tell each other about signals and spares."""

# Each test runs by itself.

import signal

import processes
import ssh_hosts
from checkpoints.rig import SAVER, SaverTest
from harness import wait_until


class OnOneHost(SaverTest):
    def test_a_sigterm_that_only_the_ranks_get_is_no_success(self):
        for nodes in 1, 4:
            run = self.saver(nodes=nodes, UNTIL="stop", EVERY=0, HANDLES=1, fresh=1)
            self.wait_for("resumed")
            processes.send_signal(self.ranks().values(), signal.SIGTERM)
            self.assertEqual(run.code, 143, run.err)
            self.assertIn("ended in good order", run.err)

    def test_a_notice_after_the_loss_of_the_last_spare_brings_a_last_commit(self):
        job = {"UNTIL": "stop", "EVERY": 0, "shared": self.directory / "shared", "interval": 600}
        run = self.saver("--restarts", 1, "--spares", 1, "--grace", 600, **job)
        self.wait_for("resumed")
        agents = [processes.status(pid)["PPid"] for pid in self.ranks().values()]
        busy = {int(processes.status(agent)["PPid"]) for agent in agents}
        processes.send_signal([pid for pid, name in self.processes().items()
                               if name == "sluice-keeper" and pid not in busy], signal.SIGKILL)
        wait_until(lambda: "has 0 left" in run.err, "the spare's loss")
        before = len(self.events("committed"))
        processes.send_signal(self.ranks().values(), signal.SIGUSR1)
        self.wait_for("committed", before + 4)  # the first is shared in any case
        self.give_notice(0)
        self.assertEqual(run.code, 75, run.err)
        committed = self.steps("committed")[-1]
        self.wipe("machine-*")
        (self.directory / "stop").touch()
        run = self.saver(**job)
        self.assertEqual((run.code, self.steps("resumed")), (0, [committed]), run.err)


class OverSsh(SaverTest, ssh_hosts.SshTest):
    def test_a_shutdown_just_after_the_ranks_end_reruns_nothing(self):
        script = f"{SAVER} || exit; (trap '' TERM; until [ -e go ]; do sleep 0.1; done) &"
        run = self.spread("-n", 2, "--restarts", 1, "--spares", 1, "--grace", 600,
                          "sh", "-c", script, env=self.variables(UNTIL="stop"))
        self.wait_for("resumed", 2)
        wrapper = processes.status(self.ranks()[1])["PPid"]
        ours = [pid for pid, name in self.processes_on(1).items() if name.startswith("sluice")]
        (self.directory / "stop").touch()
        wait_until(lambda: not processes.status(wrapper), "the rank's end")
        processes.send_signal(ours, signal.SIGTERM)
        (self.directory / "go").touch()
        self.assertEqual((run.code, self.report()["attempts"]), (0, 1), run.err)
