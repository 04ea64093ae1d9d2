# Pointers to components, as after p => points%x, in the cases where the library cannot see their gaps.
# Nearly all pointers are harmless, so one is refused only if it may be one that is seen to get gaps.

function last_component(name) {
  sub(/\.span([^a-z0-9_$].*)?$/, "", name)
  return sub(/.*[.>]/, "", name) && name ~ /^[a-z]/ ? name : ""
}

BEGIN {
  harm["certain"] = "is a buffer, for which gfortran passes other elements"
  harm["in line"] = "may be a buffer that gfortran packs in line"
  harm["whole"] = "may be a buffer under mpif.h"
  harm["name"] = "may be a buffer under an associate name"
  harm["class"] = "may be passed for a polymorphic argument"
}

function has_gaps_as(kind, pointer) { return pointer " points to a component and " harm[kind] "; pass a copy" }

# Components and modules' variables have one name in all sources. A dummy argument or a result may
# stand for any pointer. All others get gaps only where they are pointed, or handed to a procedure.
function global_name(pointer) { return last_component(pointer) ? "%" last_component(pointer) : pointer ~ /^__.*_MOD_/ ? pointer : "" }
function is_local(pointer) { return pointer ~ /^[a-z][a-z0-9_$]*$/ && !(pointer in dummy_place) && !is_foreign(pointer) }
# A host's dummy argument, or one in a common block.
function is_foreign(pointer) { return pointer in names_a_shared_pointer && !(pointer in dummy_place || pointer in holds_address) }
function local_name(pointer) { return pointer " of internal scope" }

function argument_name(owner, place) { return "argument " place " of " plain_name(owner) }

function note_pointing(kind, pointer) {
  is_pointed[kind, pointer] = 1
  if (is_local(pointer)) {
    note_evidence(has_gaps_as(kind, local_name(pointer)))
    return
  }
  note_evidence(has_gaps_as(kind, "a pointer"))
  if (global_name(pointer)) note_evidence(has_gaps_as(kind, global_name(pointer)))
  if (pointer in dummy_place) note_evidence(has_gaps_as(kind, argument_name(procedure, dummy_place[pointer])))
  if (pointer in dummy_place || pointer ~ /^__result/ || is_foreign(pointer)) note_evidence(has_gaps_as(kind, "a dummy argument"))
  if (is_foreign(pointer)) is_pointed_within[kind, pointer] = 1
}
is_header {
  for (key in is_pointed_within) if (split(key, parts, SUBSEP) && parts[2] in dummy_place) note_pointing(parts[1], parts[2])
}

# A pointer with INTENT(IN) may be given points%x itself, and then has gaps as if it had been pointed there.
function note_component_for_pointer(place,    kinds, at) {
  for (at = split("class,in line,name,whole", kinds, ","); at > 0; at--) {
    note_evidence(has_gaps_as(kinds[at], "a pointer"))
    note_evidence(has_gaps_as(kinds[at], is_traced(kinds[at]) && is_direct_call() ? argument_name(callee, place) : "a dummy argument"))
  }
}

# Tracing takes many notes, so it is kept for the faults of old compilers.
function is_traced(kind) { return version < 14 && kind != "in line" && kind != "class" }

function suspect_as(kind, name, text) {
  suspect(has_gaps_as(kind, name), text)
  if (!is_traced(kind)) suspect(has_gaps_as(kind, "a dummy argument"), text)
}

function suspect_pointer(kind, pointer, text) {
  if (is_local(pointer)) suspect(has_gaps_as(kind, local_name(pointer)), local_suspects[kind, pointer] = text)
  else suspect_as(kind, global_name(pointer) ? global_name(pointer) : "a pointer", text)
}

function names_only_allocatables(array) {
  array = last_component(array) ? global_name(array) : plain_name(array)
  return array in names_an_allocatable && !(array in names_a_pointer)
}

# ---- Where pointers may get the gaps of others

