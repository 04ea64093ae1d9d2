"""A rerun resumes only what the same job has written with the same input."""
# Each test runs by itself.

import ctypes
import itertools
import os
import platform
import re
import shutil
import signal
import subprocess
import sys

import processes
from checkpoints.rig import SAVER, SaverTest
from harness import wait_until
from job_test import HYDRA, SLUICE
from open_bug import open_bug

RUN = f"{SLUICE} run -n 2 --local-nodes 2"
MPIEXEC = " ".join(HYDRA)
CONSENTS = {"name": "survey", "fresh": ""}, {"fresh": 0}
TASKS = "SLURM_ARRAY_TASK_ID", "PBS_ARRAY_INDEX", "PBS_ARRAYID", "LSB_JOBINDEX", "SGE_TASK_ID"


def can_tell_own_writes(folder):
    if tuple(map(int, re.findall(r"\d+", platform.release())[:2])) < (5, 13):
        return False
    libc, path = ctypes.CDLL(None), bytes(folder)
    handle = ctypes.create_string_buffer((128).to_bytes(4, sys.byteorder), 136)
    if libc.name_to_handle_at(-1, path, handle, ctypes.byref(ctypes.c_int()), 0) != 0:
        return False
    if (queue := libc.fanotify_init(0x200, os.O_RDONLY)) < 0:
        return False
    with os.fdopen(queue, "rb"):
        return libc.fanotify_mark(queue, 1, ctypes.c_uint64(2), -1, path) == 0


class ShellTest(SaverTest):
    def begin_anew(self):
        for folder in "local", "far":
            shutil.rmtree(self.directory / folder, ignore_errors=True)
        (self.directory / "saver").unlink(missing_ok=True)  # a look at /proc can keep it busy
        shutil.copy(SAVER, self.directory / "saver")
        (self.directory / "wrapper").write_text("#!/bin/sh\nexec ./saver\n")
        (self.directory / "wrapper").chmod(0o755)
        for name in "one", "two":
            (self.directory / name).write_text(name)

    def shell(self, line, **variables):
        run = self.start_command("sh", "-c", line, env=self.variables(**variables))
        run.process.wait()
        return run

    def leave(self, line, step=3, **variables):
        run = self.shell(line, LEAVE_AT=step, **variables)
        self.assertEqual((run.code, self.steps("committed")[-1:]), (3, [step]), run.err)
        return run

    def assert_differs(self, run, what):
        self.assertEqual((run.code, self.events("resumed")), (4, []), run.err)
        self.assertIn(f"it differs in {what};", run.err)


