"""A commit succeeds only if a restore of it would."""
# Each test runs by itself.

import fcntl
import itertools
import os
import shutil
import signal
import subprocess
import sys
import threading
import unittest

import network
import processes
import ssh_hosts
from checkpoints.rig import SAVER, SaverTest
from harness import wait_until
from job_test import BUILD, SANITIZED, SLUICE, SOURCE
from open_bug import open_bug

COMMITTER = BUILD / "tests/committer"
UNRECEIVED = "1 of the program's messages have been sent and not received"
# Its first rank on each machine is in rack b if its number is in $B.
IN_RACKS = (
    'case " $B " in *" $PMI_RANK "*) r=b;; *) r=a;; esac; SLUICE_CHECKPOINT_RACK=$r exec "$0"'
)


class Scene:
    def play(self, scene, *options, ranks=2, nodes=2, under=(), wrapper=(), **variables):
        run = self.start_command(
            *(*under, SLUICE, "run", "-n", ranks, "--local-nodes", nodes, *options),
            *(*wrapper, COMMITTER),
            env=self.variables(SCENE=scene, **variables),
        )
        run.process.wait(300)
        run.said = dict(line.split(": ", 1) for line in run.out.splitlines() if ": " in line)
        return run

    def on_small_disk(self, size):
        (self.directory / "local").mkdir(exist_ok=True)
        script = f'mount -t tmpfs -o size={size} none local; exec "$@"'
        return "unshare", "-rm", "sh", "-c", script, "sh"


class Messages(Scene, SaverTest):
    def test_a_commit_fails_while_any_kind_of_message_is_unreceived(self):
        for length, count in ("short", 2 * 8 * 8 + 4), ("long", 2 * 6 * 8 + 4):
            run = self.play(f"messages {length}", under=self.on_small_disk("8m"))
            self.assertEqual((run.code, len(run.said)), (0, count), run.err)
            for name, outcome in run.said.items():
                self.assertIn(
                    UNRECEIVED if name.startswith("early") else "committed", outcome, name
                )

    def test_open_collectives_fail_a_commit_and_windows_are_saved_whole(self):
        run = self.play("other-messages", under=self.on_small_disk("8m"))
        self.assertEqual((run.code, len(run.said)), (0, 5), run.err)
        for name, outcome in run.said.items():
            self.assertIn("collectives" if name.startswith("early") else "committed", outcome, name)
        self.assertIn("saved 1", run.lines())

    def test_a_job_whose_commits_are_all_refused_ends_early(self):
        run = self.play("late-collector 600", "--restarts", 2)
        self.assertEqual(run.code, 1, run.err)
        self.assertRegex(run.err, "commits in a row were refused.*SLUICE_CHECKPOINT_RESENDS=1")
        self.assertNotIn("committed", run.out)

    def test_a_program_that_resends_may_commit(self):
        run = self.play("late-collector 3", resends=1)
        self.assertEqual((run.code, run.lines()), (0, ["step: committed"] * 3), run.err)

    def test_a_rank_that_finalizes_in_place_of_its_commit_ends_the_job(self):
        for rank in 0, 1:
            run = self.play(f"leaves-early {rank}")
            self.assertEqual(run.code, 1, run.err)
            self.assertIn(f"rank {rank} has called MPI_Finalize while others commit", run.err)


