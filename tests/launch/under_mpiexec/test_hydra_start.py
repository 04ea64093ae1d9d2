"""Processes that stop while MPICH's mpiexec is starting a job."""

import signal
import time

import hosted
import hydra
import processes
from harness import subject, wait_until


class Hydra(hosted.Starting, hydra.HydraTest):
    def test_a_host_prints_one_line_however_slow_the_launcher_is_to_end_the_job(self):
        """The others see the stop a second after rank 0, which has exited by then."""
        script = ("[ $PMI_RANK = 1 ] && kill -STOP $$; [ $PMI_RANK = 0 ] || sleep 1; "
                  f"exec {subject()} sum 2>> errors")
        errors = self.directory / "errors"
        errors.touch()
        run = self.launch("aaaa", "sh", "-c", script, env=hosted.LIBRARY)
        wait_until(lambda: list(self.processes().values()).count("subject") == 3, "the ranks")
        time.sleep(3)
        proxies = [pid for pid, name in self.processes().items() if name == "hydra_pmi_proxy"]
        processes.send_signal(proxies, signal.SIGSTOP)
        wait_until(lambda: "subject" not in self.processes().values(), "the ranks to give up")
        processes.send_signal(proxies, signal.SIGCONT)
        self.assertNotEqual(run.code, 0)
        wait_until(lambda: not self.processes(), "the job to end")
        self.assertRegex(errors.read_text(), r"\Asluice: rank 1 has been stopped[^\n]*\n\Z")
