"""A copy goes only by a newer commit of its lineage, by the user, or after an exit code of 0."""
# Each test runs by itself.

import fcntl
import os
import random
import re
import shutil
import signal

import network
import processes
import ssh_hosts
from checkpoints.rig import SAVER, SaverTest
from job_test import HYDRA, SLUICE


class Restores(SaverTest):
    def numbers(self, where):
        return sorted(int(path.name.split("-")[0]) for path in self.stored("*/[0-9]*", where))

    def test_a_rerun_that_commits_nothing_does_not_outrank_a_newer_checkpoint(self):
        """The run between has none, or one, of the hosts that have it."""
        for number, between in enumerate(("efgh", "aefg")):
            job = {"name": number, "shared": "far"}
            self.assertEqual(self.saver_on("abcd", LEAVE_AT=2, **job).code, 3)
            self.assertNotEqual(
                self.saver_on("abcd", "--grace", 1, FAULT_0="commit6 0 0 4 0", **job).code, 0
            )
            run = self.saver_on(between, EVERY=99, FAILS=0, STEPS=0, **job)
            self.assertEqual((run.code, self.steps("resumed")), (1, [2]), run.err)
            self.assertRegex(run.err, "going back to checkpoint 2|any later ones are lost")
            self.assert_finishes(self.saver_on("abcd", **job), [5])

    def test_another_lineage_is_neither_deleted_by_a_restore_nor_by_a_commit_nor_by_the_end(self):
        self.assertEqual(self.saver_on("ab", LEAVE_AT=5).code, 3)
        self.assertEqual(self.saver_on("cd", LEAVE_AT=2).code, 3)
        for number, hosts in enumerate(("ac", "ca")):
            run = self.saver_on(hosts, LEAVE_AT=3 + number)
            self.assertEqual((run.code, self.steps("resumed")), (3, [2 + number]), run.err)
            self.assertIn("checkpoint 5 is passed over", run.err)
        self.assert_finishes(self.saver_on("ac"), [4], ranks=2)
        self.assertEqual((self.numbers("a"), self.numbers("c")), ([5], []))
        self.assert_finishes(self.saver_on("ae"), [5], ranks=2)

    def test_a_second_run_is_refused_whatever_the_order_of_its_hosts(self):
        first = self.saver_on("ab", UNTIL="stop", EVERY=3)
        self.wait_for("running", 2)
        for hosts in "ba", "bc":
            second = self.saver_on(hosts, fresh=1)
            self.assertEqual(second.code, 4)
            self.assertIn("another run of this command", second.err)
        (self.directory / "stop").touch()
        self.assertEqual(first.code, 0)

    def test_a_restart_looks_at_the_other_shelves_of_its_hosts(self):
        """There the copies are until a rerun with the hosts in another order has made new ones."""
        run = self.saver_on("abc", "--grace", 1, spares=1, UNTIL="stop", EVERY=0, interval=600)
        self.wait_for("running", 2)
        processes.send_signal([self.ranks()[0]], signal.SIGUSR1)
        self.wait_for("committed", 2)
        ranks = list(self.ranks().values())
        processes.send_signal(ranks, signal.SIGSTOP)
        for shelf in self.stored("machine-*", "a") + self.stored("machine-*", "b"):
            shelf.rename(shelf.with_name("machine-9"))
        (self.directory / "stop").touch()
        processes.send_signal(ranks, signal.SIGKILL)
        self.assertEqual(run.code, 0, run.err)
        self.assertEqual(self.steps("resumed"), [0, *self.steps("committed")])

    def test_what_was_discarded_stays_so_after_the_fresh_run_has_finished(self):
        self.assertEqual(self.saver_on("ab", LEAVE_AT=3).code, 3)
        self.assert_finishes(self.saver_on("ac", fresh=1), [0], ranks=2)
        self.assert_finishes(self.saver_on("ab"), [0], ranks=2)

    def test_a_fresh_start_does_not_reach_into_a_backup(self):
        self.leave_checkpoint(shared="far", share_every=0)
        shutil.copytree(self.directory / "far", self.directory / "backup")
        self.assertEqual(self.saver(shared="far", fresh=1, EVERY=99, FAILS=0).code, 1)
        run = self.saver(shared="backup")
        self.assertEqual((run.code, len(self.stored("[0-9]*", "backup"))), (4, 2), run.err)
        run = self.saver(shared="backup", resume=re.search(r"RESUME=(\S+)", run.err)[1])
        self.assert_finishes(run, [3])

    def test_drafts_go_before_anything_needs_room(self):
        """The restore is stopped at its first write, by a folder in the way of a rank's files."""
        self.leave_checkpoint(2)
        self.saver("--grace", 1, FAULT_0="commit3 6 0 1 0").process.wait()
        self.assertEqual(len(self.stored("machine-0/3-*")), 1)
        (self.directory / "old").mkdir()
        self.stored("machine-0")[0].rename(self.directory / "old/machine-0")
        self.leave_checkpoint(4)
        place = self.stored("machine-0")[0]
        shutil.rmtree(place)
        (self.directory / "old/machine-0").rename(place)
        (place / self.stored("machine-1/4-*")[0].name).touch()
        self.assertEqual(self.saver().code, 4)
        self.assertEqual([path.name[0] for path in sorted(place.glob("[0-9]*"))], ["2", "4"])

    def test_a_first_draft_that_has_filled_the_disk_goes(self):
        (self.directory / "local").mkdir()
        script = (
            'mount -t tmpfs -o size=2m none local; FAULT_0="commit1 6 0 1 0" "$@"; '
            'cat /dev/zero > $(echo local/*/machine-0/1-*)/rest; : > record; exec "$@"'
        )
        for fresh in "", 1:
            run = self.start_command(
                *("unshare", "-rm", "sh", "-c", script, "sh"),
                *(SLUICE, "run", "-n", 4, "--local-nodes", 4, "--grace", 1, SAVER),
                env=self.variables(fresh=fresh),
            )
            self.assert_finishes(run, [0])
            self.assertIn("No space left", run.err)

    def test_the_remains_of_a_lost_checkpoint_give_way_if_no_commit_would_have_room(self):
        """Checkpoint 2 is shared, and three quarters of checkpoint 4 are left."""
        (self.directory / "local").mkdir()
        script = (
            'mount -t tmpfs -o size=10m none local; LEAVE_AT=2 "$@"; '
            'LEAVE_AT=4 SLUICE_CHECKPOINT_SHARED= "$@"; rm -r local/*/*/4-*/*-1*; : > record; '
            'exec "$@"'
        )
        run = self.start_command(
            *("unshare", "-rm", "sh", "-c", script, "sh"),
            *(SLUICE, "run", "-n", 4, SAVER),
            env=self.variables(name="survey", shared="far", BYTES=1_000_000),
        )
        self.assert_finishes(run, [2])
        self.assertEqual(self.steps("committed"), [3, 4, 5, 6], run.err)
        self.assertIn("what was left of checkpoint 4", run.err)

    def test_half_a_copy_in_the_shared_folder_goes(self):
        self.leave_checkpoint(shared="far", share_every=0)
        self.stored("2-*/copy-1.manifest", "far")[0].unlink()
        self.assertEqual(self.saver(shared="far", EVERY=99, FAILS=0).code, 1)
        self.assertEqual([path.name[0] for path in self.stored("[0-9]*", "far")], ["3"])


