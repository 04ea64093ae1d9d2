/* One held channel, after src/protocol/rank/channel and with its names: listings, previews, the
 * cache of offers, and takes that cross a grant or a query. The program is free: each send has
 * either tag, each receive has any pattern, and both come at any time. The receiver asks for
 * anything at any time, drops any run, and uses an offer whenever that is allowed.
 *
 * Left out: what channel.pml has, so rejection, the pool's limit and progress. A listing has all tags.
 * Parameters: SENDS and RECEIVES. */

#define ANY  2
#define NONE 255
#define admits(pattern, value) (pattern == ANY || pattern == value)
#define bit_of(which) (1 << which)
#define has(set, which) ((set & bit_of(which)) != 0)
#define fits(r, m) (pending[r] && admits(wanted[r], tag[m]))

mtype = { Granted, GrantEnd, Listing, FirstPreview, Preview, Answer, NewSend, Grant, Query, Take };

bit tag[SENDS];
byte wanted[RECEIVES];
bit pending[RECEIVES];
byte sent, posted;
byte delivered, in_pool;  /* sets of messages, like all that follow but the counts */

chan to_receiver = [2] of { mtype, byte, byte };
chan to_sender = [2] of { mtype, byte };

/* The sender. */
byte backlog;
byte wish = NONE;  /* the pattern of the query that is being served */
byte to_preview;   /* as of when the wish was begun, since it is served in one go */
bit has_grant, has_listed, follows;

/* The receiver. */
byte request;  /* 0, Grant or Query */
byte runs[3], taken, takes_due;
byte listed[2];
bit run_is_broken, has_listing;

/* These live within one step only. */
hidden byte kind, value, pattern, i, m, r;

inline find_earliest(set, fitting) {
  m = 0;
  do
  :: m < SENDS && !(has(set, m) && admits(fitting, tag[m])) -> m++
  :: else -> break
  od
}

inline earliest_receive(which) {
  r = 0;
  do
  :: r < RECEIVES && !fits(r, which) -> r++
  :: else -> break
  od
}

/* The promise, held against every match. */
inline deliver(which, to) {
  assert(!has(delivered, which));
  for (i : 0 .. SENDS - 1) {
    assert(i >= which || has(delivered, i) || !fits(to, i))
  }
  delivered = delivered | bit_of(which);
  pending[to] = false;
  wanted[to] = 0
}

inline start_send(its_tag) {
  tag[sent] = its_tag;
  backlog = backlog | bit_of(sent);
  sent++;
#ifndef BUG_listing_without_notices
  if
  :: has_listed -> to_receiver ! NewSend, its_tag, 0
  :: else
  fi
#endif
}

inline start_receive(its_pattern) {
  wanted[posted] = its_pattern;
  pending[posted] = true;
  find_earliest(in_pool, its_pattern);
  if
  :: m < SENDS -> in_pool = in_pool & ~bit_of(m); deliver(m, posted)
  :: else
  fi;
  posted++
}

inline sender_on_packet() {
  to_sender ? kind, value;
  if
  :: kind == Grant -> has_grant = true; wish = NONE; to_preview = 0; follows = false
  :: kind == Query -> wish = value
  :: kind == Take -> backlog = backlog & ~bit_of(value)  /* a grant may have sent it */
  fi
}

inline send_listing() {
  value = 0;
  pattern = 0;
  for (m : 0 .. SENDS - 1) {
    value = value + (has(backlog, m) && tag[m] == 0);
    pattern = pattern + (has(backlog, m) && tag[m] == 1)
  }
  to_receiver ! Listing, value, pattern;
  has_listed = true
}

inline send_preview() {
  to_preview = (follows -> to_preview : backlog);
  find_earliest(to_preview, wish);
  if
  :: m < SENDS ->
     to_receiver ! (follows -> Preview : FirstPreview), m, wish;
     to_preview = to_preview & ~bit_of(m);
     follows = true
  :: else -> to_preview = (follows -> to_preview : 0)
  fi
}

