/* The global recovery of src/protocol/control/recovery.cpp, with the same names: alerts that
 * overlap in every phase, and the drain by counting. Records on a link of the tree keep their
 * order. Packets take other routes, so they may arrive at any time.
 *
 * Parameters: MACHINES, RADIX, OVERFLOWS and PACKETS (the last two for the whole job). */

#define me          _pid
#define first_child (me * RADIX + 1)
#define is_child(n) (n < MACHINES && n < first_child + RADIX)
#define UNREPORTED  99

mtype = { Running, Stopped, Resuming, Alert, Stop, Drained, Resume, Resumed };

chan up[MACHINES] = [PACKETS + 3] of { mtype, byte, short };  /* from machine n to its parent */
chan down[MACHINES] = [2] of { mtype, byte };                 /* to machine n from its parent */

mtype phase[MACHINES] = Running;
byte epoch[MACHINES];
short child_balance[MACHINES] = UNREPORTED;  /* what machine n's parent has heard from it */

/* Only the checks read these. */
byte on_the_way[MACHINES];
bool awaits_recovery[MACHINES];
bool served_an_overflow;
byte overflows_left = OVERFLOWS, packets_left = PACKETS;

hidden byte n;
hidden short sum;

inline tell_children(kind) {
  n = first_child;
  do
  :: is_child(n) -> down[n] ! kind, epoch[me]; children_awaited++; n++
  :: else -> break
  od
}

inline stop() {
  epoch[me]++;
  phase[me] = Stopped;
  alert_due = false;
  alert_sent = false;
  reported_balance = UNREPORTED;
  tell_children(Stop)
}

inline resume() {
  phase[me] = Resuming;
  tell_children(Resume);
  served_an_overflow = served_an_overflow || awaits_recovery[me];
  awaits_recovery[me] = false
}

inline check_all_stopped_and_drained() {
  for (n : 0 .. MACHINES - 1) {
    assert(phase[n] == Stopped && epoch[n] == epoch[0]);
    assert(on_the_way[n] == 0)
  }
}

inline report_drain() {
  sum = sent_minus_received;
  n = first_child;
  do
  :: is_child(n) -> sum = sum + child_balance[n]; n++
  :: else -> break
  od;
  if
#ifdef BUG_resume_without_counting
  :: me == 0 ->
#else
  :: me == 0 && sum == 0 ->
#endif
     check_all_stopped_and_drained();
     resume()
#ifdef BUG_no_second_report
  :: me != 0 && reported_balance == UNREPORTED ->
#else
  :: me != 0 && reported_balance != sum ->
#endif
     reported_balance = sum;
     up[me] ! Drained, epoch[me], sum
  :: else
  fi
}

inline advance() {
  if
  :: phase[me] == Resuming && children_awaited == 0 ->
     phase[me] = Running;
     if
     :: me == 0 -> assert(served_an_overflow); served_an_overflow = false
     :: else -> up[me] ! Resumed, epoch[me], 0
     fi
  :: else
  fi;
  if
#ifdef BUG_stop_during_fan_out
  :: alert_due && me == 0 && phase[me] != Stopped -> stop()
#else
  :: alert_due && me == 0 && phase[me] == Running -> stop()
#endif
  :: alert_due && me != 0 && !alert_sent -> alert_sent = true; up[me] ! Alert, epoch[me], 0
  :: else
  fi;
  if
  :: phase[me] == Stopped && children_awaited == 0 -> report_drain()
  :: else
  fi
}

inline on_record_from(child) {
  up[child] ? kind, its_epoch, balance;
  if
  :: kind == Alert ->
#if defined BUG_alert_lost_in_fan_out
     alert_due = alert_due || phase[me] == Running
#elif defined BUG_crossed_alert_kept
     alert_due = true
#else
     alert_due = alert_due || phase[me] != Stopped
#endif
  :: kind == Drained ->
     assert(its_epoch == epoch[me]);
     if
     :: phase[me] == Stopped ->
        children_awaited = children_awaited - (child_balance[child] == UNREPORTED);
        child_balance[child] = balance
     :: else
     fi
  :: kind == Resumed ->
     assert(phase[me] == Resuming && its_epoch == epoch[me] && child_balance[child] != UNREPORTED);
     child_balance[child] = UNREPORTED;
     children_awaited--
  fi
}

inline on_record_from_parent() {
  down[me] ? kind, its_epoch;
  if
  :: kind == Stop ->
     assert(phase[me] == Running && its_epoch == epoch[me] + 1);
     stop()
  :: kind == Resume ->
     assert(phase[me] == Stopped && reported_balance != UNREPORTED && its_epoch == epoch[me]);
     resume()
  fi
}

hidden byte kind, its_epoch;
hidden short balance;

#ifdef BUG_sends_while_stopped
#define may_send (packets_left > 0)
#else
#define may_send (packets_left > 0 && phase[me] != Stopped)
#endif
#define has_record(child) is_child(child) && len(up[child]) > 0
#define send_to(offset) d_step { may_send && offset < MACHINES -> packets_left--; \
                                 sent_minus_received++; on_the_way[(me + offset) % MACHINES]++ }

active [MACHINES] proctype Machine() {
  bool alert_due, alert_sent;
  bool had_event;  /* any number of events may come before the next advance() */
  byte children_awaited;
  short sent_minus_received, reported_balance = UNREPORTED;
end:
  do
  :: d_step { overflows_left > 0 ->
              overflows_left--;
              awaits_recovery[me] = true;
              alert_due = alert_due || phase[me] != Stopped;
              had_event = true }
  :: send_to(1)
  :: send_to(2)
  :: send_to(3)
  :: d_step { on_the_way[me] > 0 -> on_the_way[me]--; sent_minus_received--; had_event = true }
  :: d_step { len(down[me]) > 0 -> on_record_from_parent(); had_event = true }
  :: d_step { has_record(first_child) -> on_record_from(first_child); had_event = true }
  :: d_step { has_record(first_child + 1) -> on_record_from(first_child + 1); had_event = true }
  /* A root with nobody to wait for needs a second turn: Recovery::deadline() asks for it. */
  :: d_step { had_event -> advance(); had_event = (phase[me] == Resuming && children_awaited == 0) }
  od
}

/* When nothing more can happen, the job is running and every overflow has had its recovery. */
active proctype AtRest() {
  timeout ->
  d_step {
    for (n : 0 .. MACHINES - 1) {
      assert(phase[n] == Running && !awaits_recovery[n])
    }
    skip
  }
}
