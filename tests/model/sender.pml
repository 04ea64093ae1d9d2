/* The sending end of channel `s`: sender.cpp and sender_backlog.cpp. Part of channel.pml. */

#define GONE      0
#define UNSENT    1
#define IN_FLIGHT 2

typedef Outbound {
  byte place[SENDS];
  byte unsent, in_flight, next_sequence;
  byte granted = NONE;  /* slots left of the grant being served */
  byte asked = NONE;    /* the tag */
  byte news_tag = ANY;  /* ANY: it names none */
  bit held, answered_none, news_due, demand_due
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
#ifndef BUG_no_news
  :: out.answered_none ->
#ifdef BUG_news_overwritten
     out.answered_none = may_name;
#else
     out.answered_none = may_name && !out.news_due;
#endif
     out.news_tag = (out.answered_none -> its_tag : ANY);
     out.news_due = true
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

inline serve_ask() {
  find_earliest(UNSENT, out.asked);
  if
  :: m < SENDS -> to_receiver[s] ! Offer, m, 0
  :: else -> to_receiver[s] ! None, 0, 0; out.answered_none = true
  fi;
  out.asked = NONE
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
  (out.held -> (out.news_due || out.demand_due || out.asked != NONE || out.granted != NONE) \
             : out.unsent > 0)

/* Within a step, the first option that can run is taken. */
inline sender_emit() {
  if
  :: !out.held -> transmit_oldest(Message, IN_FLIGHT); out.in_flight++
  :: out.news_due -> to_receiver[s] ! News, out.news_tag, 0; out.news_due = false; out.news_tag = ANY
  :: out.demand_due -> to_receiver[s] ! Demand, (out.unsent > 0), 0; out.demand_due = false
  :: out.asked != NONE -> serve_ask()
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
  out.answered_none = false;
  out.news_due = false;
  out.news_tag = ANY;
  out.demand_due = false;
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
  out.demand_due = out.demand_due || m == which;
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
     out.asked = NONE
  :: kind == Ask ->
     assert(out.held && out.granted == NONE && out.asked == NONE);
     out.asked = value
  :: kind == Take -> on_take(value)
  fi
}
