"""The checker accepts the records of true runs, and rejects each of them once doctored."""

import struct
from signal import SIGKILL

from check_record import Fault, check
from record import Call, Event, Kind, as_double, read_records
from recorded_job import FaultTest, strike

COLLECTOR, WORKER, VICTIM = 12, 3, 7


def indexes(record, *kinds):
    return [index for index, event in enumerate(record.events) if event.kind in kinds]


def two_results_from_one_sender(record):
    found = [index for index in indexes(record, Kind.RECEIVED_ANY_TAG)
             if record.events[index].peer == WORKER]
    return found[2], found[3]


def change(record, index, **fields):
    record.events[index] = record.events[index]._replace(**fields)


def lose(records):
    del records[COLLECTOR].events[two_results_from_one_sender(records[COLLECTOR])[0]]


def lose_the_last(records):
    del records[WORKER].events[indexes(records[WORKER], Kind.RECEIVED)[-1]]


def duplicate(records):
    first, _ = two_results_from_one_sender(records[COLLECTOR])
    records[COLLECTOR].events.insert(first, records[COLLECTOR].events[first])


def reorder(records):
    events = records[COLLECTOR].events
    first, second = two_results_from_one_sender(records[COLLECTOR])
    events[first], events[second] = events[second], events[first]


def alter(records):
    first, _ = two_results_from_one_sender(records[COLLECTOR])
    change(records[COLLECTOR], first, value=records[COLLECTOR].events[first].value ^ 1)


def change_sum(records, ranks, new_bits):
    for rank in ranks:
        for index in indexes(records[rank], Kind.REDUCED)[3:4]:
            change(records[rank], index, value=new_bits(records[rank].events[index].value))


def flip_a_bit_of_one_sum(records):
    change_sum(records, [WORKER], lambda bits: bits ^ 1)


def flip_a_bit_of_every_sum(records):
    change_sum(records, records, lambda bits: bits ^ 1)


def leave_a_term_out_of_every_sum(records):
    change_sum(records, records,
               lambda bits: struct.unpack("<Q", struct.pack("<d", as_double(bits) - 1))[0])


def remove_a_record(records):
    del records[WORKER]


def never_finish(records):
    records[WORKER].events.pop()


def raise_an_alarm(records):
    change(records[WORKER], -1, kind=Kind.FAILED)


def delay_the_error(records):
    for index in indexes(records[WORKER], Kind.FAILED):
        change(records[WORKER], index, time_ms=records[WORKER].events[index].time_ms + 30_500)


def fail_before_the_fault(records):
    change(records[WORKER], indexes(records[WORKER], Kind.FAILED)[0], time_ms=0)


def succeed_after_the_error(records):
    change(records[WORKER], indexes(records[WORKER], Kind.FAILED)[2], kind=Kind.SUCCEEDED)


def withhold_the_error(records):
    del records[WORKER].events[indexes(records[WORKER], Kind.FAILED)[0]:]


def finalize_a_failed_job(records):
    withhold_the_error(records)
    records[WORKER].events.append(Event(0, Kind.SUCCEEDED, Call.FINALIZE, 0, 0))


IN_ANY_RUN = {lose: "lost", duplicate: "duplicated", reorder: "reordered", alter: "altered",
              flip_a_bit_of_one_sum: "wrong reduction", remove_a_record: "no record",
              leave_a_term_out_of_every_sum: "wrong reduction"}
IN_A_GOOD_RUN = {lose_the_last: "lost", never_finish: "unfinished", raise_an_alarm: "false alarm"}
IN_A_FAILED_RUN = {delay_the_error: "late error", fail_before_the_fault: "false alarm",
                   succeed_after_the_error: "success after error", withhold_the_error: "never told",
                   finalize_a_failed_job: "false success", never_finish: "later call hangs"}


class DoctoredRecords(FaultTest):
    def assert_rejects(self, job, fault, forgeries, reference=None):
        self.assertEqual(check(read_records(job.folder), fault, reference), [])
        for doctor, complaint in forgeries.items():
            with self.subTest(doctor.__name__):
                records = read_records(job.folder)
                doctor(records)
                problems = check(records, fault, reference)
                self.assertIn(complaint, [problem.partition(":")[0] for problem in problems])

    def test_of_a_good_run(self):
        job = self.busy_job()
        self.assert_only_delay(job)
        self.assert_rejects(job, Fault(), IN_ANY_RUN | IN_A_GOOD_RUN)
        self.assert_rejects(job, Fault(), {flip_a_bit_of_every_sum: "wrong reduction"},
                            read_records(job.folder))

    def test_of_a_failed_run(self):
        job = self.busy_job()
        at = strike(job.rank_pids([VICTIM]), SIGKILL)
        self.assert_fatal(job, at, [VICTIM])
        self.assert_rejects(job, Fault("fatal", at, {VICTIM}), IN_ANY_RUN | IN_A_FAILED_RUN)

        path, power_loss = job.folder / f"rank-{VICTIM}.record", Fault("power-loss", at, {VICTIM})
        path.write_bytes(path.read_bytes()[:500])
        self.assert_rejects(job, power_loss, {reorder: "reordered"})
        path.unlink()
        self.assert_rejects(job, power_loss, IN_A_FAILED_RUN)