class Files(Scene, SaverTest):
    def test_links_hold_in_another_folder_or_are_refused(self):
        (self.directory / "model").write_text("model")
        (self.directory / "disk").mkdir()
        (self.directory / "local").symlink_to("disk")
        run = self.play("links", UNFINISHED=1)
        self.assertEqual(run.said["good"], "committed")
        for name in "older", "scratch", "other's":
            self.assertIn("will not be there at a restore", run.said[name])
        (self.directory / "moved").mkdir()
        (self.directory / "disk").rename(self.directory / "moved/disk")
        run = self.play("links", local=self.directory / "moved/disk")
        inside = [f"{name} good" for name in ("resumed", "whole", "a/whole", "real", "round")]
        self.assertEqual(run.out.splitlines(), [*inside, "out model", "out-by-dots model"], run.err)

    def test_a_save_that_has_filled_the_disk_is_refused_though_it_has_room_again(self):
        run = self.play("filled-disk", under=self.on_small_disk("4m"))
        self.assertIn("No space left", run.said["cut-short"])
        self.assertEqual((run.code, run.said["first"], run.said["last"]), (0, *["committed"] * 2))

    def test_a_file_that_was_only_moved_into_the_folder_has_filled_no_disk(self):
        run = self.play("moved-file", ranks=1, nodes=1, under=self.on_small_disk("4m"))
        self.assertEqual(run.said, {"moved": "committed"}, run.err)

    def test_a_copy_over_the_limit_on_files_fails_the_commit_and_kills_nobody(self):
        run = self.play("file-size-limit")
        self.assertEqual((run.code, run.said.get("one")), (0, "committed"), run.err)
        self.assertIn("ulimit -f", run.said["two"])

    def test_what_a_reader_has_left_among_the_files_is_no_damage(self):
        self.play("plain", UNFINISHED=1)
        self.wipe("machine-1")
        (own,) = self.stored("machine-0/*/rank-0")
        (own / ".lock").touch()
        os.mkfifo(own / "pipe")
        run = self.play("look")
        self.assertEqual((run.code, run.lines()), (0, ["1", "resumed plain"]), run.err)

    def test_a_file_with_a_lease_is_waited_for(self):
        self.play("plain", UNFINISHED=1, shared="far")
        shutil.rmtree(self.directory / "local")
        files = [self.enterContext(path.open()) for path in self.stored("*/copy-?", "far")]
        self.assertEqual(len(files), 2)

        def give_up_when_asked(file):
            wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "a reader")
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)

        signal.signal(signal.SIGIO, signal.SIG_IGN)
        for file in files:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            threading.Thread(target=give_up_when_asked, args=[file], daemon=True).start()
        run = self.play("look", shared="far")
        self.assertEqual((run.code, run.lines()), (0, ["1", "resumed plain"]), run.err)

    def test_a_local_disk_is_synced(self):
        synced = {line.split()[1] for line in self.play("syncs").lines("synced ")}
        self.assertLess({"state", "rank-0", "rank-1", "copy-0", "copy-1", "machine-0"}, synced)


class Signals(Scene, SaverTest):
    def test_any_that_the_program_has_heard_keeps_the_copies(self):
        for name in "USR1", "USR2", "INT", "HUP", "QUIT", "XCPU":
            number = int(getattr(signal, "SIG" + name))
            run = self.play(f"signal {number}", name=name)
            self.assertIn("may have stopped early, so checkpoint 4 stays", run.err, name)
            self.assertIn("resumed after", self.play("look", name=name).lines(), name)

    def test_the_programs_handlers_miss_none(self):
        for name in "USR1", "USR2", "TERM", "INT":
            run = self.play(f"own-handlers {int(getattr(signal, 'SIG' + name))}", name=name)
            self.assertIn("heard 3", run.lines(), name)


class Placement(Scene, SaverTest):
    def holders(self):
        """{rank: the machines that have its files, or a copy}"""
        found = {}
        for path in self.stored("machine-*/*/*.manifest"):
            found.setdefault(int(path.stem[5:]), set()).add(int(path.parts[-3][8:]))
        return found

    def test_a_small_rack_holds_the_copies_of_a_large_one(self):
        run = self.play(
            "plain", ranks=4, nodes=4, wrapper=("sh", "-c", IN_RACKS), B=2, UNFINISHED=1
        )
        self.assertEqual(self.holders(), {0: {0, 2}, 1: {1, 2}, 2: {0, 2}, 3: {2, 3}}, run.err)
        self.assertNotIn("one rack", run.err)

    def test_a_small_rack_without_room_is_told_and_commits_go_on(self):
        run = self.start_command(
            *self.on_small_disk("19m"),
            *(SLUICE, "run", "-n", 4, "--local-nodes", 4, "sh", "-c", IN_RACKS, SAVER),
            env=self.variables(B=2, BYTES=1 << 20, STEPS=3),
        )
        run.process.wait()
        self.assertEqual(self.steps("committed"), [1, 2, 3], run.err)
        self.assertIn("the other racks lack the room", run.err)

    def test_a_notice_leaves_two_copies_on_machines_that_stay(self):
        run = self.saver("--grace", 600, "--restarts", 1, UNTIL="never", EVERY=0, interval=600)
        self.wait_for("running")
        self.give_notice(0, 2)
        self.wait_for("committed")
        staying = {rank: machines & {1, 3} for rank, machines in self.holders().items()}
        self.assertEqual(staying, dict.fromkeys(range(4), {1, 3}))
        run.process.wait()

    def test_a_last_commit_with_a_shared_folder_moves_only_what_would_have_no_copy(self):
        run = self.saver(
            "--grace", 600, "--restarts", 1, UNTIL="never", EVERY=0, interval=600, shared="far"
        )
        self.wait_for("running")
        self.give_notice(0, 2, 3)
        self.wait_for("committed")
        self.assertEqual(self.holders(), {0: {0, 1, 2}, 1: {1, 3}, 2: {0, 1, 2}, 3: {1, 3}})
        self.assertEqual(len(self.stored("*/*.manifest", "far")), 4)
        run.process.wait()

    def test_a_last_commit_whose_copies_cannot_be_moved_is_still_shared(self):
        run = self.start_command(
            *self.on_small_disk("9m"),
            *(SLUICE, "run", "-n", 4, "--local-nodes", 4, "--grace", 600, "--restarts", 1, SAVER),
            env=self.variables(UNTIL="never", EVERY=0, interval=600, shared="far", BYTES=1 << 20),
        )
        self.wait_for("running")
        self.give_notice(0, 2, 3)
        run.process.wait()
        self.assertEqual((len(self.events("committed")), self.events("failed")), (4, []), run.err)
        self.assertEqual(len(self.stored("*/*.manifest", "far")), 4)


