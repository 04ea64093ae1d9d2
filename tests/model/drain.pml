/* The drain of src/protocol/agent/recovery/drain.cpp on one route: machine 0 sends to machine 2
 * through the relay 1, which also sends packets of its own. The trees are left out (see
 * recovery.pml). In their place a root sees whatever each machine last chose to report, and may
 * resume at any moment, fencing the machines that have not reported and the links that are named as
 * undrained. The other root may then go on judging the same recovery by later reports.
 *
 * Parameters: PACKETS and EPOCHS. With STRICT the root fences nothing, and the drain must end. */

/* Only a fence lets two roots come to different ends. */
#ifdef BUG_premature_acknowledgement_counts
#undef STRICT
#endif

#define me      _pid
#define SOURCE  0
#define RELAY   1
#define SINK    2
/* Link n leads from machine n to the next. A set of links is a mask. */
#define FIRST_LINK  1
#define SECOND_LINK 2
#define UNREPORTED  9

/* A packet is the machine that sent it first, and the recoveries which that machine had ended. */
chan data[2] = [PACKETS] of { byte, byte };
/* An acknowledgement is its epoch, the records received, whether the next link still has some, and
 * whether it is early. An early one has its sender's epochs_ended in place of the epoch. */
chan acknowledgements[2] = [2 * PACKETS + 1] of { byte, byte, bool, bool };

byte epoch[3], epochs_ended[3];
byte decided;  /* the latest epoch in which a root has resumed */
byte judged;   /* the same for both roots: it is `decided`, or one less */
byte statement[3] = UNREPORTED;  /* each machine's undrained links in epoch `judged` + 1 */
byte packets_left = PACKETS;

/* Only the check reads this: the packets in flight, by origin and by their sender's epochs_ended. */
byte in_flight[2 * (EPOCHS + 1)];
#define flying(origin, ended) in_flight[(origin) * (EPOCHS + 1) + (ended)]

#define is_stopped (epoch[me] > epochs_ended[me])
#ifdef BUG_old_onward_kept
#define onward_link (onward_epoch != 0 -> SECOND_LINK : 0)
#else
#define onward_link (onward_epoch == epoch[me] -> SECOND_LINK : 0)
#endif
#define undrained_links ((acknowledged < (has_reported -> reported : sent) -> 1 << me : 0) | onward_link)
#ifdef BUG_early_acknowledgement_after_the_report
#define may_acknowledge_early true
#else
#define may_acknowledge_early (!has_reported)
#endif
#ifdef BUG_premature_acknowledgement_counts
#define is_premature false
#else
#define is_premature (is_early && heard_epoch > epochs_ended[me])
#endif

hidden byte origin, ended, heard_epoch, records, is_onward, is_early, n, fenced_links;

inline count_as_arrived(count) {
  acknowledged = count;
  premature = 0;
  premature_epoch = 0;
  if
  :: relayed_late != 0 && relayed_late <= acknowledged ->
     relayed_late = 0;
#ifndef BUG_no_second_acknowledgement
     is_owed_acknowledgement = true
#endif
  :: else
  fi
}

active [3] proctype Machine() {
  byte sent, acknowledged, received, reported;
  byte relayed_late;  /* the last such record on the next link, or 0 */
  byte onward_epoch, newest_epoch;
  byte premature, premature_epoch;  /* an early acknowledgement that does not count yet, or 0 */
  bool is_owed_acknowledgement, has_reported;
end:
  do
  :: d_step { me != SINK && !is_stopped && packets_left > 0 ->
              packets_left--; sent++; flying(me, epochs_ended[me])++;
              data[me] ! me, epochs_ended[me] }
  :: d_step { me != SOURCE && len(data[(me + 1) % 2]) > 0 ->
              data[me - 1] ? origin, ended;
              received++;
              is_owed_acknowledgement = true;
              if
              :: me == SINK -> flying(origin, ended)--
              :: else ->
                 data[me] ! origin, ended;
                 sent++;
#ifndef BUG_late_relaying_unnoticed
                 relayed_late = (has_reported -> sent : relayed_late)
#endif
              fi }
  :: d_step { me != SINK && len(acknowledgements[me % 2]) > 0 ->
              acknowledgements[me] ? heard_epoch, records, is_onward, is_early;
              if
              :: is_premature -> premature = records; premature_epoch = heard_epoch
              :: else -> count_as_arrived(records)
              fi;
              if
              :: !is_early ->
#ifndef STRICT
                 newest_epoch = heard_epoch;
#endif
                 onward_epoch = (is_onward -> heard_epoch : 0)
              :: else
              fi }
  :: d_step { is_stopped && is_owed_acknowledgement ->
              is_owed_acknowledgement = false;
              assert(nfull(acknowledgements[me - 1]));
              acknowledgements[me - 1] ! epoch[me], received, relayed_late != 0, false }
  :: d_step { may_acknowledge_early && is_owed_acknowledgement ->
              is_owed_acknowledgement = false;
              assert(nfull(acknowledgements[me - 1]));
              acknowledgements[me - 1] ! epochs_ended[me], received, false, true }
  :: d_step { !is_stopped && epoch[me] < EPOCHS && epoch[me] <= decided -> epoch[me]++ }
  :: d_step { is_stopped && epoch[me] == judged + 1 && newest_epoch <= epoch[me] &&
              statement[me] != undrained_links ->
              statement[me] = undrained_links;
              reported = (has_reported -> reported : sent);
              has_reported = true }
  :: d_step { is_stopped && epoch[me] <= decided ->
              epochs_ended[me]++; has_reported = false; reported = 0; relayed_late = 0;
              if
#ifndef BUG_premature_acknowledgement_forgotten
              :: premature != 0 && premature_epoch <= epochs_ended[me] -> count_as_arrived(premature)
#endif
              :: else
              fi }
  od
}

#define is_silent(m) (statement[m] == UNREPORTED)
#define links_of(m)  (is_silent(m) -> 0 : statement[m])

active proctype Root() {
end:
  do
#ifdef STRICT
  :: d_step { statement[0] == 0 && statement[1] == 0 && statement[2] == 0 ->
#else
  :: d_step { !is_silent(0) || !is_silent(1) || !is_silent(2) ->
#endif
       /* The claim: a packet from before this stop is in flight only if its route is fenced. */
       fenced_links = links_of(0) | links_of(1) | links_of(2);
       if
       :: is_silent(RELAY) || is_silent(SINK) || (fenced_links & SECOND_LINK) != 0
       :: else ->
          for (n : 0 .. judged) {
            assert(flying(RELAY, n) == 0);
            assert(flying(SOURCE, n) == 0 || is_silent(SOURCE) || (fenced_links & FIRST_LINK) != 0)
          }
       fi;
       decided = judged + 1;
#ifndef STRICT
       skip }
  :: d_step { decided > judged ->
#endif
       judged++;
       for (n : 0 .. 2) { statement[n] = UNREPORTED }
       skip }
  od
}

/* When nothing more can happen, every recovery has ended. */
active proctype AtRest() {
  timeout -> assert(decided == EPOCHS)
}
