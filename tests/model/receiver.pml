/* The receiving end of channel `s`: ReceiverHold, Receiver, Grants and Search. Part of channel.pml. */

#define IDLE     0
#define GRANTING 1
#define QUERYING 2

typedef Inbound {
  byte next_sequence, request, reserved_slots;
  byte queried;       /* the tag */
  byte offer = NONE;  /* the message offered, which stays true until it leaves the backlog */
  byte offer_queried;
  byte take_due = NONE;
  /* The cursor: the sender has nothing for the entries below these numbers. */
  byte named_done, wildcard_done;
  byte restart_at = NONE;
  byte nothing_fits;  /* a bit for each tag, and one for ANY */
  byte hints;         /* a bit for each tag */
  bit held, reject_due, request_due, with_data, waiting, to_examine
};
Inbound inbound[SENDERS];
#define here inbound[s]

byte pooled, reserved, eligible_below;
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
  entry[r].pending = true;
  entry[r].source = from;
  entry[r].tag = with_tag;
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
  :: entry[r].pending && from != ANY && inbound[from].held -> inbound[from].to_examine = true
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
  :: next < posted && !(entry[next].pending && entry[next].source == from) -> next++
  :: next < posted && known_empty(entry[next].tag) -> next++; done = next
  :: else -> break
  od
}

/* Leaves the entry in `found`, or NONE. */
inline next_unanswered() {
  do
  :: true ->
     skip_answered(named, s, here.named_done);
     skip_answered(wildcard, ANY, here.wildcard_done);
     found = (wildcard < eligible_below && wildcard < named -> wildcard
              : (named < posted -> named : NONE));
     if
     :: here.restart_at == NONE || found < here.restart_at -> break
     :: else -> here.named_done = 0; here.wildcard_done = 0; here.restart_at = NONE
     fi
  od
}

#define has_hint(tag) ((here.hints & 1 << tag) != 0)

/* Leaves an entry that the cursor has passed in `found`, or else drops the hint. */
inline follow_hint(hint) {
  r = 0;
  do
  :: r < posted && !(entry[r].pending && admits(entry[r].tag, hint) &&
                     ((entry[r].source == s && r < here.named_done) ||
                      (entry[r].source == ANY && r < here.wildcard_done))) -> r++
  :: else -> break
  od;
  if
  :: r < posted ->
#ifdef BUG_hint_dropped_early
     here.hints = here.hints & ~(1 << hint);
#endif
     found = r
  :: else -> here.hints = here.hints & ~(1 << hint)
  fi
}

inline query(for_entry) {
  here.request = QUERYING;
  here.request_due = true;
  here.queried = entry[for_entry].tag;
  if
  :: here.with_data = true
  :: entry[for_entry].source == ANY -> here.with_data = false  /* another data query runs */
  fi
}

inline forget_offer() {
  here.offer = NONE;
  here.offer_queried = 0
}

inline use_offer() {
  earliest_receive(here.offer);
  if
  :: r == RECEIVES
#ifndef BUG_offer_given_to_wider_receive
  :: r < RECEIVES && !admits(here.offer_queried, entry[r].tag) -> query(r)
#endif
  :: else ->
     assert(here.request != GRANTING && here.take_due == NONE);
     deliver(s, here.offer, r);
     here.take_due = here.offer;
     forget_offer()
  fi
}

/* Which hint goes first, or whether the cursor does (ANY), is left open. */
inline examine(first_hint) {
  here.to_examine = false;
  if
  :: here.request == IDLE && here.offer != NONE ->
     earliest_receive(here.offer);
     if
     :: r < RECEIVES && entry[r].source == ANY -> query(r)  /* for its data */
     :: use_offer()
     fi
  :: else
  fi;
  if
  :: here.request == IDLE ->
     next_unanswered();
     if
     :: first_hint != ANY -> follow_hint(first_hint)
     :: else
     fi;
     for (i : 0 .. 1) {
       if
       :: found == NONE && has_hint(i) -> follow_hint(i)
       :: else
       fi
     }
     if
     :: found != NONE -> query(found)
     :: else
     fi
  :: else
  fi
}

inline make_wildcards_eligible() {
  for (r : eligible_below .. posted - 1) {
    for (i : 0 .. SENDERS - 1) {
      inbound[i].to_examine =
          inbound[i].to_examine || (inbound[i].held && entry[r].pending && entry[r].source == ANY)
    }
  }
  eligible_below = posted
}

inline on_reply() {
  assert(here.request == QUERYING && !here.request_due);
  here.request = IDLE;
  here.to_examine = true;
  if
  :: kind == NoMatch ->
     here.nothing_fits = here.nothing_fits | 1 << here.queried;
     here.hints = (here.queried == ANY -> 0 : here.hints & ~(1 << here.queried));
     next_unanswered()
  :: kind == Offer ->
     here.offer = value;
     here.offer_queried = here.queried;
     if
     :: here.with_data -> use_offer()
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
#ifndef BUG_stale_offer_kept
  if
  :: here.offer == value -> forget_offer()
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
     forget_offer();
     here.named_done = 0;
     here.wildcard_done = 0;
     here.restart_at = NONE;
     here.hints = 0;
     here.nothing_fits = 0
  :: else
  fi
}

inline on_notice(has_room) {
  assert(here.held);
  here.nothing_fits = 0;
  if
  :: value != ANY && has_room -> here.hints = here.hints | 1 << value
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
  :: kind == NewSend -> on_notice(!lacks_room)
  :: here.request == GRANTING  /* it overrides the query, and its end will report the backlog */
  :: kind == BacklogSize -> assert(here.held && !here.reject_due); enqueue(value)
  :: else -> on_reply()
  fi;
  if
  :: here.request != QUERYING -> here.queried = 0; here.with_data = false  /* saves states */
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
  :: else -> to_sender[s] ! Query, here.queried, here.next_sequence; here.request_due = false
  fi
}