class SharedFolder(Scene, SaverTest):
    def assert_outlasts(self, run, resumed=()):
        steps = [f"step{step}: committed" for step in range(3)]
        self.assertEqual((run.code, run.out.splitlines()), (3, [*resumed, *steps]), run.err)
        self.assertIn("far has not answered", run.err)

    def test_one_that_hangs_holds_up_no_first_commit(self):
        self.assert_outlasts(self.play("hang 0", shared="far", UNFINISHED=1))

    def test_one_that_hangs_holds_up_no_end(self):
        self.assert_outlasts(self.play("hang 2", shared="far", UNFINISHED=1))

    def test_one_that_hangs_holds_up_no_rerun_that_has_its_local_copies(self):
        self.play("plain", shared="far", UNFINISHED=1)
        (self.directory / "hang").touch()
        self.assert_outlasts(self.play("hang 9", shared="far", UNFINISHED=1), ["resumed plain"])

    def test_one_that_hangs_fails_a_commit_that_must_get_there(self):
        run = self.play("hang 1", shared="far", share_every=0, UNFINISHED=1)
        self.assertEqual((run.code, run.said["step0"]), (3, "committed"), run.err)
        self.assertIn("has not answered", run.said["step1"])

    def test_a_spare_that_sees_another_folder_fails_only_the_last_commit(self):
        (self.directory / "nfs").mkdir()
        (self.directory / "bare").mkdir()
        unmounted = (
            '[ $SLUICE_ATTEMPT$PMI_RANK = 10 ] || exec "$0"; '
            'exec unshare -cm --keep-caps sh -c \'mount --bind bare nfs && exec "$0"\' "$0"'
        )
        run = self.start(
            *("-n", 4, "--local-nodes", 4, "--restarts", 1, "--spares", 1, "--grace", 600),
            *("sh", "-c", unmounted, SAVER),
            env=self.variables(shared="nfs/far", UNTIL="never", EVERY=0, interval=600),
        )
        self.wait_for("running")
        self.give_notice(0)
        self.wait_for("resumed", 8)
        os.kill(self.ranks()[1], signal.SIGUSR1)
        self.wait_for("committed", 8)
        run.process.terminate()
        self.assertEqual(run.code, 143, run.err)
        failures = ["will not outlast" in text for _, _, text in self.events("failed")]
        self.assertEqual(failures, [True] * 4, run.err)


LOADS_FOR_EVER = "sh", "-c", '[ $SLUICE_ATTEMPT = 0 ] && exec "$0"; touch loading; exec sleep 600'


