# Follows buffers through the program's own procedures.

# Cuts off what follows the call with which a text begins.
function first_call_in(text,    end, depth) {
  while (match(substr(text, end + 1), /[()]/)) {
    end += RSTART
    if (!(depth += substr(text, end, 1) == "(" ? 1 : -1)) break
  }
  return substr(text, 1, end) ";"
}

# Counts this line's calls, except of the compiler's own procedures, and leaves them in `callees` and `call_texts`.
function list_calls(line,    name, text, count) {
  gsub(/"([^"\\]|\\.)*"/, "", line)
  while (match(line, /[A-Za-z_][A-Za-z0-9_$.]* \(/)) {
    name = substr(line, RSTART, RLENGTH - 2)
    text = substr(line, RSTART)
    line = substr(line, RSTART + RLENGTH)
    if (name ~ /^(if|while|switch|return|void|restrict|(m|c|re)alloc|free|mem(cpy|move|set|cmp))$/ ||
        name ~ /^(_gfortran_|__builtin_|omp_)|^c?(a?(sin|cos|tan)h?|atan2|sqrt|exp|log|log10|pow|abs)[fl]?$/) continue
    callees[++count] = name
    call_texts[count] = first_call_in(text)
  }
  return count + 0
}

# Sets `callee` and `call_text` to one of this line's calls, if it has so many.
function select_call(number) {
  if (number > call_count) return 0
  callee = callees[number]
  call_text = call_texts[number]
  return 1
}

function names_internal_procedure(name) { return name ~ /^[a-z].*\.[0-9]+$/ }

function plain_name(name) {
  sub(/^__.*_MOD_/, "", name)
  sub(/(\.[0-9]+|\$block)$/, "", name)
  return without_underscores(name)
}

function note_dummies(header,    names, place) {
  split("", dummy_place); split("", is_array_dummy); split("", may_be_pointer_dummy)
  header = substr(header, index(header, " " procedure " (") + length(procedure) + 3)
  gsub(/\] \*/, "] array *", header)
  while (gsub(/\([^()]*\)|\[[^][]*\]/, "", header)) continue
  for (place = split(header, names, ","); place > 0; place--) {
    if (names[place] ~ / array( \*|[0-9]+_.* )/) is_array_dummy[place] = 1
    if (names[place] ~ /struct array[0-9]/ && names[place] !~ / restrict /) may_be_pointer_dummy[place] = 1
    gsub(/.* |\)/, "", names[place])
    dummy_place[names[place]] = place
  }
}