class Commands(ShellTest):
    CHANGES = (
        (f"{RUN} ./saver 1", f"{RUN} ./saver 2", "the launcher's arguments, the arguments"),
        (f"{RUN} ./wrapper 1", f"{RUN} ./wrapper 2", "the launcher's arguments"),
        (f"{RUN} --env SHOT=1 ./saver", f"{RUN} --env SHOT=2 ./saver", "--env"),
        (f"{RUN} ./saver < one", f"{RUN} ./saver < two", "the standard input"),
        *(
            (f"{task}=1 {RUN} ./saver", f"{task}=2 {RUN} ./saver", "the array task")
            for task in TASKS
        ),
        (
            f"{MPIEXEC} -n 1 ./saver : -n 1 ./saver 1 < one",
            f"{MPIEXEC} -n 1 ./saver : -n 1 ./saver 2 < one",
            "the arguments",
        ),
        (f"{MPIEXEC} -n 2 ./saver < one", f"{MPIEXEC} -n 2 ./saver < two", "the standard input"),
    )

    def test_a_named_job_that_differs_is_refused_and_keeps_the_checkpoint(self):
        for first, other, what in self.CHANGES:
            with self.subTest(other):
                self.begin_anew()
                self.leave(first, name="survey")
                self.assert_differs(self.shell(other, name="survey"), what)
                self.assert_finishes(self.shell(first, name="survey"), [3], ranks=2)

    def test_a_job_without_a_name_that_differs_is_another_job(self):
        for first, other, _ in self.CHANGES:
            with self.subTest(other):
                self.begin_anew()
                self.leave(first)
                self.assert_finishes(self.shell(other, fresh=0), [0], ranks=2)
                self.assert_finishes(self.shell(first, fresh=0), [3], ranks=2)

    def test_the_shared_folder_remembers_the_input_and_a_refusal_leaves_nothing_behind(self):
        self.leave_checkpoint(name="survey", shared="far")
        shutil.rmtree(self.directory / "local")
        self.assertEqual(self.saver(arguments=["2"], name="survey", shared="far").code, 4)
        self.assertEqual(self.stored("*/[0-9]*"), [])
        self.assert_finishes(self.saver(name="survey", shared="far"), [3])

    def test_an_override_holds_for_one_checkpoint(self):
        self.begin_anew()
        self.leave(f"{RUN} ./saver 1", name="survey")
        run = self.shell(f"{RUN} ./saver 2", name="survey")
        script = {"name": "survey", "resume": re.search(r"RESUME=(\S+)", run.err)[1]}
        run = self.leave(f"{RUN} ./saver 2", 4, **script)
        self.assertIn("checkpoint 3 is resumed although", run.err)
        self.assertEqual(self.shell(f"{RUN} ./saver 3", **script).code, 4)
        self.assert_finishes(self.shell(f"{RUN} ./saver 2", **script), [4], ranks=2)
        self.assert_restore_fails(self.saver(resume="1"), "must be a checkpoint's name")

    def test_a_restart_with_other_arguments_resumes_and_so_does_its_rerun(self):
        self.begin_anew()
        line = f"{RUN} --restarts 1 --spares 1 --grace 1 sh -c 'exec ./saver $SLUICE_ATTEMPT'"
        self.leave(line, 4, name="survey", FAULT_0="commit3 0 1 1 1")
        self.assertEqual(self.steps("resumed"), [0, 2])
        self.assert_finishes(self.shell(line, name="survey"), [4], ranks=2)

    def test_jobs_from_different_folders_stay_apart_in_one_scratch_folder(self):
        for launcher in RUN, f"{MPIEXEC} -n 2":
            self.begin_anew()
            line = "mkdir -p {0}; cd {0}; " + f"{launcher} sh -c 'cd ..; exec ./saver' < ../one"
            self.leave(line.format("a"))
            self.assert_finishes(self.shell(line.format("b")), [0], ranks=2)
            self.assert_finishes(self.shell(line.format("a")), [3], ranks=2)

    def test_jobs_that_a_task_starts_are_not_one_job(self):
        self.begin_anew()
        task = f"{MPIEXEC} -n 2 ./saver 1 < one && {MPIEXEC} -n 2 ./saver 2 < one"
        run = self.shell(f"{SLUICE} run -n 1 sh -c '{task}'", fresh="")
        self.assertEqual((self.steps("resumed"), len(self.events("finished"))), ([0], 4), run.err)


