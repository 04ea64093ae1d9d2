/* The receiving end of channel `s`: receiver.cpp, grants.cpp and search.cpp. Part of channel.pml. */

#define IDLE     0
#define GRANTING 1
#define ASKING   2

typedef Inbound {
  byte next_sequence, request, reserved_slots;
  byte asked;          /* the tag */
  byte answer = NONE;  /* the message offered, which stays true until it leaves the backlog */
  byte answer_asked;
  byte take_due = NONE;
  /* The sweep: the sender has nothing for the wants below these numbers. */
  byte named_done, wildcard_done;
  byte restart_at = NONE;
  byte nothing_fits;  /* a bit for each tag, and one for ANY */
  byte leads;         /* a bit for each tag */
  bit held, reject_due, request_due, with_data, waiting, to_examine
};
Inbound inbound[SENDERS];
#define here inbound[s]

byte pooled, reserved, ripe_below;
#define unreserved (POOL - pooled - reserved)

inline earliest_receive(which) {
  r = 0;
  do
  :: r < RECEIVES && !fits(r, s, which) -> r++
  :: else -> break
  od
}

inline start_receive(from, with_tag, first_sender) {
  r = posted;
  posted++;
  want[r].pending = true;
  want[r].source = from;
  want[r].tag = with_tag;
  for (number : 0 .. SENDERS - 1) {
    i = (first_sender + number) % SENDERS;
    for (m : 0 .. SENDS - 1) {
      if
      :: message[i].in_pool[m] && fits(r, i, m) ->
         message[i].in_pool[m] = false;
         pooled--;
         deliver(i, m, r)
      :: else
      fi
    }
  }
  if
  :: want[r].pending && from != ANY && inbound[from].held -> inbound[from].to_examine = true
  :: else
  fi
}

/* Grants. Who gets one, and how large it is, is left open. */

inline grant(slots) {
  assert(here.held && here.request != GRANTING);
  here.waiting = false;
  here.request = GRANTING;
  here.request_due = true;
  here.reserved_slots = slots;
  reserved = reserved + slots
}

inline enqueue(has_backlog) {
  if
  :: has_backlog -> here.waiting = true
  :: else -> grant(0)
  fi
}

/* The search. */

#define known_empty(pattern) ((here.nothing_fits & (1 << pattern | 1 << ANY)) != 0)

inline skip_answered(next, from, done) {
  next = done;
  do
  :: next < posted && !(want[next].pending && want[next].source == from) -> next++
  :: next < posted && known_empty(want[next].tag) -> next++; done = next
  :: else -> break
  od
}

/* Leaves the want in `found`, or NONE. */
inline next_unanswered() {
  do
  :: true ->
     skip_answered(named, s, here.named_done);
     skip_answered(wildcard, ANY, here.wildcard_done);
     found = (wildcard < ripe_below && wildcard < named -> wildcard
              : (named < posted -> named : NONE));
     if
     :: here.restart_at == NONE || found < here.restart_at -> break
     :: else -> here.named_done = 0; here.wildcard_done = 0; here.restart_at = NONE
     fi
  od
}

#define has_lead(tag) ((here.leads & 1 << tag) != 0)

/* Leaves a want that the sweep has passed in `found`, or else drops the lead. */
inline follow_lead(lead) {
  r = 0;
  do
  :: r < posted && !(want[r].pending && admits(want[r].tag, lead) &&
                     ((want[r].source == s && r < here.named_done) ||
                      (want[r].source == ANY && r < here.wildcard_done))) -> r++
  :: else -> break
  od;
  if
  :: r < posted ->
#ifdef BUG_lead_dropped_early
     here.leads = here.leads & ~(1 << lead);
#endif
     found = r
  :: else -> here.leads = here.leads & ~(1 << lead)
  fi
}

inline ask(for_want) {
  here.request = ASKING;
  here.request_due = true;
  here.asked = want[for_want].tag;
  if
  :: here.with_data = true
  :: want[for_want].source == ANY -> here.with_data = false  /* another fetch is under way */
  fi
}

inline forget_answer() {
  here.answer = NONE;
  here.answer_asked = 0
}

inline use_answer() {
  earliest_receive(here.answer);
  if
  :: r == RECEIVES
#ifndef BUG_answer_given_to_wider_receive
  :: r < RECEIVES && !admits(here.answer_asked, want[r].tag) -> ask(r)
#endif
  :: else ->
     assert(here.request != GRANTING && here.take_due == NONE);
     deliver(s, here.answer, r);
     here.take_due = here.answer;
     forget_answer()
  fi
}