class OtherLaunchers(SaverTest):
    def hydra(self, hosts, **variables):
        command = [*HYDRA, "-hosts", hosts, "-n", 4, SAVER]
        return self.start_command(*command, env=self.variables(**variables))

    def finish(self, hosts, *words, **variables):
        command = [*HYDRA, "-hosts", hosts, "-n", 4, SLUICE, "finished", *words]
        return self.start_command(*command, env=self.variables(**variables))

    def test_the_copies_stay_until_the_script_says_that_the_job_has_finished(self):
        for hosts, job in ("a,b", {"name": "survey"}), ("a", {}), ("a,b", {"shared": "far"}):
            for variables, resumed in ({"LEAVE_AT": 3}, 0), ({"FAILS": 1}, 3), ({}, 6), ({}, 6):
                run = self.hydra(hosts, **job, **variables)
                self.assertEqual(run.code == 0, not variables, run.err)
                self.assertEqual(self.steps("resumed"), [resumed])
            folder = () if "name" in job else (re.search(r"sluice finished (\S+)`", run.err)[1],)
            self.assert_succeeds(self.finish(hosts, *folder, **job))
            self.assertEqual(self.stored("machine-*"), [])
            self.assert_finishes(self.hydra(hosts, **job, EVERY=99, fresh=""), [0])
            self.assertEqual(self.stored("machine-*"), [])

    def test_a_job_that_has_stopped_on_a_signal_has_not_finished(self):
        run = self.hydra("a,b", name="survey", UNTIL="never", HANDLES=1)
        self.wait_for("running")
        processes.send_signal(list(self.ranks().values()), signal.SIGUSR1)
        self.assertEqual(run.code, 0)
        self.assert_refused(self.start_command(SLUICE, "finished", "survey"), "had a signal")
        self.assertEqual(len(self.stored("*/*/*.manifest")), 8)

    def test_a_copy_on_a_host_of_an_earlier_run_is_finished_too(self):
        self.assertEqual(self.hydra("a,b", name="survey", LEAVE_AT=3).code, 3)
        shelf = self.stored("machine-1")[0]
        shelf.rename(self.directory / "away")
        self.assert_finishes(self.hydra("a,b", name="survey"), [3])
        self.assert_succeeds(self.finish("a,b", name="survey"))
        (self.directory / "away").rename(shelf)
        self.assert_finishes(self.hydra("a,b", name="survey"), [0])

    def test_a_running_job_has_not_finished(self):
        run = self.hydra("a,b", name="survey", UNTIL="stop", EVERY=3)
        self.wait_for("running")
        self.assert_refused(self.start_command(SLUICE, "finished", "survey"), "a running job")
        self.assert_refused(self.start_command(SLUICE, "finished"), "name the job")
        (self.directory / "stop").touch()
        self.assertEqual((run.code, len(self.stored("*/*/*.manifest"))), (0, 8))


