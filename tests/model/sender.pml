/* The sending end of channel `s`: SenderHold, SendQueue and Sender. Part of channel.pml. */

#define GONE      0
#define UNSENT    1
#define IN_FLIGHT 2

typedef Outbound {
  byte place[SENDS];
  byte unsent, in_flight, next_sequence;
  byte granted = NONE;  /* slots left of the grant being served */
  byte queried = NONE;  /* the tag */
  byte notice_tag = ANY;  /* ANY: it names none */
  bit held, answered_no_match, notice_due, backlog_size_due
};
Outbound outbound[SENDERS];
#define out outbound[s]

inline find_earliest(where, pattern) {
  m = 0;
  do
  :: m < SENDS && !(out.place[m] == where && admits(pattern, message[s].tag[m])) -> m++
  :: else -> break
  od
}

/* The code counts how many more sends it may name. Here any one may be the last. */
inline start_send(its_tag, may_name) {
  message[s].tag[message[s].count] = its_tag;
  out.place[message[s].count] = UNSENT;
  message[s].count++;
  out.unsent++;
  if
#ifndef BUG_no_notice
  :: out.answered_no_match ->
#ifdef BUG_notice_overwritten
     out.answered_no_match = may_name;
#else
     out.answered_no_match = may_name && !out.notice_due;
#endif
     out.notice_tag = (out.answered_no_match -> its_tag : ANY);
     out.notice_due = true
  :: else
#else
  :: true
#endif
  fi
}

inline transmit_oldest(as, to) {
  find_earliest(UNSENT, ANY);
  to_receiver[s] ! as, m, out.next_sequence;
  out.next_sequence++;
  out.place[m] = to;
  out.unsent--
}

inline serve_query() {
  find_earliest(UNSENT, out.queried);
  if
  :: m < SENDS -> to_receiver[s] ! Offer, m, 0
  :: else -> to_receiver[s] ! NoMatch, 0, 0; out.answered_no_match = true
  fi;
  out.queried = NONE
}

inline serve_grant() {
  if
  :: out.unsent > 0 && out.granted > 0 -> transmit_oldest(Granted, GONE); out.granted--
  :: else ->
     to_receiver[s] ! GrantEnd, (out.unsent > 0), 0;
     out.granted = NONE;
     out.held = out.unsent > 0
  fi
}

#define sender_has_output \
  (out.held -> (out.notice_due || out.backlog_size_due || \
                out.queried != NONE || out.granted != NONE) \
             : out.unsent > 0)

/* Within a step, the first option that can run is taken. */
inline sender_emit() {
  if
  :: !out.held -> transmit_oldest(Message, IN_FLIGHT); out.in_flight++
  :: out.notice_due ->
     to_receiver[s] ! NewSend, out.notice_tag, 0; out.notice_due = false; out.notice_tag = ANY
  :: out.backlog_size_due ->
     to_receiver[s] ! BacklogSize, (out.unsent > 0), 0; out.backlog_size_due = false
  :: out.queried != NONE -> serve_query()
  :: else -> serve_grant()
  fi
}

inline on_ack(next_expected) {
  assert(out.next_sequence >= next_expected);
  do
  :: out.in_flight > out.next_sequence - next_expected ->
     find_earliest(IN_FLIGHT, ANY);
     out.place[m] = GONE;
     out.in_flight--
  :: else -> break
  od
}

inline on_reject() {
  assert(!out.held && out.in_flight > 0);
  out.held = true;
  out.answered_no_match = false;
  out.notice_due = false;
  out.notice_tag = ANY;
  out.backlog_size_due = false;
  do
  :: out.in_flight > 0 ->
     find_earliest(IN_FLIGHT, ANY);
     out.in_flight--;
     out.next_sequence--;
#ifdef BUG_rejected_message_dropped
     out.place[m] = GONE
#else
     out.place[m] = UNSENT;
     out.unsent++
#endif
  :: else -> break
  od
}

inline on_take(which) {
  assert(out.place[which] == UNSENT);
  find_earliest(UNSENT, ANY);
  out.backlog_size_due = out.backlog_size_due || m == which;
#ifndef BUG_taken_message_kept
  out.place[which] = GONE;
  out.unsent--
#endif
}

inline sender_on_packet() {
  to_sender[s] ? kind, value, number;
  on_ack(number);
  if
  :: kind == Reject -> on_reject()
  :: kind == Grant ->
     assert(out.held && out.granted == NONE);
     out.granted = value;
     out.queried = NONE
  :: kind == Query ->
     assert(out.held && out.granted == NONE && out.queried == NONE);
     out.queried = value
  :: kind == Take -> on_take(value)
  fi
}