class Stops(SaverTest):
    def leave_after_a_shared_commit(self, *command, grace=600):
        """The next commit is not the shared folder's turn."""
        run = self.start(
            *("-n", 4, "--local-nodes", 4, "--restarts", 1, "--spares", 1, "--grace", grace),
            *command,
            env=self.variables(shared="far", UNTIL="never", EVERY=0, interval=600),
        )
        self.wait_for("running")
        run.process.send_signal(signal.SIGUSR1)
        wait_until(lambda: len(self.stored("*/*.manifest", "far")) == 4, "the first copy")
        self.give_notice(0)
        self.wait_for("committed", 8)
        return run

    def assert_last_commit_is_shared(self, run):
        run.process.terminate()
        self.assertEqual(run.code, 143, run.err)
        self.assertEqual(len(self.stored("2-*/*.manifest", "far")), 4, "the last commit is local")

    def test_a_stop_before_the_next_restore_is_shared(self):
        run = self.leave_after_a_shared_commit(*LOADS_FOR_EVER, SAVER)
        wait_until((self.directory / "loading").exists, "the next attempt")
        self.assert_last_commit_is_shared(run)
        shutil.rmtree(self.directory / "local")
        (last,) = self.steps("committed")[-1:]
        rerun = self.start(
            *("-n", 4, "--local-nodes", 4, *LOADS_FOR_EVER, SAVER),
            env=self.variables(shared="far", STEPS=last),
        )
        self.assert_finishes(rerun, [last], steps=last)

    def check_ranks_that_are_killed_while_they_copy(self, *options):
        """The shared folder's server stands still from before the stop until they are dead."""
        self.need_bindfs()
        script = (
            "mkdir export nfs; bindfs -f export nfs & server=$!; "
            "until mountpoint -q nfs; do sleep 0.05; done; "
            '"$@" & echo $server $! > new; mv new pids; '
            'wait $!; code=$?; kill -9 $server; exit $code'
        )
        run = self.start_command(
            *("unshare", "-m", "sh", "-c", script, "sh"),
            *(SLUICE, "run", "-n", 2, *options, "--grace", 12, SAVER),
            env=self.variables(shared="nfs", UNTIL="never", EVERY=0, interval=600),
        )
        self.wait_for("running", 2)
        wait_until((self.directory / "pids").exists, "the ids")
        server, job = map(int, (self.directory / "pids").read_text().split())
        ranks = list(self.ranks().values())
        os.kill(job, signal.SIGUSR1)
        wait_until(lambda: len(self.stored("*/*.manifest", "export")) == 2, "the first copy")
        threads = os.listdir(f"/proc/{server}/task")
        os.kill(server, signal.SIGSTOP)

        def states(pids):
            return {processes.status(each).get("State", "Z")[0] for each in pids}

        try:
            wait_until(lambda: states(threads) <= {"T", "Z"}, "the server's stop")
            os.kill(job, signal.SIGTERM)
            wait_until(lambda: states(ranks) == {"Z"}, "the end of the grace")
        finally:
            processes.send_signal([server], signal.SIGCONT)
        self.assertEqual(run.code, 143, run.err)
        pieces = self.stored("2-*/*.manifest", "export")
        self.assertEqual(len(pieces), 2, f"the last commit is local: {run.err}")

    def test_so_is_one_whose_ranks_are_killed_while_they_copy(self):
        self.check_ranks_that_are_killed_while_they_copy("--local-nodes", 2, "--restarts", 1)

    @open_bug("grace-that-ends-in-the-copy-shares-nothing", "the last commit is local")
    def test_even_in_a_job_without_keepers(self):
        self.check_ranks_that_are_killed_while_they_copy()

    def test_so_is_one_whose_ranks_use_up_the_grace(self):
        stubborn = LOADS_FOR_EVER[2].replace("touch", "trap '' TERM; touch")
        run = self.leave_after_a_shared_commit("sh", "-c", stubborn, SAVER, grace=12)
        wait_until((self.directory / "loading").exists, "the next attempt")
        self.assert_last_commit_is_shared(run)

    def test_so_is_one_after_a_loss_however_it_is_asked_for(self):
        line = "-n", 2, "--restarts", 1, "--spares", 1, "--grace", 600, *LOADS_FOR_EVER, SAVER
        for is_join, way in itertools.product((False, True), ("stop", "sigterm")):
            with self.subTest(is_join=is_join, way=way):
                for folder in "local", "far", *"abc":
                    shutil.rmtree(self.directory / folder, ignore_errors=True)
                (self.directory / "loading").unlink(missing_ok=True)
                job = {"shared": "far", "UNTIL": "never", "EVERY": 0, "interval": 600}
                if is_join:
                    joined = self.saver_on("abc", "--grace", 600, *LOADS_FOR_EVER, spares=1, **job)
                    runs = joined.runs
                else:
                    runs = [self.start("--local-nodes", 2, *line, env=self.variables(**job))]
                self.wait_for("running", 2)
                os.kill(self.ranks()[0], signal.SIGUSR1)
                wait_until(lambda: len(self.stored("*/*.manifest", "far")) == 2, "the first copy")
                self.wait_for("committed", 2)
                os.kill(self.ranks()[0], signal.SIGUSR1)
                self.wait_for("committed", 4)
                os.kill(self.ranks()[1], signal.SIGKILL)
                wait_until((self.directory / "loading").exists, "the next attempt")
                self.assertEqual(self.stored("2-*", "far"), [])
                if way == "stop":
                    self.assertEqual(self.start_command(SLUICE, "stop").code, 0)
                else:
                    processes.send_signal([run.pid for run in runs], signal.SIGTERM)
                for run in runs:
                    run.process.wait(120)
                self.assertEqual(len(self.stored("2-*/*.manifest", "far")), 2, runs[0].err)


