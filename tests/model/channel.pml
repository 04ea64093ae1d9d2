/* Senders and one receiver with a tiny pool, after src/protocol/rank/channel and with its names:
 * rejection, grants, and the search with queries, offers, notices, tag hints and takes. The program
 * is free: each send has either tag, each receive has any pattern, and both come at any time. Every
 * packet is sent in a step of its own, as if the path were full or the job stopped in between. Any
 * unsolicited message may be rejected, as a trimmed one is, and any hint may find no room.
 *
 * Left out: probes, cancelling, the rendezvous after a take, messages of more than one slot, and
 * what previews.pml has.
 * Parameters: SENDERS (1 or 2), SENDS (by each), RECEIVES and POOL. WITHOUT_HINTS saves states. */

#define s    _pid  /* the sender, and its channel */
#define ANY  2
#define NONE 255
#define admits(pattern, value) (pattern == ANY || pattern == value)
#define fits(r, from, m) \
  (entry[r].pending && admits(entry[r].source, from) && admits(entry[r].tag, message[from].tag[m]))

mtype = { Message, Granted, GrantEnd, BacklogSize, Offer, NoMatch, NewSend,
          Reject, Grant, Query, Take };

typedef Messages { bit tag[SENDS]; bit delivered[SENDS]; bit in_pool[SENDS]; byte count };
typedef PostedEntry { bit pending; byte source; byte tag };

Messages message[SENDERS];
PostedEntry entry[RECEIVES];  /* numbered in posting order */
byte posted;

chan to_receiver[SENDERS] = [3] of { mtype, byte, byte };  /* kind, message or figure, sequence */
chan to_sender[SENDERS] = [3] of { mtype, byte, byte };    /* kind, message or figure, ack */

/* These live within one step only. */
hidden byte kind, value, number, i, j, m, r, found, named, wildcard;

/* The promise, held against every match. */
inline deliver(from, which, to) {
  assert(!message[from].delivered[which]);
  assert(fits(to, from, which));
  for (j : 0 .. SENDS - 1) {  /* no message overtakes another */
    assert(j >= which || message[from].delivered[j] || !fits(to, from, j))
  }
  for (j : 0 .. RECEIVES - 1) {  /* nor does a receive */
    assert(j >= to || !fits(j, from, which))
  }
  message[from].delivered[which] = true;
  entry[to].pending = false;
  entry[to].source = 0;
  entry[to].tag = 0
}

#include "sender.pml"
#include "receiver.pml"

active [SENDERS] proctype Channel() {
end:
  do
  :: d_step { message[s].count < SENDS -> start_send(0, false) }
  :: d_step { message[s].count < SENDS -> start_send(1, false) }
#ifndef WITHOUT_HINTS
  :: d_step { message[s].count < SENDS && out.answered_no_match -> start_send(0, true) }
  :: d_step { message[s].count < SENDS && out.answered_no_match -> start_send(1, true) }
#endif
  :: d_step { sender_has_output && len(to_receiver[s]) < 3 -> sender_emit() }
  :: d_step { len(to_sender[s]) > 0 -> sender_on_packet() }
  :: d_step { len(to_receiver[s]) > 0 -> receiver_on_packet(false) }
  :: d_step { to_receiver[s] ? [Message, _, _] && !inbound[s].held -> receiver_on_packet(true) }
  :: d_step { to_receiver[s] ? [NewSend, _, _] -> receiver_on_packet(true) }
  :: d_step { inbound[s].waiting && unreserved >= 1 -> grant(1) }
  :: d_step { inbound[s].waiting && unreserved >= 2 -> grant(2) }
  :: d_step { inbound[s].to_examine -> examine(ANY) }
  :: d_step { inbound[s].to_examine && has_hint(0) -> examine(0) }
  :: d_step { inbound[s].to_examine && has_hint(1) -> examine(1) }
  :: d_step { receiver_has_output && len(to_sender[s]) < 3 -> receiver_emit() }
  od
}

/* Of two senders with a pooled message that fits, either may have arrived first. */
#define post(from, with_tag) \
  :: d_step { posted < RECEIVES && (from < SENDERS || from == ANY) -> \
              start_receive(from, with_tag, 0) } \
  :: d_step { posted < RECEIVES && from == ANY && SENDERS > 1 -> start_receive(from, with_tag, 1) }

active proctype Program() {
end:
  do
  post(0, 0) post(0, 1) post(0, ANY)
  post(1, 0) post(1, 1) post(1, ANY)
  post(ANY, 0) post(ANY, 1) post(ANY, ANY)
  :: d_step { eligible_below < posted -> make_wildcards_eligible() }
  od
}

/* When nothing more can happen, no message is lost, and no receive waits for one that exists. */
active proctype AtRest() {
  timeout ->
  d_step {
    assert(reserved == 0);
    for (i : 0 .. SENDERS - 1) {
      for (m : 0 .. SENDS - 1) {
        assert(message[i].delivered[m] || message[i].in_pool[m] || outbound[i].place[m] == UNSENT);
        for (r : 0 .. RECEIVES - 1) {
          assert(message[i].delivered[m] || !fits(r, i, m))
        }
      }
    }
    skip
  }
}
