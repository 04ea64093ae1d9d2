# Finds the places in which an address may lie. A place is a dummy argument's number, "local p" for a local
# pointer or an associate name, "%p" or the linker's name for a pointer that is a component or a module's,
# or the bare name of what may be the host's. The compiler's temporaries are seen through.

# Reduces a call's arguments to the addresses from which they start, with no casts, indices or offsets.
# &(*d)[4] gives &*d, (real *) (p.data + 8) gives p.data, and &(d.0 + 8)->x gives &d.0@x.
function split_addresses(call, addresses,    text, inner, count, at) {
  text = substr(call, index(call, "(") + 1)
  sub(/\);$/, "", text)
  gsub(/"([^"\\]|\\.)*"|\(kind=[0-9]+\)|[{][^{}]*[}]|(REAL|IMAG)PART_EXPR /, "", text)
  while (gsub(/\[[^][]*\]/, "", text)) continue
  gsub(/->/, "@", text)
  gsub(/\([^()]*[*&]( restrict| volatile)*\) | [<>]+=? /, "", text)
  while (match(text, /\([^()<>]*\)|<[^()<>]*>/)) {
    inner = substr(text, RSTART + 1, RLENGTH - 2)
    sub(/[ ,].*/, "", inner)
    text = substr(text, 1, RSTART - 1) inner substr(text, RSTART + RLENGTH)
  }
  for (at = count = split(text, addresses, ", "); at > 0; at--) sub(/ .*/, "", addresses[at])
  return count
}

function assigned_address(    text, addresses) {
  text = substr($0, index($0, " = ") + 3)
  sub(/;$/, "", text)
  split_addresses("(" text ");", addresses)
  return addresses[1]
}

# What lies at such an address, as d or d.0.x. Nothing if a further pointer leads elsewhere.
function variable_at(address) {
  if (sub(/^&/, "", address) && !sub(/^\*/, "", address)) sub(/@/, ".", address)
  return address ~ /[*@&]/ ? "" : address
}

# The procedure's own place, or 0. Sets `is_doubtful_place` unless the address surely lies in it: that of a component
# looks the same whether it has data or a pointer's descriptor.
function own_place_of(address,    path, name, component) {
  name = match(address, /[A-Za-z_][A-Za-z0-9_$]*/) ? substr(address, RSTART, RLENGTH) : ""
  is_doubtful_place = name in is_indirect_dummy
  if (is_doubtful_place && address == "*" name) address = name
  else if (is_doubtful_place || name != "" && !(name in dummy_place)) is_doubtful_place = sub(/@(_data(\.data)?|data$|base_addr$)/, "", address)
  if (!match(path = variable_at(address), /^[A-Za-z_][A-Za-z0-9_$]*(\.[0-9]+)?/)) return 0
  component = substr(path, RLENGTH + 1)
  name = array_of(substr(path, 1, RLENGTH))
  if (component !~ /^(\._data)?(\.data)?$/) {
    if (address !~ /^&/) return 0
    is_doubtful_place = 1
  }
  if (name in target_of) {
    is_doubtful_place += has_doubtful_target[name]
    return target_of[name]
  }
  sub(/\.0$/, "", name)
  if (name in dummy_place) return name in is_value_dummy ? 0 : dummy_place[name]
  if (name ~ /\./) return 0
  return name in holds_address ? "local " name : name ~ /^[a-z][a-z0-9_$]*$/ ? name : 0
}

# The pointers of all sources through which an address is reached, each after a semicolon.
function shared_places_of(address,    names, last, at, name, places) {
  if (address in stands_for) address = "&" stands_for[address]
  if (address ~ /^\*/ || address !~ /[.@][a-z]|_MOD_/) return ""
  wish("tree")
  if (address !~ /^&/) sub(/[.@]data$/, "", address)
  last = split(address, names, /[&*.@]+/)
  for (at = address ~ /^&/ ? 2 : last; at <= last; at++) {
    name = names[at]
    if (name ~ /_MOD_/) places = places (substr(name, index(name, "_MOD_") + 5) in names_a_pointer ? ";" name : "")
    else if (at > 1 + (address ~ /^&/) && "%" name in names_a_pointer) places = places ";%" name
  }
  return places
}

function places_of(address,    own, shared) {
  shared = shared_places_of(address)
  return (own = own_place_of(address)) ? own shared : substr(shared, 2)
}

function is_shared(place) { return place ~ /^%|_MOD_/ }
function takes_no_descriptors(call) { return call in rows && call !~ /_f(08)?ts/ }
function is_dummy(place) { return place ~ /^[1-9][0-9]*$/ }

(declared = $1 == "static" && / = / ? before($0, " = ") ";" : $0) !~ / = / &&
    declared ~ /^ .*(struct (array[0-9]|__class_|CFI_cdesc_t)[^ ]*|[*&]|restrict) [^ ]+;$/ {
  gsub(/.* |;/, "", declared)
  holds_address[declared] = 1
}

# A pointer stands for every target that it ever gets, wherever that statement lies. An address that is
# stored elsewhere, as in a dummy argument, cannot be followed, and so counts as kept.
function note_assignment(destination, address, is_test,    place, name, addresses, pointer) {
  if ((place = places_of(address)) == "") return
  name = destination
  sub(/^\([^()]*(\([^()]*\))?[^()]*\) /, "", name)  # an asynchronous pointer has a cast even here
  sub(/(\._data)?(\.data|\.base_addr)?$/, "", name)
  if (is_test && !(name in holds_address)) return
  if (name ~ /^[A-Za-z_][A-Za-z0-9_$]*\.[0-9]+$/) {
    target_of[name] = place
    has_doubtful_target[name] = is_doubtful_place
  } else if (name in holds_address) {
    hand_on(place, "internal " procedure, "local " name)
  } else if (split_addresses("(" destination ");", addresses) && (pointer = shared_places_of(addresses[1])) != "") {
    hand_on(place, "", substr(pointer, 2))
  } else if (name !~ /^[a-z]+_parm\.[0-9]/) {  # as for the unit of a WRITE
    keep(place)
  }
}
/^ .* = / && $1 !~ /^(static|#pragma|for)$/ { note_assignment(substr(before($0, " = "), match($0, /[^ ]/)), assigned_address(), / [!=]= /) }
$1 ~ /memcpy$/ && $2 ~ /_rank_/ && split_addresses($0, arguments) { note_assignment(variable_of(arguments[1]), arguments[2]) }

# ---- A host hands its arguments and pointers to all its internal procedures, which are listed before it.

$1 == "static" && match($0, / [a-z][a-z0-9_$]*\.[0-9]+ \(/) { is_inner[before(substr($0, RSTART + 1), ".")] = 1 }
function hand_to_inner(inner, name,    place) {
  if ((place = own_place_of(name)) && place != name) hand_on(place, "internal " inner, name)
}
/^}/ {
  for (inner in is_inner) {
    for (name in dummy_place) hand_to_inner(inner, name)
    for (name in holds_address) if (name !~ /\./) hand_to_inner(inner, name)
  }
  split("", is_inner); split("", holds_address); split("", target_of); split("", has_doubtful_target)
}