class StopsOverSsh(SaverTest, ssh_hosts.SshTest):
    HOSTS = 3

    def test_a_stop_during_a_drain_is_shared(self):
        variables = self.variables(shared="far", UNTIL="never", EVERY=0, interval=600)
        options = ("-n", 4, "--restarts", 1, "--spares", 1, "--grace", 600, "--silence-limit", 120)
        run = self.spread(*options, SAVER, env=variables)
        self.wait_for("running")
        run.process.send_signal(signal.SIGUSR1)
        wait_until(lambda: len(self.stored("*/*.manifest", "far")) == 4, "the first copy")
        held = self.ranks()[3]
        os.kill(held, signal.SIGSTOP)  # so that the drain's commit comes after both
        wait_until(lambda: processes.status(held)["State"][0] == "T", "the rank to stop")
        drain = self.start_command(SLUICE, "drain", network.address(0))
        wait_until(lambda: processes.status(held)["ShdPnd"].endswith("4000"), "the drain")
        self.assertEqual(self.start_command(SLUICE, "stop").code, 0)
        os.kill(held, signal.SIGCONT)
        self.assertEqual(run.code, 143, run.err)
        drain.process.wait()
        self.assertEqual(len(self.stored("2-*/*.manifest", "far")), 4, run.err)


class Python(Scene, SaverTest):
    def setUp(self):
        super().setUp()
        if SANITIZED:
            raise unittest.SkipTest("a sanitized library cannot be loaded by Python")

    def test_it_commits_on_mpich_whichever_is_loaded_first(self):
        load = "mpi = ctypes.CDLL('libmpich.so.12')"
        rest = (
            "mpi.MPI_Init(None, None); text = ctypes.create_string_buffer(8192); "
            "mpi.MPI_Get_library_version(text, ctypes.byref(ctypes.c_int())); "
            "c.restore(); c.begin(); c.commit(); print(text.value[:5].decode()); mpi.MPI_Finalize()"
        )
        module = "import sluice_checkpoint as c"
        for first, second in (load, module), (module, load):
            script = f"import ctypes; {first}; {second}; {rest}"
            run = self.start("-n", 2, "--library", "system", sys.executable, "-B", "-c", script)
            self.assertEqual((run.code, run.lines()), (0, ["MPICH"] * 2), run.err)

    def test_the_shot_farm_goes_on_when_one_rank_cannot_save(self):
        limited = '[ $PMI_RANK = 0 ] || ulimit -f 20; exec "$@"'
        farm = ("/usr/bin/python3", "-B", SOURCE / "examples/shot_farm.py", 8)
        subprocess.run([farm[0], "-c", "import mpi4py, numpy"], check=True)
        run = self.start(
            *("-n", 2, "--local-nodes", 2, "sh", "-c", limited, "sh", *farm),
            env=self.variables(interval=0),
        )
        wait_until(lambda: run.process.poll() is not None or "deadlock" in run.err, "its end")
        self.assertIn("8 shots put the echo", run.out, run.err)
        self.assertIn("sluice_checkpoint_commit failed: rank 1", run.err)