class Files(ShellTest):
    def change(self, name, at=0):
        """Its size and its date stay."""
        path = self.directory / name
        before = path.stat()
        with path.open("r+b") as file:
            file.seek(at)
            file.write(b"#")
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))

    def test_other_contents_are_refused_with_or_without_a_name(self):
        for number, (line, what) in enumerate(
            (
                (f"{RUN} ./saver one", "the file one"),
                (f"{RUN} ./saver --model=one", "the file one"),
                (f"{RUN} ./saver in=two,one", "the file one"),
                (f"{RUN} ./wrapper one", "the file one"),
                (
                    f"{RUN} sh -c 'mkdir -p d; cd d; ln -sf ../record; exec ../saver' one",
                    "the file one",
                ),
                (f"{RUN} -n 1 ./saver : -n 1 ./saver one".replace("-n 2 ", ""), "the file one"),
                (f"{RUN} ./saver < one", "the standard input"),
                (f"{RUN} sh -c 'exec ./saver < one'", "the program's standard input"),
                (f"{MPIEXEC} -n 2 ./saver one < two", "the file one"),
                (f"{MPIEXEC} -n 2 ./saver < one", "the standard input"),
                (f"WRITES='one both' {RUN} ./saver one", "the file one"),
            )
        ):
            with self.subTest(line):
                self.begin_anew()
                consent = CONSENTS[number % 2]
                self.leave(line, **consent)
                self.change("one")
                self.assert_differs(self.shell(line, **consent), what)
                (self.directory / "one").unlink()
                (self.directory / "one").write_text("one")  # as a script makes it for each run
                self.assert_finishes(self.shell(line, **consent), [3], ranks=2)

    def test_another_program_or_wrapper_and_a_missing_file_are_refused(self):
        for step, what in (
            ("cp saver new; echo >> new; mv new saver", "the program"),
            ("echo >> wrapper", "the wrapper"),
            ("rm one", "the file one"),
        ):
            self.begin_anew()
            self.leave(f"{RUN} ./wrapper one", name="survey")
            self.assert_differs(self.shell(f"{step}; {RUN} ./wrapper one", name="survey"), what)

    def test_in_a_long_list_of_files_each_input_is_compared_and_the_output_is_not(self):
        self.begin_anew()
        for number in range(2000):
            (self.directory / f"{number}.sgy").write_text("shot")
        line, job = f"{RUN} ./saver *.sgy two", {"name": "survey", "WRITES": "two end"}
        self.leave(line, **job)
        self.leave(line, 4, **{**job, "WRITES": "998.sgy step"})
        self.change("999.sgy")
        self.assert_differs(self.shell(line, **job), "the file 999.sgy")

    def test_a_large_file_is_read_whole_by_the_ranks_together(self):
        self.begin_anew()
        os.truncate(self.directory / "one", 200 << 20)
        self.leave(f"{RUN} ./saver one", name="survey")
        self.leave(f"touch one; {RUN} ./saver one", 4, name="survey")
        self.change("one", at=(130 << 20) + 12345)
        self.assert_differs(self.shell(f"{RUN} ./saver one", name="survey"), "the file one")

    def test_a_huge_file_is_known_by_its_date_and_by_samples(self):
        for change in lambda: self.change("one"), (self.directory / "one").touch:
            self.begin_anew()
            os.truncate(self.directory / "one", 1 << 40)
            self.leave(f"{RUN} ./saver one", name="survey")
            self.leave(f"{RUN} ./saver one", 4, name="survey")
            change()
            self.assert_differs(self.shell(f"{RUN} ./saver one", name="survey"), "the file one")

    def test_the_jobs_own_output_is_no_input(self):
        line = f"{RUN} ./saver one two new"
        for writes in "two start", "two step", "two end", "two log", "new step", "new end":
            with self.subTest(writes):
                self.begin_anew()
                (self.directory / "new").unlink(missing_ok=True)
                job = {"name": "survey", "shared": "far", "WRITES": writes}
                self.leave(line, **job)
                shutil.rmtree(self.directory / "local")
                self.leave(f"echo requeued >> {writes[:3]}; {line}", 4, **job)
                self.assertEqual(self.steps("resumed"), [3])
                self.change("one")
                self.assert_differs(self.shell(line, **job), "the file one")

    def commit_once(self, line, **variables):
        job = {"UNTIL": "never", "EVERY": 0, "interval": 600, "name": "survey", **variables}
        run = self.start_command("sh", "-c", line, env=self.variables(**job))
        self.wait_for("running", 2)
        processes.send_signal([self.ranks()[0]], signal.SIGUSR1)
        self.wait_for("committed", 2)
        return run

    def end(self, run, number):
        processes.send_signal(list(self.ranks().values()), number)
        run.process.wait()

    def test_an_input_that_is_edited_while_the_job_runs_is_no_output(self):
        for edit in "echo other > one", "sed -i s/o/O/ one", "ln -sf two one":
            self.begin_anew()
            run = self.commit_once(f"{RUN} ./saver one", WRITES="one read")
            self.assert_succeeds(self.start_command("sh", "-c", edit))
            self.end(run, signal.SIGTERM)
            self.assertEqual(len(self.steps("committed")), 2)
            self.assert_differs(self.shell(f"{RUN} ./saver one", name="survey"), "the file one")

    def test_nor_is_one_that_an_earlier_run_has_read(self):
        self.begin_anew()
        self.leave(f"{RUN} ./saver one", 2, name="survey", WRITES="one read")
        run = self.commit_once(f"{RUN} ./saver one")
        (self.directory / "one").write_text("other")
        self.end(run, signal.SIGTERM)
        self.assert_differs(self.shell(f"{RUN} ./saver one", name="survey"), "the file one")

    def test_reading_a_file_leaves_the_programs_lock_on_it(self):
        self.begin_anew()
        run = self.commit_once(f"{RUN} ./saver one", WRITES="one locked")
        self.end(run, signal.SIGTERM)
        self.assertEqual((self.events("wrong"), len(self.steps("committed"))), ([], 2))

    def test_nor_is_one_that_is_written_again_with_the_same_bytes(self):
        self.begin_anew()
        run = self.commit_once(f"{RUN} ./saver one")
        (self.directory / "one").write_text("")
        wait_until(lambda: len(self.stored("*/output-*")) == 2, "the marks")
        (self.directory / "one").write_text("one")
        wait_until(lambda: not self.stored("*/output-*"), "them to go")
        self.end(run, signal.SIGTERM)
        self.change("one")
        self.assert_differs(self.shell(f"{RUN} ./saver one", name="survey"), "the file one")

    def test_nor_is_one_that_only_a_wrapper_has_read(self):
        self.begin_anew()
        os.utime(self.directory / "one", (0, 1))
        run = self.commit_once(line := f"{RUN} sh -c 'sleep 0.1; cat $0; exec ./saver' one")
        if (self.directory / "one").stat().st_atime == 0:
            self.skipTest("this file system does not note reads")
        (self.directory / "one").write_text("other")
        self.end(run, signal.SIGTERM)
        self.assert_differs(self.shell(line, name="survey"), "the file one")

    def test_nor_is_one_that_is_edited_on_another_host(self):
        """The job sees its folder through bindfs, and so gets no event of the edit."""
        self.need_bindfs()
        self.begin_anew()
        mount = "mkdir -p export nfs; bindfs -o attr_timeout=0,entry_timeout=0 export nfs"
        line = f"unshare -m sh -c '{mount}; {RUN} ./saver nfs/one; code=$?; umount nfs; exit $code'"
        (self.directory / "export").mkdir()
        (self.directory / "export/one").write_text("one")
        run = self.commit_once(line)
        (self.directory / "export/one").write_text("other")
        self.end(run, signal.SIGTERM)
        self.assert_differs(self.shell(line, name="survey"), "the file nfs/one")

    def test_an_output_that_is_written_between_the_last_commit_and_a_crash_is_no_input(self):
        self.begin_anew()
        run = self.commit_once(f"{RUN} ./saver two", WRITES="two commit")
        wait_until(lambda: self.stored("*/output-*"), "its mark")
        self.end(run, signal.SIGKILL)
        (last,) = self.steps("committed")
        run = self.shell(f"{RUN} ./saver two", name="survey", STEPS=last)
        self.assert_finishes(run, [last], ranks=2, steps=last)

    def test_an_input_that_is_edited_on_the_jobs_host_before_its_first_commit_is_no_output(self):
        edits = "echo other > one", "sed -i s/o/O/ one"
        for launch, edit, waits_for in itertools.product(
            (RUN, f"{SLUICE} run -n 2"), edits, (".", "go")
        ):
            with self.subTest(f"{launch}; {edit}; {waits_for}"):
                self.begin_anew()
                (self.directory / "go").unlink(missing_ok=True)
                job = {"UNTIL": "never", "EVERY": 0, "interval": 600, "WAITS_FOR": waits_for}
                env = self.variables(name="survey", READS="one start", **job)
                run = self.start_command("sh", "-c", f"exec {launch} ./saver one", env=env)
                self.wait_for(*(("read", 1) if waits_for == "go" else ("running", 2)))
                self.assert_succeeds(self.start_command("sh", "-c", f"{edit}; touch go"))
                self.wait_for("running", 2)
                run.process.terminate()
                self.assertEqual((run.code, len(self.steps("committed"))), (143, 1), run.err)
                rerun = self.shell(f"{launch} ./saver one", name="survey")
                self.assert_differs(rerun, "the file one")

    def has_noted_the_reading(self):
        threads = os.listdir(f"/proc/{self.ranks()[0]}/task")
        return all(processes.status(each).get("Name") != "sluice-inputs" for each in threads)

    def edit_through_bindfs(self, name, edit, is_early, **variables):
        """The job sees `export` as `nfs`, with no event of an edit there, and no fanotify."""
        self.begin_anew()
        for each in "go", "link":
            (self.directory / each).unlink(missing_ok=True)
        (self.directory / "link").symlink_to("one")
        (self.directory / "export").mkdir(exist_ok=True)
        (self.directory / "export/one").write_text("one")
        mount = "mkdir -p nfs; bindfs -o attr_timeout=0,entry_timeout=0 export nfs"
        job = f"{SLUICE} run -n 2 ./saver {name}"
        line = f"unshare -m sh -c '{mount}; {job}; code=$?; umount nfs; exit $code'"
        variables = {"name": "survey", "READS": f"{name} start", **variables}
        if is_early:
            waits = {"UNTIL": "never", "EVERY": 0, "interval": 600, "WAITS_FOR": "go"}
            run = self.start_command("sh", "-c", line, env=self.variables(**waits, **variables))
            self.wait_for("read", 1)
            wait_until(self.has_noted_the_reading, "its digest")
        else:
            run = self.commit_once(line, **variables)
        where = f"/proc/{self.ranks()[0]}/cwd"
        subprocess.run(f"cd {where}; {edit}; touch go", shell=True, check=True)
        self.wait_for("running", 2)
        self.end(run, signal.SIGTERM)
        last = self.steps("committed")[-1]
        return self.shell(line, STEPS=last, **variables)

    def test_nor_is_one_that_is_edited_elsewhere_or_while_the_job_has_it_open(self):
        self.need_bindfs()
        for (name, edit), is_early, is_open in itertools.product(
            (
                ("one", "echo other > one"),
                ("one", "rm one; echo other > one"),
                ("nfs/one", "echo other > nfs/one"),
                ("nfs/one", "echo other > export/one"),
                ("link", "echo other > two; ln -sf two link"),
            ),
            (True, False),
            (True, False),
        ):
            with self.subTest(edit, is_early=is_early, is_open=is_open):
                writes = f"{name} both" if is_open else ""
                rerun = self.edit_through_bindfs(name, edit, is_early, WRITES=writes)
                self.assert_differs(rerun, f"the file {name}")

    def test_but_a_job_resumes_after_a_touch_or_its_own_writes_in_place(self):
        self.need_bindfs()
        for edit, writes in (
            ("touch nfs/one", ""),
            ("touch export/one", ""),
            ("printf one > nfs/one", ""),
            ("printf one > export/new; mv export/new export/one", ""),
            (":", "nfs/one locked"),
        ):
            rerun = self.edit_through_bindfs("nfs/one", edit, True, WRITES=writes)
            self.assertEqual((rerun.code, len(self.events("resumed"))), (0, 2), rerun.err)
            self.assertNotEqual(self.steps("resumed"), [0])

    def test_and_after_its_writes_in_place_through_a_link(self):
        """The writer is not the rank that watches, which would know its own writes."""
        self.begin_anew()
        (self.directory / "link").symlink_to("one")
        swapped = "MPI_LOCALRANKID=$((1 - MPI_LOCALRANKID)) exec ./saver link"
        line = f"{SLUICE} run -n 2 sh -c '{swapped}'"
        job = {"name": "survey", "READS": "link start", "WRITES": "link locked"}
        self.leave(line, **job)
        self.assert_finishes(self.shell(line, **job), [3], ranks=2)

    def test_and_after_its_writes_through_a_mapping_whose_descriptor_is_closed(self):
        self.begin_anew()
        job = {"name": "survey", "READS": "one start", "WRITES": "one mapped"}
        self.leave(f"{RUN} ./saver one", **job)
        self.assert_finishes(self.shell(f"{RUN} ./saver one", **job), [3], ranks=2)

    @open_bug("slow-copy-over-an-open-input-passes-for-output", "it has resumed")
    def test_nor_is_an_open_input_that_is_rewritten_across_a_commit(self):
        self.begin_anew()
        run = self.commit_once(f"{RUN} ./saver one", READS="one start", WRITES="one both")
        with (self.directory / "one").open("wb", buffering=0) as copy:
            copy.write(b"other")
            self.end(run, signal.SIGTERM)
        self.shell(f"{RUN} ./saver one", name="survey", STEPS=self.steps("committed")[-1])
        self.assertEqual(self.events("resumed"), [], "it has resumed")

    @open_bug("input-edited-before-the-first-commit", "it has resumed")
    def test_nor_is_one_that_is_edited_before_it_is_read(self):
        self.begin_anew()
        job = {"UNTIL": "never", "EVERY": 0, "interval": 600, "READS": "one commit"}
        env = self.variables(name="survey", **job)
        run = self.start_command("sh", "-c", f"exec {RUN} ./saver one", env=env)
        self.wait_for("running", 2)
        (self.directory / "one").write_text("other")
        run.process.terminate()
        run.process.wait()
        self.change("one")
        self.shell(f"{RUN} ./saver one", name="survey", STEPS=self.steps("committed")[-1])
        self.assertEqual(self.events("resumed"), [], "it has resumed")

    def test_nor_is_one_that_is_first_read_after_a_commit(self):
        self.begin_anew()
        run = self.commit_once(f"{RUN} ./saver one", READS="one commit")
        self.wait_for("read", 1)
        (self.directory / "one").write_text("other")
        self.end(run, signal.SIGTERM)
        self.assert_differs(self.shell(f"{RUN} ./saver one", name="survey"), "the file one")

    def test_a_file_that_a_rank_reads_and_then_rewrites_is_its_output(self):
        if not can_tell_own_writes(self.directory):
            self.skipTest("fanotify is refused here")
        for when in "start", "step":
            self.begin_anew()
            job = {"name": "survey", "READS": "one start", "WRITES": f"one {when}"}
            self.leave(f"{RUN} ./saver one", **job)
            self.assert_finishes(self.shell(f"{RUN} ./saver one", **job), [3], ranks=2)


