"""The example and the benchmarks give right answers on Sluice, and notice wrong ones."""

import json
import os
import re
import subprocess
import unittest

from job_test import BUILD, SLUICE, SOURCE, free_port, scratch_folder


def read_volume(test, path):
    """What segyio finds in the example's SEG-Y file, whose headers must be right."""
    volume = json.loads(subprocess.check_output(
        ["/usr/bin/python3", SOURCE / "tests/programs/read_segy.py", path]))
    test.assertIn("C 1 REVERSE TIME MIGRATION", volume["text"])
    test.assertEqual(volume["format"], "4-byte IEEE float")
    test.assertEqual((volume["inlines"], volume["crosslines"]), ([1], list(range(1, 577))))
    test.assertEqual(volume["x"], list(range(0, 5760, 10)))
    test.assertEqual(volume["depths"], list(range(0, 2560, 10)))
    return volume


class ProgramTest(unittest.TestCase):
    def setUp(self):
        self.folder = scratch_folder(self.addCleanup)

    def start(self, options, command, **environment):
        program, *arguments = command.split()
        return subprocess.run(
            [SLUICE, "run", "--report", "report.json", *options.split(), BUILD / program, *arguments],
            cwd=self.folder, env=os.environ | environment, capture_output=True, text=True,
            timeout=300)

    def run_job(self, options, command):
        """Returns the output and the number of recoveries."""
        job = self.start(options, command)
        self.assertEqual(job.returncode, 0, job.stderr)
        return job.stdout, json.loads((self.folder / "report.json").read_text())["recoveries"]

    def figures(self, options, command):
        output, recoveries = self.run_job(options, command)
        return json.loads(output.splitlines()[-1]) | {"recoveries": recoveries}


class Imaging(ProgramTest):
    """Rank 0 sends itself over 100 KiB of tiles before it receives, so a pool of 64K overflows."""

    def migrate(self, options):
        output, recoveries = self.run_job(options, "examples/rtm --shots 3 --late-ms 50")
        digest = re.search(r"image digest (\w+)", output)[1]
        return (digest, (self.folder / "rtm.png").read_bytes()), recoveries

    def test_the_image_is_the_same_with_a_tiny_pool_and_a_huge_one(self):
        reference, recoveries = self.migrate("-n 8 --local-nodes 4 --pool 256M")
        self.assertEqual(recoveries, 0)
        for shape in ("-n 8 --local-nodes 4", "-n 5"):
            with self.subTest(shape):
                image, recoveries = self.migrate(f"{shape} --pool 64K")
                self.assertGreater(recoveries, 0)
                self.assertEqual(image, reference)

    def test_segyio_reads_the_volume_whoever_wrote_it(self):
        files = set()
        for shape, collectors in ("-n 4", 1), ("-n 5 --pool 64K", 2), ("-n 6 --local-nodes 3", 6), \
                                 ("-n 8 --local-nodes 4 --pool 64K", 3):
            (self.folder / "rtm.sgy").write_bytes(bytes(1_000_000))  # longer than the new one
            output, recoveries = self.run_job(
                shape, f"examples/rtm --shots 1 --collectors {collectors} --segy rtm.sgy")
            self.assertEqual(recoveries > 0, "--pool" in shape)
            files.add((self.folder / "rtm.sgy").read_bytes())
        self.assertEqual(len(files), 1)

        volume = read_volume(self, self.folder / "rtm.sgy")
        # The program finds the peak in the image that it gathers for the picture.
        self.assertGreater(volume["peak"], 0)
        self.assertIn(f"peak amplitude {volume['peak']:.9g} in trace {volume['peak_trace']}\n", output)

    def test_a_file_that_cannot_be_written_is_named_once(self):
        job = self.start("-n 8 --local-nodes 2", "examples/rtm --shots 1 --segy absent/rtm.sgy")
        self.assertEqual(job.returncode, 1)
        self.assertEqual(job.stderr.count("rtm: "), 1, job.stderr)
        self.assertRegex(job.stderr, "rtm: cannot write absent/rtm.sgy: MPI_File_open")