/* Which lead goes first, or whether the sweep does (ANY), is left open. */
inline examine(first_lead) {
  here.to_examine = false;
  if
  :: here.request == IDLE && here.answer != NONE ->
     earliest_receive(here.answer);
     if
     :: r < RECEIVES && want[r].source == ANY -> ask(r)  /* a small message is fetched */
     :: use_answer()
     fi
  :: else
  fi;
  if
  :: here.request == IDLE ->
     next_unanswered();
     if
     :: first_lead != ANY -> follow_lead(first_lead)
     :: else
     fi;
     for (i : 0 .. 1) {
       if
       :: found == NONE && has_lead(i) -> follow_lead(i)
       :: else
       fi
     }
     if
     :: found != NONE -> ask(found)
     :: else
     fi
  :: else
  fi
}

inline ripen_wildcards() {
  for (r : ripe_below .. posted - 1) {
    for (i : 0 .. SENDERS - 1) {
      inbound[i].to_examine =
          inbound[i].to_examine || (inbound[i].held && want[r].pending && want[r].source == ANY)
    }
  }
  ripe_below = posted
}

inline on_reply() {
  assert(here.request == ASKING && !here.request_due);
  here.request = IDLE;
  here.to_examine = true;
  if
  :: kind == None ->
     here.nothing_fits = here.nothing_fits | 1 << here.asked;
     here.leads = (here.asked == ANY -> 0 : here.leads & ~(1 << here.asked));
     next_unanswered()
  :: kind == Offer ->
     here.answer = value;
     here.answer_asked = here.asked;
     if
     :: here.with_data -> use_answer()
     :: else
     fi
  fi
}

/* Messages. */

inline accept() {
  assert(number == here.next_sequence);
  here.next_sequence++;
  earliest_receive(value);
  if
  :: r < RECEIVES -> deliver(s, value, r)
  :: else ->
     assert(!message[s].delivered[value] && unreserved > 0);
     message[s].in_pool[value] = true;
     pooled++
  fi
}

inline on_message(is_trimmed) {
  earliest_receive(value);
  if
#ifdef BUG_accepted_behind_rejected
  :: here.held && r < RECEIVES -> deliver(s, value, r)
#endif
  :: here.held
  :: is_trimmed || (r == RECEIVES && unreserved == 0) ->
     here.held = true;
     here.reject_due = true;
     here.waiting = true;
     here.to_examine = true
  :: else -> accept()
  fi
}

inline on_granted_message() {
  assert(here.request == GRANTING && !here.request_due && here.reserved_slots > 0);
  here.reserved_slots--;
  reserved--;
#ifndef BUG_stale_answer_kept
  if
  :: here.answer == value -> forget_answer()
  :: else
  fi;
#endif
  accept()
}

inline on_grant_end() {
  assert(here.held && !here.reject_due && here.request == GRANTING && !here.request_due);
  reserved = reserved - here.reserved_slots;
  here.reserved_slots = 0;
  here.request = IDLE;
  here.held = value;
  here.waiting = value;
  here.to_examine = value;
  if
  :: !here.held ->  /* the code does this when it is next held; doing it now saves states */
     forget_answer();
     here.named_done = 0;
     here.wildcard_done = 0;
     here.restart_at = NONE;
     here.leads = 0;
     here.nothing_fits = 0
  :: else
  fi
}

inline on_news(has_room) {
  assert(here.held);
  here.nothing_fits = 0;
  if
  :: value != ANY && has_room -> here.leads = here.leads | 1 << value
  :: else -> here.restart_at = (here.restart_at == NONE -> posted : here.restart_at)
  fi;
  here.to_examine = true
}

inline receiver_on_packet(lacks_room) {
  to_receiver[s] ? kind, value, number;
  if
  :: kind == Message -> on_message(lacks_room)
  :: kind == Granted -> on_granted_message()
  :: kind == GrantEnd -> on_grant_end()
  :: kind == News -> on_news(!lacks_room)
  :: here.request == GRANTING  /* it overrides the ask, and its end will report the backlog */
  :: kind == Demand -> assert(here.held && !here.reject_due); enqueue(value)
  :: else -> on_reply()
  fi;
  if
  :: here.request != ASKING -> here.asked = 0; here.with_data = false  /* saves states */
  :: else
  fi
}

#define receiver_has_output (here.reject_due || here.take_due != NONE || here.request_due)

inline receiver_emit() {
  if
  :: here.reject_due -> to_sender[s] ! Reject, 0, here.next_sequence; here.reject_due = false
#ifdef BUG_request_before_take
  :: here.take_due != NONE && !here.request_due ->
#else
  :: here.take_due != NONE ->
#endif
     to_sender[s] ! Take, here.take_due, here.next_sequence;
     here.take_due = NONE
  :: here.request == GRANTING ->
     to_sender[s] ! Grant, here.reserved_slots, here.next_sequence;
     here.request_due = false
  :: else -> to_sender[s] ! Ask, here.asked, here.next_sequence; here.request_due = false
  fi
}
