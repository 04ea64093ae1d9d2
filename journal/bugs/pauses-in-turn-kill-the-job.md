# Two machines that pause in turn end a healthy job once their connection is reset

**Found by.** An independent tester of the failure detector, on the running system.

**How it showed.** The two machines of a job were paused in turn, for 8.2 s at a time, and their connection was reset during the first pause. Each was awake for 7.8 s between its pauses.
The job failed with "was silent" or "took no data", though not in every run.

**Cause.** Each step of a handshake then takes one turn, so the data moves again only after about six. A stall's excuses are capped, and it was fatal after 26.4 s.
We had first guessed that greetings and pings did not count as signs of life. In a model of two links they did, and every verdict was "took no data".

**Fix.** A machine that has paused during a stall, and has used those excuses up, blames the path only once the peer has answered a question from after that pause, or 20 s later.

**What failed on the way.** Letting any late answer excuse the stall cured the model only where UDP passed.
And at first any pause counted, so that one of 1 s put the error for a dying path off from 18 to 35 s. A tester found that, and `LinkVerdict.AShortPauseDoesNotPutOffTheVerdictOnADyingPath` tests it.

**Test.** `LinkVerdict.MachinesWithoutAConnectionThatAreNeverAwakeTogetherAreOnlyDelayed`, and `test_two_machines_without_a_connection_pause_in_turn` in `tests/fault/test_false_alarms.py`.

**Cost.** If both ends of a path that passes no data pause in turn, its error waits until they are awake together, for five minutes at most.