class Requeues(SaverTest):
    def test_a_fresh_start_spares_what_the_job_wrote_before_its_requeue(self):
        for job, turn in (
            ("SLURM_JOB_ID", "SLURM_RESTART_COUNT"),
            ("JOB_ID", "RESTARTED"),
            ("LSB_JOBID", "LSB_JOBPID"),
        ):
            script = {"fresh": 1, "shared": "far", job: 7}
            self.leave_checkpoint(2, **{**script, job: 6})
            for step, resumed, more in (3, 0, {}), (4, 3, {turn: 1}), (5, 0, {turn: 1}):
                self.leave_checkpoint(step, **script, **more)
                self.assertEqual(self.steps("resumed"), [resumed])
                shutil.rmtree(self.directory / "local")

    def test_a_requeued_loop_does_not_give_a_later_rounds_checkpoint_to_the_first(self):
        script = {"fresh": 1, "SLURM_JOB_ID": 7}
        self.assert_finishes(self.saver(SHOT=1, **script), [0])
        self.leave_checkpoint(SHOT=2, **script)
        run = self.saver(SHOT=1, SLURM_RESTART_COUNT=1, **script)
        self.assert_restore_fails(run, "not in its first run of this command")
        override = re.search(r"RESUME=(\S+)", run.err)[1]
        self.assert_finishes(self.saver(SHOT=2, resume=override, **script), [3])

    def test_a_requeued_loop_does_not_give_a_finished_rounds_checkpoint_to_the_next(self):
        script = {"fresh": 1, "SLURM_JOB_ID": 7, "name": "survey", "shared": "far"}
        self.assert_finishes(self.saver(**script), [0])
        self.assert_finishes(self.saver(SLURM_RESTART_COUNT=1, **script), [0])

        def hydra(turn, **more):
            job = {**script, "SLURM_JOB_ID": 8, "SLURM_RESTART_COUNT": turn, **more}
            return self.start_command(*HYDRA, "-n", 4, SAVER, env=self.variables(**job))

        self.assertEqual(hydra(0, LEAVE_AT=3).code, 3)
        self.assert_finishes(hydra(1), [3])
        self.assert_restore_fails(hydra(2), "that run may have finished")
        shutil.rmtree(self.directory / "local")
        self.assert_restore_fails(hydra(3), "that run may have finished")

    def test_a_requeued_job_with_other_input_is_refused(self):
        script = {"fresh": 1, "name": "survey", "SLURM_JOB_ID": 7}
        self.leave_checkpoint(**script)
        run = self.saver(arguments=["2"], SLURM_RESTART_COUNT=1, **script)
        self.assertEqual(run.code, 4)
        self.assertIn("submit it as a new job", run.err)
        self.assert_finishes(self.saver(SLURM_RESTART_COUNT=2, **script), [3])

    def test_a_job_that_was_asked_to_resume_says_that_it_has_found_nothing(self):
        for consent in CONSENTS:
            run = self.saver(**consent)
            self.assert_finishes(run, [0])
            self.assertIn("starts from nothing; it has no checkpoint in", run.err)
