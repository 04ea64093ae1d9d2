# A procedure also leaves MPI with an array if it hands that to one that does. Only a plain case counts
# here too: nothing else in it may complete the request, and no other call there could do with a copy.

function note_arrays_passed(    place, dummy, name) {
  if (!was_called[procedure, callee]++) {
    callees_of[procedure] = callees_of[procedure] " " callee
    name = plain_name(callee)
    if (names_internal_procedure(callee) || name == callee) internal_calls[name] = internal_calls[name] " " procedure " " callee
  }
  for (place = split_addresses(call_text, arguments); place > 0; place--) {
    if (!may_be_array(dummy = dummy_of(arguments[place], takes_no_descriptors(without_underscores(callee))))) continue
    is_given[procedure, dummy, callee] = 1
    if (may_be_of_host(dummy)) passes_from_host[procedure, dummy] = 1
    if ((name = linked_name_of_callee()) != "") is_handed_on[procedure, dummy, callee, name, place] = 1
  }
}
{ for (nth = 1; select_call(nth); nth++) note_arrays_passed() }

# An internal procedure that uses an argument of its host counts as being handed it by all its callers.
function hand_on_from_host(inner, name,    pairs, at, caller, dummy) {
  if (!is_argument(inner, name) || has_from_host[inner, name]++) return
  for (at = split(internal_calls[inner], pairs, " "); at > 0; at -= 2) {
    caller = pairs[at - 1]
    dummy = (caller, inner) in is_host_of ? place_in_host[inner, name] : name
    is_given[caller, dummy, pairs[at]] = is_handed_on[caller, dummy, pairs[at], "internal " inner, name] = 1
    if (may_be_of_host(dummy)) hand_on_from_host(caller, name)
  }
}

function may_spare(caller, dummy, keeper,    others, at, other) {
  for (at = split(callees_of[caller], others, " "); at > 0; at--) {
    if (others[at] == keeper) continue
    if (may_complete(other = plain_name(others[at]))) return 1
    if (!((caller, dummy, others[at]) in is_given) || (caller, dummy, others[at]) in keeps_it_too) continue
    if (other in rows ? rows[other] ~ / (uses|copies) [0-9]/ : may_reach_mpi(other)) return 1
  }
  return 0
}

END {
  for (key in passes_from_host) {
    split(key, parts, SUBSEP)
    hand_on_from_host(parts[1], parts[2])
  }
  for (key in is_handed_on) {
    split(key, parts, SUBSEP)
    name = plain_name(parts[4]) SUBSEP parts[5]
    if (name in is_kept && is_kept[name] == "") keeps_it_too[parts[1], parts[2], parts[3]] = 1
  }
  for (key in is_handed_on) {
    split(key, parts, SUBSEP)
    if (!is_argument(parts[1], parts[2]) || !may_reach_mpi(plain_name(parts[4])) || may_spare(parts[1], parts[2], parts[3])) continue
    for (at = names_for_callers(parts[1], names); at > 0; at--) {
      implies(kept_copy(parts[4], parts[5]), kept_copy(names[at], parts[2]))
      implies(kept_copy(parts[4], parts[5], "long "), kept_copy(names[at], parts[2], "long "))
    }
  }
}
