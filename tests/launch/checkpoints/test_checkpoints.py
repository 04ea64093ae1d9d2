"""libsluice-checkpoint, in whole jobs."""
# Each test runs by itself.

import os
import shutil
import signal
import subprocess
import sys

import network
import processes
import ssh_hosts
from checkpoints.rig import SAVER, SaverTest
from harness import SECRET, wait_until
from job_test import BUILD, SANITIZED, SLUICE, free_port

SPARES = ("--restarts", 3, "--spares", 3)


class Reruns(SaverTest):
    def test_a_finished_job_leaves_nothing_and_says_nothing(self):
        for _ in range(2):
            run = self.saver(BYTES=3_000_000, ranks=7, fresh="")
            self.assert_finishes(run, [0], ranks=7)
            self.assertEqual((run.err, os.listdir(self.directory / "local")), ("", []))

    def test_an_unfinished_job_keeps_one_private_checkpoint_and_resumes(self):
        self.leave_checkpoint()
        self.assertEqual({path.name.split("-")[0] for path in self.stored("*/[0-9]*")}, {"3"})
        self.assertEqual(self.stored("*")[0].parent.stat().st_mode & 0o777, 0o700)
        run = self.saver()
        self.assert_finishes(run, [3])
        self.assertIn("resuming from checkpoint 3 of an earlier run", run.err)

    def test_another_job_neither_gets_nor_removes_it(self):
        self.leave_checkpoint()
        run = self.saver(arguments=["other"])
        self.assert_finishes(run, [0])
        self.assertIn("is that of another command line", run.err)
        self.assert_finishes(self.saver("--env", "SHOT=2"), [0])
        self.assert_finishes(self.saver("--job-name", "other"), [0])
        with open(__file__) as other_input:
            run = self.start(
                "-n", 4, "--local-nodes", 4, SAVER, env=self.variables(), stdin=other_input
            )
        self.assert_finishes(run, [0])
        self.assert_finishes(self.saver(), [3])

    def test_a_rerun_that_has_not_asked_to_resume_is_refused_and_keeps_the_checkpoint(self):
        self.leave_checkpoint(SHOT=1)
        cause = "an earlier run of this command has left checkpoint 3"
        run = self.saver(SHOT=2, fresh="")
        self.assert_restore_fails(run, cause)
        self.assertRegex(run.err, "FRESH=0.*FRESH=1")
        restarted = self.saver(*SPARES, SHOT=2, fresh="", FAULT_0="restore 0 0 1 0")
        self.assertEqual((restarted.code, self.events("resumed")), (4, []), restarted.err)
        self.assertIn(cause, restarted.err)
        self.assert_finishes(self.saver(SHOT=1, fresh=0), [3])
        self.assert_finishes(self.saver(SHOT=2, fresh=""), [0])

    def test_the_same_job_twice_at_once_is_refused(self):
        first = self.saver(UNTIL="stop", EVERY=3, shared="far")
        self.wait_for("running")
        for where in {}, {"local": "elsewhere", "shared": "far"}:
            second = self.saver(**where)
            self.assertEqual(second.code, 4)
            self.assertIn("another run of this command", second.err)
        (self.directory / "stop").touch()
        self.assertEqual(first.code, 0)

    def test_ranks_on_other_machines_get_their_files(self):
        self.leave_checkpoint(ranks=6, nodes=6)
        self.leave_checkpoint(4, ranks=6, nodes=2)
        self.assertEqual((self.steps("resumed"), len(self.stored("*"))), ([3], 2))
        self.leave_checkpoint(5, ranks=6, nodes=1)
        self.assert_finishes(self.saver(ranks=6, nodes=5), [5], ranks=6)

    def test_another_number_of_ranks_is_refused_unless_asked_to_start_afresh(self):
        self.leave_checkpoint()
        self.assert_restore_fails(self.saver(ranks=5), "written by 4 ranks", ranks=5)
        run = self.saver(*SPARES, ranks=5, fresh=1, FAULT_0="commit3 0 1 1 1")
        self.assert_finishes(run, [0, 2], ranks=5)

    def test_bad_settings_are_named(self):
        for name, value in ("interval", "soon"), ("share_every", -1), ("fresh", "yes"):
            self.assert_restore_fails(self.saver(**{name: value}), f"{name.upper()} must be")
        self.assert_restore_fails(self.saver(shared="not/mounted"), "No such file")

    def test_a_run_that_never_committed_does_not_outrank_a_checkpoint(self):
        self.leave_checkpoint()
        (self.directory / "local").rename(self.directory / "first")
        self.leave_checkpoint(1, MISTAKE="removed", MISTAKE_AT=1)
        self.wipe("machine-[012]")
        for shelf in self.stored("machine-[012]", "first"):
            shelf.rename(self.stored("machine-3")[0].with_name(shelf.name))
        self.assert_finishes(self.saver(), [3])

    def test_an_abandoned_draft_is_removed(self):
        self.leave_checkpoint(2, EVERY=2, MISTAKE="abandoned")
        self.assertEqual(self.events("wrong"), [])