{ call_count = /^ / && $1 !~ /^(static|extern|typedef|#pragma)$/ ? list_calls($0) : 0 }
/^[a-z]/ && / \(/ { note_dummies($0); definitions[procedure]++ }
/^ *(static )?struct array[0-9]+_[a-z0-9_$]+ [^ ]+;$/ { is_of_derived_type[before($NF, ";")] = 1 }

{ for (nth = 1; select_call(nth); nth++) calls[plain_name(procedure), plain_name(callee)] = 1 }

# Adds to a set of procedures all that call one of them, directly or not.
function add_callers(set,    has_grown, key, pair) {
  do {
    has_grown = 0
    for (key in calls) {
      split(key, pair, SUBSEP)
      if (pair[2] in set && !(pair[1] in set)) has_grown = set[pair[1]] = 1
    }
  } while (has_grown)
}

function kept_copy(name, place, size) {
  return "argument " place " of " name " is a " size "copy that gfortran discards while MPI still uses it; pass a contiguous variable"
}
function whole_elements(name, place) {
  return "argument " place " of " name " is a component for a pointer that is a buffer, for which gfortran passes other elements; pass a copy"
}

# ---- What callers pass

function suspect_argument(why, place) {
  suspect(why, complaint(plain_name(callee), place, substr(why, index(why, " is a ") + 4)))
}

# An internal procedure has no number yet where another one of its host calls it.
function is_sibling(name) {
  if (name ~ /^_|_$/) return 0
  wish("tree")
  return name in host_of && procedure in host_of && host_of[name] == host_of[procedure] && !(name in label_of)
}

# Empty for MPI's calls, and if the code does not show which procedure runs. A binding counts as the
# one procedure that this source knows for it.
function linked_name_of_callee(    name) {
  if (index($0, "_vptr->" callee " (")) {
    wish("tree")
    return callee in bound_to ? bound_to[callee] : ""
  }
  if ((name = without_underscores(callee)) in rows || callee ~ /\.[^0-9]|^_[a-z]|^D\./ || callee in dummy_place) return ""
  return sub(/\.[0-9]+$/, "", name) || is_sibling(callee) ? "internal " name : name
}

function note_copies_passed(    place, name, linked_name) {
  for (place = split_arguments(call_text, arguments); place > 0; place--) {
    name = variable_of(arguments[place])
    if (!is_a_copy[name] && !(name in is_of_derived_type) || (linked_name = linked_name_of_callee()) == "") continue
    if (is_a_copy[name]) suspect_argument(kept_copy(linked_name, place), place)
    if (is_a_copy[name] && is_too_long_to_copy(name) && !(name in has_varying_size)) {
      suspect_argument(kept_copy(linked_name, place, "long "), place)
    }
    if (name in is_of_derived_type && arguments[place] ~ /^&/) suspect_argument(whole_elements(linked_name, place), place)
  }
}
{ for (nth = 1; select_call(nth); nth++) note_copies_passed() }

# ---- Procedures that return while MPI still uses an argument. Only a plain case counts: nothing in
# the procedure may complete the request, and no call there could do with a copy.

function may_complete(name) {
  if (name in rows) return name ~ /wait|test|free|detach|cancel|get_status/
  return !(name in definitions) || name in calls_one_that_may
}

function may_use_a_request(line,    place) {
  for (place in request_for) {
    if (request_for[place] == "" || line ~ "[^a-z0-9_]" request_for[place] "[^a-z0-9_]" && line !~ /_gfortran_/) return 1
  }
  return 0
}

# The dummy argument that holds a request, or nothing if other procedures may know that variable.
function holder_of_request(address,    name) {
  name = variable_at(address)
  if (name in has_another_name) return ""
  sub(/\.0$/, "", name)
  return name in dummy_place && !(dummy_place[name] in may_be_pointer_dummy) ? name : ""
}

function note_call_of_mpi(call,    fields, row, last, field, place) {
  if (may_complete(call)) {
    has_waited = 1
    if (is_request_known || may_use_a_request($0)) completes_requests = 1
  }
  if (call ~ /mpi_start/) split("", sees_request)
  fields = split(rows[call], row, " ")
  last = split_addresses(call_text, arguments)
  for (field = 3; field <= fields; field++) {
    if (!(place = dummy_of(arguments[row[field] + 0], takes_no_descriptors(call)))) continue
    if (row[2] == "uses") {
      suits_a_copy[place] = 1
      continue
    }
    if (row[2] == "copies" && field == 3) {
      harmful_size[place] = "long "
      if (stays_within(call, row[field] + 0, most_copied_bytes)) continue
    }
    if (has_waited) completes_requests = 1  # as a loop's next round may
    request_for[place] = row[2] == "holds" ? "" : holder_of_request(arguments[last - 1])
    calls_that_may_come_last = calls_before_jump
  }
}

# Procedures that are not internal know a request that is a dummy argument only once a statement has used it.
function may_reach_request(name, text,    place) {
  for (place in request_for) if (names_internal_procedure(name) || may_use_a_request(text)) is_request_known = 1
  return is_request_known
}

!(without_underscores($1) in rows) && may_use_a_request($0) { is_request_known = 1 }
{
  for (nth = 1; select_call(nth); nth++) {
    if (without_underscores(callee) in rows) {
      note_call_of_mpi(without_underscores(callee))
    } else {
      own_calls[++own_call_count] = call_text
      if (may_reach_request(callee, call_text)) sees_request[plain_name(callee)] = 1
    }
  }
}
# A call above a request may complete it too, in a loop's next round or the procedure's next call.
# That helps only if a jump may then keep the request from being started again.
$1 ~ /^(if|else|goto|switch|return;?)$/ { calls_before_jump = own_call_count }

# An associate name or a pointer takes a variable's address.
!call_count && $2 == "=" && (NF == 3 || /&|\*( restrict)?\) /) {
  for (at = split(assigned_address(), names, /[^a-z0-9_$.]+/); at > 0; at--) has_another_name[names[at]] = 1
}

/^}/ {
  for (at = 1; at <= calls_that_may_come_last; at++) {
    if (may_reach_request(name = before(own_calls[at], " ("), own_calls[at])) sees_request[plain_name(name)] = 1
  }
  for (place in request_for) {
    if (!completes_requests && !(place in suits_a_copy)) is_kept[procedure, place] = harmful_size[place]
  }
  for (name in sees_request) hands_request_to[procedure, name] = 1
  completes_requests = is_request_known = has_waited = own_call_count = calls_before_jump = calls_that_may_come_last = 0
  split("", request_for); split("", suits_a_copy); split("", is_of_derived_type)
  split("", harmful_size); split("", sees_request); split("", has_another_name)
}

# Only the parse tree says in which module a procedure lies.
function names_for_callers(name, names) {
  wish("tree")
  if (definitions[name] > 1) return 0
  if (name in label_of) return split(without_underscores(label_of[name]), names, ",")
  if (!(name in host_of)) return split(without_underscores(name), names, ",")
  return split(without_underscores("__" host_of[name] "_MOD_" name) ",internal " name, names, ",")
}

END {
  for (key in calls) {
    split(key, parts, SUBSEP)
    if (may_complete(parts[2])) calls_one_that_may[parts[1]] = 1
  }
  add_callers(calls_one_that_may)
  for (key in hands_request_to) {
    split(key, parts, SUBSEP)
    if (may_complete(parts[2])) may_have_completed[parts[1]] = 1
  }
  for (key in is_kept) {
    split(key, parts, SUBSEP)
    if (parts[1] in may_have_completed || !is_argument(parts[1], parts[2])) continue
    for (at = names_for_callers(parts[1], names); at > 0; at--) note_evidence(kept_copy(names[at], parts[2], is_kept[key]))
  }
  for (key in is_packed_dummy) {
    split(key, parts, SUBSEP)
    for (at = names_for_callers(parts[1], names); at > 0; at--) note_evidence(whole_elements(names[at], parts[2]))
  }
}
