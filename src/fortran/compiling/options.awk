# Chooses the options that f951.sh adds. The library cannot see a copy of an argument go if that lies
# on the stack, nor check one that is packed in line. So a source gets the option that prevents this if
# it hands such a copy to a procedure that may reach MPI. Any procedure of another source may.

function note_need(text, user, needs,    name) {
  while (match(text, /[A-Za-z_]+\.[0-9]+(\.[a-z]+)?/)) {
    name = variable_of(substr(text, RSTART, RLENGTH))
    text = substr(text, RSTART + RLENGTH)
    if ((name, IN_LINE) in copy_needs) needs[user, IN_LINE] = 1
    if ((name, ON_STACK) in copy_needs) needs[user, ON_STACK] = 1
  }
}

BEGIN { IN_LINE = "-fno-inline-arg-packing"; ON_STACK = "-fno-stack-arrays" }

$1 ~ /^arg_ptr\.[0-9]+$/ { copy_needs[$1, IN_LINE] = 1 }
$1 ~ /^atmp\.[0-9]+\.data$/ && ($NF in has_varying_size || is_too_long_to_copy(before($1, ".data"))) {
  copy_needs[before($1, ".data"), ON_STACK] = 1
}
$2 == "=" && match($1, /^[A-Za-z_]+\.[0-9]+/) { note_need(substr($0, index($0, "=")), substr($1, 1, RLENGTH), copy_needs) }
{ for (nth = 1; select_call(nth); nth++) note_need(call_text, plain_name(callee), callee_needs) }

# gfortran's library packs some arrays wrongly that are right in line. f951.sh counts them.
$3 == "_gfortran_internal_pack" && ($1 in fault || array_of($1) in is_polymorphic || /_data\)|__tmp_(type|class)_/) {
  wish("hazard")
}

/^}/ { split("", copy_needs) }

# ---- gfortran tells its optimiser that no procedure keeps the address of an argument that is not TARGET.
# MPI_Wait then seems unable to touch a local variable, which may stay in a register across it.
# Without points-to analysis, any call may touch any variable whose address was taken.

# OpenMP and OpenACC make their private copies after the listing.
keyword == "#pragma" && /private[()]|reduction\(|linear\(/ { has_private_copies = 1 }
/^}/ { has_private_copies = 0 }

# Any call may touch a module's variable, or what a dummy argument stands for. Values are never read again.
function may_be_local(address) {
  if (address !~ /[a-z]|^D\./) return 0
  if (has_private_copies) return 1
  if (address ~ /_MOD_/) return 0
  return address ~ /^&[^*@]*$/ || !is_dummy(own_place_of(address)) || is_doubtful_place
}

# The modules declare their buffers TARGET.
function may_keep_address(call, place) {
  if (!(call in rows)) return 1
  return takes_no_descriptors(call) && (call ~ /address/ ? place == 1 : rows[call] !~ / uses/ && rows[call] ~ " " place "[ws]?( |$)")
}

{
  for (nth = 1; select_call(nth); nth++) {
    # A displacement may be any variable's address, as from LOC.
    if (callee ~ /^p?mpir?_(type_(create_)?(h|struct|resized)|.*alltoallw)/) wish("-fno-tree-pta")
    for (place = split_addresses(call_text, arguments); place > 0; place--) {
      if (may_be_local(arguments[place]) && may_keep_address(without_underscores(callee), place)) {
        callee_needs[plain_name(callee), "-fno-tree-pta"] = 1
      }
    }
  }
}

# ---- Which procedures may reach MPI

# A binding may be overridden in another source.
{
  for (nth = 1; select_call(nth); nth++) {
    called_as[plain_name(callee), is_binding() ? "" : linked_name_of_callee()] = 1
  }
}

function is_called_by(name, called_name,    names, at) {
  if (definitions[name] > 1) return 0
  for (at = names_for_callers(name, names); at > 0; at--) if (names[at] == called_name) return 1
  return 0
}

# Finds this source's procedures whose names are also those of others that it calls, and their callers.
function find_namesakes(namesakes,    key, pair) {
  for (key in called_as) {
    split(key, pair, SUBSEP)
    if (!may_reach_mpi(pair[1]) && !is_called_by(pair[1], pair[2])) namesakes[pair[1]] = 1
  }
  add_callers(namesakes)
}

function may_reach_mpi(name) { return !(name in definitions) || name in calls_outside }

END {
  for (key in calls) {
    split(key, parts, SUBSEP)
    if (may_reach_mpi(parts[2])) calls_outside[parts[1]] = 1
  }
  add_callers(calls_outside)
  find_namesakes(has_namesake)
  for (key in callee_needs) {
    split(key, parts, SUBSEP)
    if (may_reach_mpi(parts[1]) || parts[1] in has_namesake) wish(parts[2])
  }
}
