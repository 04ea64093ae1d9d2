"""A launcher of our own with the least of PMI-1, which has the habits of MPICH's newer mpiexec."""

import signal
import socket
import threading

import hosted
from harness import LaunchTest, subject


class LeastLauncher(LaunchTest):
    def launch(self, mapping, *mode, tells_of_deaths=False):
        """Starts four ranks."""
        store, everybody, ranks = {"PMI_process_mapping": mapping}, threading.Barrier(4), []

        def serve(line):
            with line, line.makefile() as requests:
                for request in requests:
                    fields = dict(word.split("=", 1) for word in request.split())
                    if fields["cmd"] == "put":
                        store[fields["key"]] = fields["value"]
                    if fields["cmd"] == "barrier_in":
                        everybody.wait()
                    value = store.get(fields.get("key"), "")
                    line.sendall(f"cmd=done rc=0 kvsname=kvs_0 appnum=0 value={value}\n".encode())
            for rank in ranks if tells_of_deaths else ():
                rank.process.send_signal(signal.SIGUSR1)

        for rank in range(everybody.parties):
            ours, theirs = socket.socketpair()
            with theirs:
                fd = theirs.fileno()
                env = {**hosted.LIBRARY, "PMI_FD": str(fd), "PMI_RANK": str(rank), "PMI_SIZE": "4"}
                ranks.append(self.start_command(subject(), *mode, env=env, pass_fds=[fd]))
            threading.Thread(target=serve, args=[ours], daemon=True).start()
        return ranks

    def places(self, mapping):
        ranks = self.launch(mapping, "place")
        self.assert_succeeds(*ranks)
        return [int(rank.lines("place ")[0].split()[2]) for rank in ranks]

    def test_a_mapping_with_repeated_groups_is_read(self):
        self.assertEqual(self.places("(vector,[(0,2,1)]x2)"), [0, 1, 0, 1])

    def test_host_names_stand_in_for_a_mapping_that_cannot_be_read(self):
        self.assertEqual(self.places("(vector,{0..1}*2)"), [0, 0, 0, 0])

    def test_a_launcher_that_takes_each_closed_socket_for_a_death_kills_no_rank(self):
        self.assert_sums(self.launch("(vector,(0,2,2))", "sum", tells_of_deaths=True), 4)

    def test_a_programs_own_handler_gets_no_notice_of_a_death_during_a_sound_job(self):
        ranks = self.launch("(vector,(0,2,2))", "checkpoint", tells_of_deaths=True)
        for rank in ranks:
            rank.wait_ready(1)
        for rank in ranks:
            rank.process.terminate()
        self.assert_succeeds(*ranks)
        self.assertEqual(ranks[0].lines("checkpoint"), [f"checkpoint 0 on {signal.SIGTERM:d}: 6"])
