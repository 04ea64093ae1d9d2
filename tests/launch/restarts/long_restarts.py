"""Real jobs with --restarts under random kills and stops, each checked against its ranks' record.

`make test-restarts` runs it. Even seeds have a front, and odd ones use --join.
"""

import collections
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import processes
import ssh_hosts
from harness import SECRET, LaunchTest, wait_until
from job_test import BUILD, SLUICE
from restarts import test_join_restarts

JOBS, AT_ONCE = 200, 50
RANKS, MACHINES, SPARES = 6, 3, 2


class RandomFaults(LaunchTest):
    def start_job(self, seed, folder):
        places = [("--local-nodes", MACHINES)]
        if seed % 2:
            places = [("--nodes", MACHINES, "--node-id", node, "--job-name", seed,
                       "--join", f"127.0.0.1:{10000 + 50 * seed}")
                      for node in range(MACHINES + SPARES)]
        with self.lock:
            return [self.start_command("env", "-C", folder, SLUICE, "run", "-n", RANKS, *place,
                                       "--restarts", 3, "--spares", SPARES,
                                       BUILD / "tests/attempts", env={"SLUICE_SECRET": SECRET})
                    for place in places]

    def strike(self, roots, dice):
        """Returns what it has done."""
        agents = [pid for root in roots for pid in processes.descendants(root)
                  if processes.status(pid).get("Name") == "sluice-agent"]
        if not agents:
            return "nothing"
        agent = dice.choice(agents)
        keeper = [processes.Pid(processes.status(agent).get("PPid", agent))]
        keeper = [pid for pid in keeper
                  if pid in roots or processes.status(pid).get("Name") == "sluice-keeper"]
        if len(roots) == 1:
            keeper = [pid for pid in keeper if pid not in roots]  # that is the front
        ranks = processes.descendants(agent)
        what, victims = dice.choice([("rank", ranks[:1]), ("agent", [agent]), ("keeper", keeper),
                                     ("machine", [*keeper, agent, *ranks])])
        seconds = dice.choice([None, None, dice.uniform(0, 9), dice.uniform(12, 70)])
        processes.send_signal(victims, signal.SIGSTOP)
        if seconds is None:
            processes.send_signal(victims, signal.SIGKILL)
            return f"kill {what}"
        threading.Timer(seconds, processes.send_signal, (victims, signal.SIGCONT)).start()
        return f"stop {what} {seconds:.0f} s"

    def check_job(self, seed):
        dice, folder = random.Random(seed), self.directory / str(seed)
        folder.mkdir()
        runs = self.start_job(seed, folder)
        roots = [processes.Pid(run.pid) for run in runs]
        wait_until((folder / "record").exists, "the first attempt")
        faults = []
        for _ in range(dice.randint(1, 3)):
            time.sleep(dice.uniform(0, 4))
            faults.append(self.strike(roots, dice))
        codes = [run.process.wait(400) for run in runs]

        story = f"seed {seed}: {faults}, {codes}\n" + "--\n".join(run.err for run in runs)
        rows = [line.split() for line in (folder / "record").read_text().splitlines()]
        self.assertNotIn("wrong", [step for _, _, step in rows], story)
        latest, late_rows = 0, collections.Counter()
        for attempt, rank, _ in rows:
            latest = max(latest, int(attempt))
            late_rows[attempt, rank] += int(attempt) < latest
        self.assertLessEqual(max(late_rows.values(), default=0), 0, story)
        if 0 in codes:
            self.assertEqual(sum(row[::2] == [str(latest), "done"] for row in rows), RANKS, story)
        if len(faults) <= SPARES:
            self.assertIn(0, codes, story)
        return f"{latest + 1} attempts, {'success' if 0 in codes else 'failure'}"

    def test_no_two_attempts_overlap_and_success_is_true(self):
        self.lock = threading.Lock()
        with ThreadPoolExecutor(AT_ONCE) as pool:
            jobs = [pool.submit(self.check_job, seed) for seed in range(JOBS)]
        print(collections.Counter(job.result() for job in jobs if not job.exception()))
        wait_until(lambda: not self.processes(), "all processes to end")
        problems = [str(job.exception()) for job in jobs if job.exception()]
        self.assertEqual(len(problems), 0, "\n\n".join(problems))


class CutsThatNeverHeal(ssh_hosts.HostsTest):
    """A machine that is cut off waits for 10 minutes."""

    HOSTS = test_join_restarts.Losses.HOSTS
    start_host = test_join_restarts.Losses.start_host
    migrate = test_join_restarts.Losses.migrate
    assert_same_image = test_join_restarts.Losses.assert_same_image

    def test_machines_that_stay_cut_off_exit_with_75_and_spare_the_report(self):
        runs = self.migrate()
        for host in 0, 2:
            self.plug(host, "out")
        self.assertEqual([runs[host].process.wait(700) for host in (0, 2)], [75, 75])
        self.assert_same_image([runs[1], *runs[3:]], [0, 2])