function note_origin(pointer, through, place,    name) {
  if (pointer !~ /(^|[.>])[A-Za-z_][A-Za-z0-9_$]*$/ || pointer ~ /\.span$/) return
  if (pointer in dummy_place) {
    if (dummy_place[pointer] in may_be_pointer_dummy) name = argument_name(procedure, dummy_place[pointer])
  } else {
    name = is_local(pointer) ? through == "" ? "" : local_name(pointer) : global_name(pointer)
  }
  if (name != "") origins[name, through, place] = 1
}

function note_new_target(pointer, source) {
  gsub(/^\*|((\.|->)span)?;$/, "", source)
  if (!names_only_allocatables(source)) note_origin(pointer)
}

# A module's pointer to a procedure is spelled like one of its procedures.
function is_called_directly(name) {
  return name ~ /_MOD_/ ? plain_name(name) in names_a_module_procedure : name ~ /^[^.]*(_|\.[0-9]+)$/
}

function trace(kind, name, through, place,    is_global, origin) {
  if (!is_traced(kind) || is_private(name) && !((kind, before(name, " ")) in local_suspects)) return
  is_global = name !~ / /
  if (is_global && !(name in names_an_array_pointer || substr(name, index(name, "_MOD_") + 5) in names_an_array_pointer)) return
  origin = is_called_directly(through) ? argument_name(through, place) : is_global ? "a dummy argument" : "a pointer"
  implies(has_gaps_as(kind, origin), has_gaps_as(kind, name))
}

{
  for (nth = 1; select_call(nth); nth++) {
    if (without_underscores(callee) in rows) continue
    for (place = split_arguments(call_text, arguments); place > 0; place--) {
      if ((name = arguments[place]) in points_at) name = "&" points_at[name]
      gsub(/@/, ".", name)
      if (sub(/^&/, "", name)) is_passed[name] = gives_target[name] = 1
      note_origin(array_of(name), callee, place)
    }
  }
}

END {
  for (key in is_pointed) {
    split(key, parts, SUBSEP)
    if (parts[2] in gives_target) note_evidence(has_gaps_as(parts[1], "a pointer"))
    if (parts[2] in is_passed) note_evidence(has_gaps_as(parts[1], "a dummy argument"))
  }
  for (key in local_suspects) {
    split(key, parts, SUBSEP)
    if (parts[2] in takes_target || parts[2] in is_passed && !is_traced(parts[1])) suspect_as(parts[1], "a pointer", local_suspects[key])
  }
  for (key in origins) {
    split(key, parts, SUBSEP)
    trace("name", parts[1], parts[2], parts[3])
    trace("whole", parts[1], parts[2], parts[3])
  }
}

# ---- Where pointers get gaps

function note_gaps(pointer) {
  has_gaps[pointer] = 1
  if (last_component(pointer)) note_evidence(has_gaps_as("certain", "%" last_component(pointer)))
}

function note_handing_on(from, to) {
  gives_target[from] = takes_target[to] = 1
  if (to in is_of_inner_block || to ~ /^(parm|D)\./) return
  if (from in is_mistyped) is_mistyped[to] = 1
  if (from in has_gaps) note_pointing("name", to)
}