class MainJob(ProgramTest):
    # A collector sends its own results before it receives any. With bursts of 96 those alone are
    # more than its pool has room for, so the overflows do not depend on who is faster.
    JOB = "bench/main_job --steps 6 --warmup 1 --burst 96 --late-every 2 --late-ms 30"

    def test_the_digest_depends_on_the_data_alone(self):
        reference = self.figures("-n 12", self.JOB)
        for order in ("arrival", "rank", "reverse"):
            with self.subTest(order):
                job = self.figures("-n 12 --local-nodes 4 --pool 256K",
                                   f"{self.JOB} --order {order}")
                self.assertGreater(job["recoveries"], 0)
                self.assertEqual(job["digest"], reference["digest"])
        self.assertNotEqual(self.figures("-n 12", f"{self.JOB} --seed 2")["digest"],
                            reference["digest"])

    def test_a_storm_on_full_pools_with_bystanders(self):
        storm = f"{self.JOB} --collectors 8 --skew 1 --stagger-ms 3 --prefill 200K --bystanders"
        job = self.figures("-n 18 --local-nodes 6 --pool 256K", storm)
        self.assertGreater(job["recoveries"], 0)
        self.assertGreater(job["longest_stall_ms"], 0)
        self.assertEqual(job["digest"], self.figures("-n 18", storm)["digest"])

    def test_every_way_to_receive_at_home_gets_the_same_results(self):
        home = "bench/main_job --steps 3 --warmup 1 --home-ranks 3 --collectors 2 --volume 4M"
        for sizes in "equal", "tail", "wide":
            jobs = [self.figures("-n 6 --local-nodes 3", f"{home} --sizes {sizes} {way}")
                    for way in ("", "--probe --nap", "--window 5", "--window 5 --order rank")]
            self.assertEqual(len({job["digest"] for job in jobs}), 1)
            self.assertGreater(jobs[0]["burst_mb"], 1)

    def test_the_timeline_names_a_late_collectors_machine_and_phase(self):
        self.run_job("-n 6 --local-nodes 3",
                     "bench/main_job --steps 3 --warmup 0 --collectors 1 --collect-at-end --burst 1 "
                     "--busy-factor 1 --late-every 1 --late-ms 500 --timeline timeline.json")
        table = subprocess.check_output(
            [SOURCE / "bench/scale/timeline.py", self.folder / "timeline.json"], text=True)
        self.assertIn("3 machines, 3 steps", table)
        results = re.search(r"^\| results \| (.*) \|$", table, re.MULTILINE)[1].split(" | ")
        self.assertGreater(float(results[2]), 450)
        self.assertRegex(results[-1], r"^2 \([23]\)")

    def test_a_spoiled_message_fails_the_job(self):
        command = "tests/sabotaged_main_job --steps 2 --collectors 1 --burst 32"
        self.assertEqual(self.start("-n 2", command).returncode, 0)
        for sabotage in ("lose", "repeat", "alter-first-byte", "alter-last-byte"):
            with self.subTest(sabotage):
                job = self.start("-n 2 --grace 1", command, SABOTAGE=sabotage)
                self.assertNotEqual(job.returncode, 0)
                self.assertIn("WRONG ANSWER", job.stderr)


class Micro(ProgramTest):
    def test_the_wave_field_does_not_depend_on_placement_or_overlap(self):
        digests = {self.figures(shape, f"bench/wave --edge 16 --steps 20 {order}")["digest"]
                   for shape, order in (("-n 6", ""), ("-n 6 --local-nodes 3", "--overlap"))}
        self.assertEqual(len(digests), 1)

    def test_every_benchmark_gets_right_answers(self):
        names = "pingpong stream small-collectives solver large-collectives idle"
        figures = self.figures("-n 6 --local-nodes 2", f"bench/micro --seconds 0.02 {names}")
        self.assertGreater(figures["allgather_1m_ms"], 0)


class ReceiveOrders(ProgramTest):
    def test_every_order_gets_right_answers_past_a_full_pool(self):
        for burst in ("--results 32", "--for-later 8 --uneven --bytes 40000"):
            figures = self.figures("-n 7 --local-nodes 3 --pool 256K",
                                   f"bench/receive_orders --turns 1 {burst}")
            self.assertIn("round+numbered+any-source", figures)
            self.assertGreater(figures["recoveries"], 0)


class Survey(ProgramTest):
    def test_its_short_and_middling_rows_give_right_answers(self):
        output, _ = self.run_job("-n 6 --local-nodes 2", "bench/survey *.8 *.50000 *.24 *.30")
        self.assertGreater(output.count("ROW"), 60)
        self.assertIn("FINISHED", output)

    def test_it_notices_a_stale_message(self):
        job = self.start("-n 2 --grace 0", "tests/sabotaged_survey pingpong.8", SABOTAGE="repeat")
        self.assertEqual(job.returncode, 3)
        self.assertIn("WRONG pingpong.8", job.stdout)


class BareStep(unittest.TestCase):
    def test_machines_that_fill_no_square_get_right_answers(self):
        command = [BUILD / "bench/bare_step", "--machines=7", f"--port={free_port()}", "--steps=3",
                   "--ranks-each=3", "--halo=1M", "--compute=0", "--seconds=300"]
        machines = [subprocess.Popen([*command, f"--machine-id={number}"], stdout=subprocess.PIPE)
                    for number in range(7)]
        outputs = [machine.communicate(timeout=300)[0] for machine in machines]
        self.assertEqual([machine.returncode for machine in machines], [0] * 7)
        self.assertEqual(json.loads(outputs[0])["steps"], 3)