inline on_left_backlog(which) {
  for (i : 0 .. ANY) {
    runs[i] = runs[i] & ~bit_of(which)
  }
  listed[tag[which]] = (listed[tag[which]] > 0 -> listed[tag[which]] - 1 : 0)
}

inline on_granted() {
  if
#ifndef BUG_taken_message_granted_again
  :: has(taken, value)
#endif
  :: else ->
     on_left_backlog(value);
     earliest_receive(value);
     if
     :: r < RECEIVES -> deliver(value, r)
     :: else -> assert(!has(delivered, value)); in_pool = in_pool | bit_of(value)
     fi
  fi
}

inline on_preview() {
  if
  :: kind == FirstPreview -> runs[pattern] = 0; run_is_broken = false
  :: else
  fi;
  if
#ifndef BUG_broken_run_continued
  :: run_is_broken
#endif
#ifndef BUG_taken_message_previewed_again
  :: has(taken, value)
#endif
  :: else -> runs[pattern] = runs[pattern] | bit_of(value)
  fi
}

inline receiver_on_packet() {
  to_receiver ? kind, value, pattern;
  if
  :: kind == Granted -> on_granted()
  :: kind == FirstPreview || kind == Preview -> on_preview()
  :: kind == Listing -> has_listing = true; listed[0] = value; listed[1] = pattern
  :: kind == NewSend -> listed[value]++
  :: kind == Answer && request == Grant  /* which has overridden the query */
  :: else -> request = 0; taken = 0; run_is_broken = false
  fi
}

inline use_run(its_pattern) {
  find_earliest(runs[its_pattern], ANY);
  earliest_receive(m);
  if
  :: r < RECEIVES && admits(its_pattern, wanted[r]) ->
     deliver(m, r);
     takes_due = takes_due | bit_of(m);
     taken = (request != 0 -> taken | bit_of(m) : 0);
     on_left_backlog(m)
  :: else
  fi
}

#define path_to_receiver_has_room (len(to_receiver) < 2)
#define may_request (takes_due == 0 && len(to_sender) < 2)
#define for_pattern(p) \
  :: d_step { posted < RECEIVES -> start_receive(p) } \
  :: d_step { request == 0 && may_request -> request = Query; to_sender ! Query, p } \
  :: d_step { runs[p] != 0 -> runs[p] = 0; run_is_broken = request != 0 } \
  :: d_step { runs[p] != 0 -> use_run(p) }

active proctype Channel() {
end:
  do
  for_pattern(0) for_pattern(1) for_pattern(ANY)
  :: d_step { sent < SENDS && path_to_receiver_has_room -> start_send(0) }
  :: d_step { sent < SENDS && path_to_receiver_has_room -> start_send(1) }
  :: d_step { request != Grant && may_request -> request = Grant; to_sender ! Grant, 0 }
  :: d_step { takes_due != 0 && len(to_sender) < 2 ->
              find_earliest(takes_due, ANY);
              takes_due = takes_due & ~bit_of(m);
              to_sender ! Take, m }
  :: d_step { len(to_sender) > 0 -> sender_on_packet() }
  :: d_step { len(to_receiver) > 0 -> receiver_on_packet() }
  :: d_step { wish != NONE && !has_listed && path_to_receiver_has_room -> send_listing() }
  :: d_step { wish != NONE && path_to_receiver_has_room -> send_preview() }
  :: d_step { wish != NONE && path_to_receiver_has_room ->
              to_receiver ! Answer, 0, 0; wish = NONE; to_preview = 0; follows = false }
  :: d_step { has_grant && backlog != 0 && path_to_receiver_has_room ->
              find_earliest(backlog, ANY);
              backlog = backlog & ~bit_of(m);
              to_receiver ! Granted, m, 0 }
  :: d_step { has_grant && path_to_receiver_has_room -> to_receiver ! GrantEnd, 0, 0; has_grant = false }
  /* Once all news has arrived, the listing has every tag that is still to be found. */
  :: d_step { has_listing && len(to_receiver) == 0 ->
              for (m : 0 .. SENDS - 1) {
                assert(!has(backlog, m) || has(delivered, m) || listed[tag[m]] > 0)
              }
              skip }
  od
}