/ = / {
  pointer = before($0, " = ")
  sub(/^ *\*?/, "", pointer)
  field = match(pointer, /(\.|->)(span|dtype|data)$/) ? substr(pointer, RSTART) : ""
  pointer = substr(pointer, 1, length(pointer) - length(field))
  assigned = substr($0, index($0, " = ") + 3)
  if (field == "" || field ~ /span/ && assigned !~ /^[0-9]+;$/) note_new_target(pointer, assigned)
  if (field ~ /span/) {
    span[pointer] = assigned + 0
    # A pointer hands its gaps on to any that is pointed at it.
    if (before(assigned, ".span;") in has_gaps) note_gaps(pointer)
    if (sub(/(\.|->)span;$/, "", assigned)) note_handing_on(span_source[pointer] = assigned, pointer)
  }
  if (field ~ /dtype/) {
    bytes = substr(assigned, index(assigned, "=") + 1) + 0
    if (bytes && span[pointer] > bytes) note_gaps(pointer)
    delete is_mistyped[pointer]
  }
  if (field == "" && assigned !~ /^__tmp|[.>]_data;$/) line_of_whole_copy[pointer] = NR
  if (field == "" && assigned ~ /^[*(]*[a-z_].*[a-z0-9_$];$/) note_handing_on(before(assigned, ";"), pointer)
  # A descriptor that is copied whole gets another address only for a part of each element.
  is_moved = field ~ /data/ && line_of_whole_copy[pointer] == NR - 1
  is_aimed_at_part = field ~ /data/ && (pointer in has_gaps || assigned ~ /^\(void \*[^)]*\) &.*(\]\.|\)->)[a-z][a-z0-9_$.]*;$/)
  if ((is_moved || is_aimed_at_part) && pointer !~ /^(parm|atmp|desc|class|cfi|D)\.|[.>]_data$/ && !(pointer in is_of_inner_block)) {
    note_pointing("name", pointer)
    note_pointing("in line", pointer)
    note_pointing("class", pointer)
    # gfortran 12 then keeps the length of a whole element, so the library sees no gaps.
    if (is_moved) is_mistyped[pointer] = 1
  }
}

# ---- Where they are buffers

/^ *\(\*\(.*atmp\.[0-9]+\.data\)\[[^]]*\] = .*\.span\)+;$/ && match($0, /atmp\.[0-9]+/) {
  name = substr($0, RSTART, RLENGTH)
  copied_pointer[name] = last_component($NF)
}
$1 ~ /^arg_ptr\.[0-9]+$/ && (name = variable_of(before($NF, ";"))) in copied_pointer { packed_pointer[$1] = copied_pointer[name] }

function judge_pointer(call, place, name,    text) {
  text = complaint(call, place, "a pointer to a component, or may be one, for which gfortran passes other elements;" \
    " pass the component itself, or a copy")
  # An optimised program packs mesh%p in line and ignores its gaps, unless f951.sh can stop that.
  if (packed_pointer[name] != "") {
    suspect(has_gaps_as("certain", "%" packed_pointer[name]), text)
    if (stays_in_line) suspect_pointer("in line", "." packed_pointer[name], text)
  }
  # gfortran 12 drops the gaps of an associate name's pointer.
  if (version < 13 && name in doubtful_name && doubtful_name[name] in span_source &&
      !names_only_allocatables(span_source[doubtful_name[name]])) {
    suspect_pointer("name", pointer = span_source[doubtful_name[name]], text)
    if (pointer in dummy_place && !(doubtful_name[name] in is_of_derived_type)) is_packed_dummy[procedure, dummy_place[pointer]] = 1
  }
  if (array_of(name) !~ /^(parm|atmp)\./) if_packed_whole[name] = text
}

# The test after the call shows the declared type, and by `restrict` that it is no pointer.
/^ *if \(\([a-z]+\(kind=[0-9]+\)\[0:\][^ ]* \*\) .*data != / && (name = before($NF, ")")) in if_packed_whole {
  pointer = before($0, "data != ")
  sub(/\)?(\.|->)$/, "", pointer)
  sub(/.* /, "", pointer)
  suspect_pointer("whole", pointer, if_packed_whole[name])
  if (pointer in dummy_place) is_packed_dummy[procedure, dummy_place[pointer]] = 1
}

/^}/ {
  for (pointer in is_mistyped) note_pointing("whole", pointer)
  split("", span); split("", span_source); split("", has_gaps); split("", is_mistyped); split("", line_of_whole_copy)
  split("", copied_pointer); split("", packed_pointer); split("", if_packed_whole)
}