class Damage(SaverTest):
    def flip_a_bit(self, pattern, where="local"):
        path = self.stored(pattern, where)[-1]
        data = bytearray(path.read_bytes())
        data[len(data) // 2] ^= 1
        path.write_bytes(data)

    def test_damaged_pieces_are_replaced_from_their_twins(self):
        self.leave_checkpoint()
        self.flip_a_bit("*/*/rank-0/a/b/field")
        self.flip_a_bit("*/*/rank-1.manifest")
        self.flip_a_bit("*/*/copy-2")
        (self.stored("*/*/rank-3")[0] / "stray").touch()
        run = self.saver()
        self.assert_finishes(run, [3])
        self.assertIn("the checksum of", run.err)

    def test_second_copies_are_made_again_by_the_restore(self):
        self.leave_checkpoint()
        self.wipe("machine-1")
        self.flip_a_bit("*/*/copy-0")
        self.saver(FAULT_0="commit4 0 3 1 1").process.wait()
        self.wipe("machine-0")
        self.assert_finishes(self.saver(), [3])

    def test_with_both_copies_gone_it_refuses_and_keeps_the_rest(self):
        self.leave_checkpoint()
        self.wipe("machine-1")
        self.flip_a_bit("*/*/copy-1")
        self.assert_restore_fails(
            self.saver(), "checkpoint 3 is lost, since no whole copy of rank 1"
        )
        self.assertEqual(len(self.stored("*/*/rank-*.manifest")), 3)

    def test_unreadable_ledgers_are_no_fresh_start(self):
        self.leave_checkpoint()
        for ledger in self.stored("*/ledger-*"):
            ledger.write_text("")
        self.leave_checkpoint(4)
        self.assertEqual(self.steps("resumed"), [3])
        for ledger in self.stored("*/ledger-*"):
            ledger.write_text("")
        self.wipe("*/[0-9]*")
        self.assert_restore_fails(self.saver(), "is damaged")

    def test_a_machine_with_an_old_disk_catches_up(self):
        self.leave_checkpoint(2)
        shutil.copytree(self.stored("machine-0")[0], self.directory / "old", symlinks=True)
        self.leave_checkpoint(4)
        shelf = self.stored("machine-0")[0]
        shutil.rmtree(shelf)
        (self.directory / "old").rename(shelf)
        self.assert_finishes(self.saver(), [4])

    def assert_only_step_2_fails(self, run, cause):
        self.assertEqual(run.code, 3, run.err)
        self.assertEqual([cause in text for _, _, text in self.events("failed")], [True] * 4)
        self.assertEqual((run.err.count(cause), self.steps("committed")), (1, [1]))

    def test_a_bad_draft_fails_the_commit_on_all_ranks(self):
        for mistake, cause in (
            ("open", "still open"),
            ("removed", "No such file"),
            ("pipe", "neither a file"),
        ):
            self.assert_only_step_2_fails(self.saver(MISTAKE=mistake, LEAVE_AT=2), cause)
            self.assert_finishes(self.saver(), [1])

    def test_a_full_disk_fails_the_commit_on_all_ranks(self):
        """The disk fills as the program writes, and then only as the copy arrives."""
        (self.directory / "local").mkdir()
        script = (
            'mount -t tmpfs -o size=8m none local; "$@"; code=$?; '
            'mv record first; MISTAKE= LEAVE_AT= "$@"; mv record second; '
            "mv first record; exit $code"
        )
        for mistake in "huge", "swells":
            run = self.start_command(
                "unshare",
                "-rm",
                "sh",
                "-c",
                script,
                "sh",
                SLUICE,
                "run",
                "-n",
                4,
                "--local-nodes",
                4,
                SAVER,
                env=self.variables(MISTAKE=mistake, LEAVE_AT=2, fresh=0),
            )
            self.assert_only_step_2_fails(run, "No space left")
            (self.directory / "second").replace(self.directory / "record")
            self.assertEqual(
                (self.steps("resumed"), self.steps("committed")), ([1], [2, 3, 4, 5, 6])
            )

    def test_too_little_memory_fails_the_commit_and_kills_nobody(self):
        (self.directory / "local").mkdir()
        (self.directory / "meminfo").write_text("MemAvailable: 4096 kB\n")
        script = 'mount -t tmpfs none local; mount --bind meminfo /proc/meminfo; exec "$@"'
        run = self.start_command(
            *("unshare", "-rm", "sh", "-c", script, "sh"),
            *(SLUICE, "run", "-n", 4, "--local-nodes", 4, SAVER),
            env=self.variables(MISTAKE="swells", LEAVE_AT=2),
        )
        self.assert_only_step_2_fails(run, "needs 5 MiB more of memory, and 4 MiB is left")


class Restarts(SaverTest):
    def test_a_notice_with_no_restart_left_is_a_last_commit(self):
        run = self.saver("--restarts", 1, "--spares", 2, UNTIL="never", EVERY=0, interval=600)
        self.wait_for("running")
        processes.send_signal([self.ranks()[1]], signal.SIGKILL)
        self.wait_for("running", 8)
        self.give_notice(0)
        run.process.wait()
        self.assertIn("will not outlast", run.err)

    def test_a_loss_before_the_first_commit_starts_from_nothing(self):
        run = self.saver(*SPARES, FAULT_0="restore 0 0 1 1", FAULT_1="commit1 0 1 1 1")
        self.assert_finishes(run, [0])

    def test_half_the_machines_at_once(self):
        run = self.saver("--restarts", 3, "--spares", 4, FAULT_0="commit4 0 0 2 1")
        self.assert_finishes(run, [0, 3])
        self.assertEqual(self.stored("*"), [])

    def test_a_job_whose_disks_are_all_wiped_does_not_start_from_nothing(self):
        run = self.saver(*SPARES, UNTIL="never", EVERY=0)
        self.wait_for("running")
        run.process.send_signal(signal.SIGUSR1)
        self.wait_for("committed")
        ranks = list(self.ranks().values())
        processes.send_signal(ranks, signal.SIGSTOP)
        shutil.rmtree(self.directory / "local")
        processes.send_signal(ranks, signal.SIGKILL)
        self.assert_restore_fails(run, "is lost")

    def test_the_only_machine_is_lost(self):
        run = self.saver(*SPARES, nodes=1, FAULT_0="commit4 0 0 1 1")
        self.assert_restore_fails(run, "no machine is left that could tell")
        self.assertEqual(run.err.count("will not outlast this machine"), 1)

    def test_the_only_machine_commits_to_the_shared_folder(self):
        self.assert_finishes(
            self.saver(*SPARES, nodes=1, shared="far", FAULT_0="commit4 0 0 1 1"), [0, 3]
        )

    def test_machines_that_have_joined(self):
        port = free_port()
        variables = {**self.variables(FAULT_0="commit4 3 0 1 1"), "SLUICE_SECRET": SECRET}
        runs = [
            self.start(
                "-n",
                4,
                "--nodes",
                3,
                "--node-id",
                node,
                "--join",
                f"127.0.0.1:{port}",
                "--job-name",
                "test",
                "--restarts",
                1,
                "--spares",
                1,
                SAVER,
                env=variables,
            )
            for node in range(4)
        ]
        self.assertEqual([run.code for run in runs[1:]], [0] * 3, runs[1].err)
        runs[0].process.wait()
        self.assert_finishes(runs[1], [0, 3])
        self.assertEqual(self.stored("machine-*"), [])
        self.assertEqual(len(self.stored("finished-*")), 1)

    def test_machines_that_have_joined_are_one_run(self):
        """So a spare knows the job's own checkpoints, even if no other machine remembers them."""
        job = ("-n", 2, "--nodes", 2, "--join", f"127.0.0.1:{free_port()}", "--job-name", "a")
        program = ("--restarts", 1, "--no-mpi", "sh", "-c", "echo $SLUICE_LAUNCH")
        runs = [
            self.start(*job, "--node-id", node, *program, env={"SLUICE_SECRET": SECRET})
            for node in range(2)
        ]
        self.assertEqual([run.code for run in runs], [0, 0], runs[0].err)
        self.assertRegex(runs[0].out, r"^\w+:\d+$")
        self.assertEqual(runs[0].out, runs[1].out)

    def test_a_spare_that_is_back_with_the_only_copy_is_asked_for_it(self):
        def run_on(disks, **more):
            job = ("-n", 4, "--nodes", 4, "--join", f"127.0.0.1:{free_port()}", "--job-name", "a")
            runs = [
                self.start(
                    *(*job, "--node-id", node, "--restarts", 1, "--spares", 1, SAVER),
                    env=self.variables(local=self.directory / disk, SLUICE_SECRET=SECRET, **more),
                )
                for node, disk in enumerate(disks)
            ]
            return [run.code for run in runs], "".join(run.err for run in runs)

        run_on("abcde", LEAVE_AT=3)
        # Machines 0 and 2 held each other's copies.
        codes, said = run_on("ebfda")
        self.assertEqual(codes, [0] * 5, said)
        self.assertEqual(self.steps("resumed"), [3])

    def test_seeded_losses(self):
        for seed in range(1000, 1003):
            self.lose_machines(seed)


class SharedFolder(SaverTest):
    def test_it_outlives_all_machines_and_keeps_two_checkpoints(self):
        self.leave_checkpoint(5, nodes=1, shared="far")
        self.assertEqual([path.name[:2] for path in self.stored("[0-9]*", "far")], ["4-", "5-"])
        shutil.rmtree(self.directory / "local")
        self.assert_finishes(self.saver(shared="far"), [5])
        self.assertEqual(self.stored("*"), [])
        run = self.saver(shared="far", EVERY=9)
        self.assert_finishes(run, [0])
        self.assertIn("its last run finished", run.err)
        self.assertEqual(len(self.stored("[0-9]*", "far")), 2)
        self.assert_finishes(self.saver(shared="far", nodes=1), [0])
        self.assertEqual(len(self.stored("[0-9]*", "far")), 2)

    def test_every_commit_may_wait_for_it(self):
        run = self.saver(
            "--restarts", 1, "--spares", 3, shared="far", share_every=0, FAULT_0="commit4 0 0 3 1"
        )
        self.assert_finishes(run, [0, 3])

    def test_only_a_named_job_goes_on_from_one_that_has_finished(self):
        for resumed, more in (0, {}), (6, {}), (0, {"fresh": 1}):
            self.assert_finishes(self.saver(shared="far", name="survey", **more), [resumed])

    def test_a_fresh_start_stays_one_when_the_only_machine_is_lost(self):
        self.leave_checkpoint(nodes=1, shared="far")
        faults = {"FAULT_0": "restore 0 0 1 1", "FAULT_1": "commit2 0 0 1 1"}
        shutil.rmtree(self.directory / "local")
        self.assert_finishes(self.saver(*SPARES, nodes=1, shared="far", fresh=1, **faults), [0, 1])

    def test_commits_go_on_while_it_is_out_of_order(self):
        run = self.saver(*SPARES, shared="far", UNTIL="stop", EVERY=0, interval=600)
        self.wait_for("running")
        (self.directory / "far").rename(self.directory / "away")
        (self.directory / "far").touch()
        processes.send_signal([self.ranks()[1]], signal.SIGKILL)
        self.wait_for("running", 8)
        processes.send_signal([self.ranks()[1]], signal.SIGUSR1)
        self.wait_for("committed")
        (self.directory / "stop").touch()
        self.assertEqual(run.code, 0)
        self.assertIn("is not in the shared folder", run.err)

    def test_with_both_copies_gone_it_goes_back_and_says_so(self):
        self.leave_checkpoint(2, shared="far")
        self.saver(shared="far", FAULT_0="commit5 0 1 1 1").process.wait()
        self.wipe("machine-3")
        run = self.saver(shared="far")
        self.assert_finishes(run, [2])
        self.assertRegex(run.err, "checkpoint 4 is lost, since .*; going back to checkpoint 2")

    def test_a_last_commit_that_cannot_get_there_fails(self):
        run = self.saver(shared="far", UNTIL="never", EVERY=0, interval=600)
        self.wait_for("running")
        run.process.send_signal(signal.SIGUSR1)
        wait_until(
            lambda: len(self.stored("*/*.manifest", "far")) == 4, "the copy in the background"
        )
        (self.directory / "far").rename(self.directory / "away")
        (self.directory / "far").touch()
        run.process.terminate()
        self.assertEqual(run.code, 143)
        self.assertEqual(
            ["will not outlast" in text for _, _, text in self.events("failed")], [True] * 4
        )


class Due(SaverTest):
    def running(self, *options, **keywords):
        run = self.saver(*options, **{"UNTIL": "stop", "EVERY": 0, "interval": 600, **keywords})
        self.wait_for("running")
        return run

    def assert_rerun_resumes(self, *options, **keywords):
        last = self.steps("committed")[-1]
        self.assert_finishes(
            self.saver(*options, STEPS=last + 1, **keywords), [last], steps=last + 1
        )

    def test_at_the_interval(self):
        run = self.running(interval="50ms")
        self.wait_for("committed", 12)
        (self.directory / "stop").touch()
        self.assert_succeeds(run)

    def test_on_sigusr1_to_one_rank(self):
        run = self.running()
        self.assertEqual(self.events("committed"), [])
        ranks = list(self.ranks().values())
        for count, pid in enumerate(ranks[:2], 1):
            processes.send_signal([pid], signal.SIGUSR1)
            self.wait_for("committed", 4 * count)
        (self.directory / "stop").touch()
        self.assert_succeeds(run)
        self.assertEqual(len(self.steps("committed")), 2)

    def test_on_sigusr1_before_the_first_call(self):
        self.assert_finishes(self.saver(ASKS_EARLY=1, EVERY=0, interval=600), [0])
        self.assertEqual(self.steps("committed"), [1])

    def test_sigterm_ends_the_job_after_a_last_commit(self):
        run = self.running("--grace", 600)
        run.process.terminate()
        self.assertEqual(run.code, 143, run.err)
        self.assertIn("will not outlast these machines", run.err)
        self.assert_rerun_resumes()

    def test_a_program_that_stops_by_itself_keeps_its_checkpoint(self):
        for number, every in (signal.SIGTERM, 0), (signal.SIGUSR1, 0), (signal.SIGUSR2, 5):
            run = self.running("--grace", 600, HANDLES=1, EVERY=every)
            run.process.send_signal(number)
            self.assertEqual(run.code, 143 if number == signal.SIGTERM else 0, run.err)
            self.assert_rerun_resumes()

    def test_at_the_time_limit_it_reaches_the_shared_folder(self):
        run = self.running("--time-limit", 8, "--grace", 600, shared="far")
        self.assertEqual(run.code, 124, run.err)
        shutil.rmtree(self.directory / "local")
        self.assert_rerun_resumes(shared="far")

    def test_before_slurms_time_limit(self):
        run = self.running(SLURM_JOB_END_TIME=int(subprocess.check_output(["date", "+%s"])) + 12)
        wait_until(lambda: "will not outlast" in run.err, "the last commit")
        (self.directory / "stop").touch()
        self.assertEqual(run.code, 0)

    def test_on_sluice_stop(self):
        run = self.running("--grace", 600)
        self.assert_succeeds(self.start_command(SLUICE, "stop"))
        self.assertEqual(run.code, 143, run.err)
        self.assertIn("will not outlast these machines", run.err)
        self.assert_rerun_resumes()

    def test_a_stop_that_reaches_one_machine_first_is_a_last_commit(self):
        run = self.running(*SPARES, "--grace", 600)
        self.give_notice(0)
        wait_until(lambda: len(self.stored("*/*/*.manifest")) >= 8, "the copies")
        self.give_notice(1, 2, 3)
        run.process.wait()
        self.assertIn("will not outlast", run.err)

    def test_a_machine_and_its_holder_leave_together(self):
        run = self.running(*SPARES, "--grace", 600)
        self.give_notice(0, 2)
        self.wait_for("resumed", 8)
        (self.directory / "stop").touch()
        self.assertEqual(run.code, 0, run.err)
        self.assertEqual(self.steps("resumed"), [0, self.steps("committed")[0]])
        self.assertNotIn("will not outlast", run.err)


FORTRAN = """program saves
  use mpi
  use sluice_checkpoint
  character(4096) :: folder
  logical :: due
  integer :: rank, error, unit
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call sluice_checkpoint_restore(folder, error)
  if (folder /= '') then
    open(newunit=unit, file=trim(folder) // '/rank', action='read')
    read(unit, *) rank
    print '(a, i0)', 'back ', rank
  else
    call sluice_checkpoint_due(due, error)
    call sluice_checkpoint_begin(folder, error)
    open(newunit=unit, file=trim(folder) // '/rank')
    if (due) write(unit, *) rank + 10
    close(unit)
    call sluice_checkpoint_commit(error)
  end if
  call MPI_Finalize(error)
end program
"""

C = """#include <mpi.h>
#include <sluice_checkpoint.h>
#include <stdio.h>
int main(void) {
  const char* folder;
  char path[4096];
  int rank, due;
  if (sluice_checkpoint_restore(&folder) == MPI_SUCCESS) return 1;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (sluice_checkpoint_commit() == MPI_SUCCESS || sluice_checkpoint_restore(&folder)) return 1;
  if (folder) {
    sprintf(path, "%s/rank", folder);
    printf("back %d\\n", fgetc(fopen(path, "r")));
  } else if (!sluice_checkpoint_due(&due) && due && !sluice_checkpoint_begin(&folder)) {
    FILE* file = (sprintf(path, "%s/rank", folder), fopen(path, "w"));
    if (fputc(rank + 10, file) < 0 || fclose(file) || sluice_checkpoint_commit()) return 1;
  }
  return MPI_Finalize();
}
"""

PYTHON = """import ctypes, os, sluice_checkpoint
mpi = ctypes.CDLL("libmpi.so.12")
mpi.MPI_Init(None, None)
try:
    sluice_checkpoint.commit()
except sluice_checkpoint.Error as error:
    cause = str(error)
if folder := sluice_checkpoint.restore():
    print("back", (folder / "rank").read_text())
elif sluice_checkpoint.due() and "begun" in cause:
    (sluice_checkpoint.begin() / "rank").write_text("1" + os.environ["PMI_RANK"])
    sluice_checkpoint.commit()
mpi.MPI_Finalize()
"""


class Languages(SaverTest):
    def assert_resumes(self, source, text, compiler=None):
        if SANITIZED:
            self.skipTest("a sanitized library cannot be loaded by a program that is not")
        (self.directory / source).write_text(text)
        if compiler:
            subprocess.run(
                [BUILD / "bin" / compiler, source, "-lsluice-checkpoint"],
                check=True,
                cwd=self.directory,
            )
        for lines in [], ["back 10", "back 11"]:
            run = self.start(
                "-n",
                2,
                "--local-nodes",
                2,
                *(["./a.out"] if compiler else [sys.executable, "-B", source]),
                env=self.variables(interval=0, shared="far", name=source),
            )
            self.assertEqual((run.code, run.lines()), (0, lines), run.err)

    def test_c(self):
        self.assert_resumes("saves.c", C, "mpicc")

    def test_fortran(self):
        self.assert_resumes("saves.f90", FORTRAN, "mpifort")

    def test_python(self):
        self.assert_resumes("saves.py", PYTHON)


class Drains(SaverTest, ssh_hosts.SshTest):
    HOSTS = 4

    def test_two_drains_lose_no_step_and_use_no_restart(self):
        variables = self.variables(UNTIL="stop", EVERY=0, interval=600)
        run = self.spread("-n", 4, "--restarts", 1, "--spares", 2, SAVER, env=variables)
        for host in 0, 1:
            self.wait_for("resumed", 4 * (host + 1))
            self.assert_succeeds(self.start_command(SLUICE, "drain", network.address(host)))
        self.wait_for("resumed", 12)
        (self.directory / "stop").touch()
        self.assertEqual(run.code, 0, run.err)
        self.assertEqual(self.steps("resumed"), [0, *self.steps("committed")])
        self.assertNotIn("will not outlast", run.err)