class Folders(SaverTest):
    def test_the_ranks_of_a_machine_must_have_one_local_folder(self):
        wrapper = 'SLUICE_CHECKPOINT_LOCAL=disk$((PMI_RANK % 2)) exec "$0"'
        run = self.start(
            "-n", 4, "--local-nodes", 2, "sh", "-c", wrapper, SAVER, env=self.variables()
        )
        self.assertEqual((run.code, self.events("committed")), (4, []))
        self.assertIn("the same SLUICE_CHECKPOINT_LOCAL", run.err)

    def test_ranks_in_containers_reach_the_desk(self):
        job = ("-n", 4, "--local-nodes", 4, "--restarts", 1, "--spares", 1, "--grace", 1)
        run = self.start(
            *job, "unshare", "-r", "--ipc", SAVER, env=self.variables(FAULT_0="commit1 0 1 1 0")
        )
        self.assert_finishes(run, [0])
        self.assertEqual(self.stored("*"), [])

    def test_a_lost_machines_lock_does_not_refuse_the_restart(self):
        wrapper = 'while [ $SLUICE_ATTEMPT = 1 ] && [ ! -e locked ]; do sleep 0.05; done; exec "$0"'
        run = self.start(
            *(
                "-n",
                1,
                "--local-nodes",
                1,
                "--restarts",
                1,
                "--spares",
                1,
                "sh",
                "-c",
                wrapper,
                SAVER,
            ),
            env=self.variables(shared="far", FAULT_0="commit3 0 0 1 1"),
        )
        self.wait_for("lost", 1)
        with open(self.stored("lock", "far")[0], "w") as lock:
            fcntl.lockf(lock, fcntl.LOCK_EX)
            (self.directory / "locked").touch()
            self.assert_finishes(run, [0, 2], ranks=1)

    def test_a_folder_that_one_user_makes_is_as_open_as_the_one_above(self):
        (self.directory / "public").mkdir()
        (self.directory / "public").chmod(0o1777)
        self.leave_checkpoint(shared="public/far")
        self.assertEqual((self.directory / "public/far").stat().st_mode & 0o7777, 0o1777)
        self.assertEqual(self.stored("lock", "public/far")[0].parent.stat().st_mode & 0o777, 0o700)

    def through_bindfs(self, options, *command, **variables):
        self.need_bindfs()
        for folder in "export", "a", "b":
            (self.directory / folder).mkdir(exist_ok=True)
        mount = f"bindfs -o attr_timeout=0,entry_timeout=0,negative_timeout=0 {options} export"
        script = f'{mount} a && {mount} b && "$@"; code=$?; umount -l a b; exit $code'
        return self.start_command(
            *(
                "unshare",
                "-m",
                "sh",
                "-c",
                script,
                "sh",
                SLUICE,
                "run",
                "-n",
                2,
                "--local-nodes",
                2,
            ),
            *command,
            env=self.variables(**variables),
        )

    def test_a_file_server_may_show_another_owner(self):
        for variables, code in ({"LEAVE_AT": 3}, 3), ({}, 0):
            run = self.through_bindfs("--force-user=nobody", SAVER, shared="a", **variables)
            self.assertEqual(run.code, code, run.err)
            shutil.rmtree(self.directory / "local")
        self.assert_finishes(run, [3], ranks=2)

    def test_a_finished_job_exits_while_its_shared_folder_hangs(self):
        """The server stops as the program has ended."""
        self.need_bindfs()
        script = (
            "mkdir export nfs; bindfs -f export nfs & export SERVER=$!; "
            "until mountpoint -q nfs; do sleep 0.05; done; "
            '"$@"; code=$?; kill -9 $SERVER; exit $code'
        )
        run = self.start_command(
            *("unshare", "-m", "sh", "-c", script, "sh", SLUICE, "run", "-n", 1),
            *("sh", "-c", '"$0" && kill -STOP $SERVER', SAVER),
            env=self.variables(shared="nfs"),
        )
        self.assert_finishes(run, [0], ranks=1)
        self.assertEqual(self.stored("*"), [])

    def test_a_folder_from_another_user_id_is_not_passed_over(self):
        self.leave_checkpoint(name="survey", shared="far")
        shutil.rmtree(self.directory / "local")
        own = self.stored("lock", "far")[0].parent
        moved = own.rename(own.with_name(f"sluice-checkpoints-54321-{own.name[-16:]}"))
        self.assert_restore_fails(self.saver(name="survey", shared="far"), "another user id")
        shutil.rmtree(own)
        moved.rename(own)
        self.assert_finishes(self.saver(name="survey", shared="far"), [3])

    def test_another_users_folder_is_refused(self):
        if os.geteuid() != 0:
            self.skipTest("it needs root")
        self.leave_checkpoint()
        shutil.chown(self.stored("machine-0")[0].parent, "nobody")
        self.assert_restore_fails(self.saver(), "is no folder of this user's")

    def test_the_local_folder_may_be_on_a_server_whose_locks_are_local(self):
        wrapper = (
            "sh",
            "-c",
            'SLUICE_CHECKPOINT_LOCAL=$(echo $PMI_RANK | tr 01 ab) exec "$0"',
            SAVER,
        )
        self.assertEqual(self.through_bindfs("", *wrapper, LEAVE_AT=3).code, 3)
        self.assert_finishes(self.through_bindfs("", *wrapper), [3], ranks=2)

    def test_a_dot_in_a_nodes_name_is_no_switch(self):
        """Machines 0 and 2 would hold each other's copies, but for their switch."""
        wrapper = (
            "n=n$PMI_RANK.cluster; SLURMD_NODENAME=$n "
            'SLURM_TOPOLOGY_ADDR=top.s$((PMI_RANK % 2)).$n exec "$0"'
        )
        job = ("-n", 4, "--local-nodes", 4, "sh", "-c", wrapper, SAVER)
        self.assertEqual(self.start(*job, env=self.variables(LEAVE_AT=3)).code, 3)
        self.wipe("machine-[02]")
        self.assert_finishes(self.start(*job, env=self.variables()), [3])


class Drained(SaverTest, ssh_hosts.SshTest):
    HOSTS = 3

    def test_a_finished_jobs_copy_on_a_drained_host_blocks_no_later_job(self):
        program = ("sh", "-c", 'SLUICE_CHECKPOINT_LOCAL=$(hostname) exec "$0"', SAVER)
        job = ("-n", 2, "--restarts", 1, "--spares", 1, *program)
        run = self.spread(*job, env=self.variables(UNTIL="stop", EVERY=0, interval=600))
        self.wait_for("running", 2)
        self.assert_succeeds(self.start_command(SLUICE, "drain", network.address(0)))
        self.wait_for("resumed", 4)
        (self.directory / "stop").touch()
        self.assertEqual(run.code, 0, run.err)
        for other in "host1", "host2":
            shutil.rmtree(self.directory / other)
        run = self.spread(*job, env=self.variables(fresh=""))
        self.assert_finishes(run, [0], ranks=2)
        self.assertIn("is only on machines that its job had left", run.err)


class Seeded(SaverTest):
    ENDINGS = "killed", "lost", "left", "failed", "stopped", "unreported", "other", "finished"

    def end_by(self, ending, chance, confirmed):
        job = {"name": "survey", "nodes": chance.randint(2, 4), "STEPS": confirmed + 4, **self.job}
        commit = f"commit{confirmed + chance.randint(2, 3)} {chance.randrange(24)}"
        if ending == "killed":
            moment = chance.choice([commit, f"restore {chance.randrange(40)}"])
            return self.saver(FAULT_0=f"{moment} 0 {job['nodes']} 0", **job)
        if ending == "lost":
            return self.saver(
                "--grace", 1, FAULT_0=f"{commit} {chance.randrange(job['nodes'])} 1 1", **job
            )
        if ending == "stopped":
            run = self.saver("--grace", 600, UNTIL="never", HANDLES=1, **job)
            self.wait_for("committed")
            processes.send_signal([run.process.pid], signal.SIGTERM)
            return run
        if ending == "unreported":
            (self.directory / "reports").mkdir()
            run = self.saver("--report", "reports/report", UNTIL="reports.gone", **job)
            self.wait_for("committed")
            (self.directory / "reports").rename(self.directory / "reports.gone")
            run.process.wait()
            shutil.rmtree(self.directory / "reports.gone")
            return run
        if ending == "other" and confirmed:
            return self.saver(arguments=["other"], **job)
        more = {"left": {"LEAVE_AT": confirmed + 2}, "failed": {"FAILS": chance.randrange(4)}}
        return self.saver(**more.get(ending, {}), **job)

    def test_a_confirmed_commit_can_be_restored_unless_the_last_exit_code_was_0(self):
        """CHECKPOINT_SEEDS asks for more."""
        for seed in range(int(os.environ.get("CHECKPOINT_SEEDS", 2))):
            chance = random.Random(seed)
            self.job = {"shared": f"far{seed}"} if seed % 2 else {}
            shutil.rmtree(self.directory / "local", ignore_errors=True)
            confirmed, story = 0, f"seed {seed}\n"
            for ending in [*chance.sample(self.ENDINGS, len(self.ENDINGS)), "finished"]:
                run = self.end_by(ending, chance, confirmed)
                story += f"{ending} after step {confirmed}: {run.code}\n{run.err}"
                is_other = ending == "other" and confirmed > 0
                self.assertEqual((self.events("wrong"), run.code == 4), ([], is_other), story)
                self.assertEqual(
                    run.code == 0, ending in ("finished", "other") and not is_other, story
                )
                self.assertTrue(all(step >= confirmed for step in self.steps("resumed")), story)
                confirmed = max([confirmed, *self.steps("resumed"), *self.steps("committed")])
                if run.code == 0:
                    self.assertEqual(self.stored("*"), [], story)
                    confirmed = confirmed if self.job else 0
