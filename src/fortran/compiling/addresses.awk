# Finds the places in which an address may lie. A place is a dummy argument's number, "local p" for a local
# pointer or an associate name, "%p" or the linker's name for a pointer that is a component or a module's,
# or the bare name of what may be the host's. The compiler's temporaries are seen through.

# The operands of an expression without brackets that may be its address: the first, or either branch of a choice.
function leading_operands(text,    branches, at, choices) {
  if (!index(text, " ? ")) {
    if (text ~ / == /) return "0"
    sub(/[ ,].*/, "", text)
    return text
  }
  for (at = split(text, branches, / [?:] /); at > 1; at--) {
    if ((text = leading_operands(branches[at])) ~ /[A-Za-z]/ && text != "0B") choices = choices "|" text
  }
  return choices == "" ? "0" : substr(choices, 2)
}

# Reduces a call's arguments to the addresses from which they start, with no casts, indices or offsets.
# &(*d)[4] gives &*d, (real *) (p.data + 8) gives p.data, and &(d.0 + 8)->x gives &d.0@x. A bar divides
# several choices. An operator that is written as SOME_EXPR <a, b> may give any of its operands.
function split_addresses(call, addresses,    text, inner, count, at, head) {
  text = substr(call, index(call, "(") + 1)
  sub(/\);$/, "", text)
  gsub(/""|\(kind=[0-9]+\)| ?[{][^{}]*[}]/, "", text)
  while (gsub(/\[[^][]*\]/, "", text)) continue
  gsub(/->/, "@", text)
  gsub(/ (u?[<>]=?|!=|<>) /, " == ", text)
  gsub(/ (r?<<|r?>>|\|) /, " + ", text)
  gsub(/\([^()]*[*&]( restrict| volatile)*\) |VIEW_CONVERT_EXPR<[^<>]*>|[A-Z_]+_EXPR /, "", text)
  while (match(text, /\([^()<>]*\)|<[^()<>]*>/)) {
    inner = substr(text, RSTART + 1, RLENGTH - 2)
    head = substr(text, 1, RSTART - 1)
    if (substr(text, RSTART, 1) == "<" && gsub(/, /, " : ", inner)) inner = "0 ? " inner
    text = head leading_operands(inner) substr(text, RSTART + RLENGTH)
  }
  for (at = count = split(text, addresses, ", "); at > 0; at--) addresses[at] = leading_operands(addresses[at])
  return count
}

function address_in(text,    addresses) {
  sub(/;$/, "", text)
  sub(/^_gfortran_internal_pack /, "", text)
  split_addresses("(" text ");", addresses)
  return addresses[1]
}

# What lies at such an address, as d or d.0.x. Nothing if a further pointer leads elsewhere.
function variable_at(address) {
  if (sub(/^&/, "", address) && !sub(/^\*/, "", address)) sub(/@/, ".", address)
  return address ~ /[*@&]/ ? "" : address
}

# The variable in which an address lies or whose target it is, or nothing if it is only a value that is read. Sets
# `is_doubtful_place` unless it surely lies there: a component's looks the same whether it has data or a pointer's descriptor.
function carrier_of(address,    path, name, component) {
  name = match(address, /[A-Za-z_][A-Za-z0-9_$]*(\.[0-9]+)?/) ? substr(address, RSTART, RLENGTH) : ""
  is_doubtful_place = name in is_indirect
  if (is_doubtful_place && address == "*" name) address = name
  else if (is_doubtful_place || name != "" && !(name in dummy_place)) is_doubtful_place = sub(/@(_data(\.data)?|data$|base_addr$)/, "", address)
  if (!match(path = variable_at(address), /^[A-Za-z_][A-Za-z0-9_$]*(\.[0-9]+)?/)) return ""
  component = substr(path, RLENGTH + 1)
  if (component !~ /^(\._data)?(\.data|\.base_addr)?$/) {
    if (address !~ /^&/) return ""
    is_doubtful_place = 1
  }
  return array_of(substr(path, 1, RLENGTH))
}

# The procedure's own places, or 0. Only its host can tell whether *p is a value or an address.
function own_place_of(address,    name) {
  if ((name = carrier_of(address)) == "") {
    name = substr(address, 2)
    return address ~ /^\*[a-z][a-z0-9_$]*$/ && !(name in dummy_place || name in holds_address) ? address : 0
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

# The descriptor that an argument is, also behind a temporary.
function descriptor_at(address) {
  if (address in points_at) return points_at[address]
  return sub(/^&/, "", address) ? address : ""
}

function may_be_pointer(name) {
  return name in names_a_pointer || !(name in has_attributes) && name ~ /^%?[a-z]/ &&
    name !~ /^%(data|base_addr|offset|dtype|span|dim|stride|[lu]bound|lower_bound|extent|sm|elem_len|rank|type|version|attribute|token)$/
}

# The pointers of all sources through which an address is reached, each after a semicolon.
function shared_places_of(address,    names, last, at, name, places) {
  if (address in stands_for) address = "&" stands_for[address]
  if (address ~ /^\*/ || address !~ /[.@][a-z]|_MOD_/) return ""
  if (address !~ /^&/) sub(/[.@]data$/, "", address)
  last = split(address, names, /[&*.@]+/)
  for (at = address ~ /^&/ ? 2 : last; at <= last; at++) {
    name = names[at]
    if (name ~ /_MOD_/) places = places (may_be_pointer(substr(name, index(name, "_MOD_") + 5)) ? ";" name : "")
    else if (at > 1 + (address ~ /^&/) && may_be_pointer("%" name)) places = places ";%" name
  }
  return places
}

function places_of(address,    choices, at, own, places) {
  for (at = split(address, choices, "|"); at > 0; at--) {
    places = places shared_places_of(choices[at])
    if (own = own_place_of(choices[at])) places = ";" own places
  }
  return substr(places, 2)
}

function is_shared(place) { return place ~ /^%|_MOD_/ }
function takes_no_descriptors(call) { return call in rows && call !~ /_f(08)?ts/ }
function is_dummy(place) { return place ~ /^[1-9][0-9]*$/ }

(declared = keyword == "static" && / = / ? before($0, " = ") ";" : $0) !~ / = / && keyword != "return" &&
    declared ~ /^ .*(struct (array[0-9]|__class_|CFI_cdesc_t)[^ ]*|[*&]|restrict) [^ ]+;$/ {
  name = declared
  gsub(/.* |;/, "", name)
  holds_address[name] = 1
  if (declared !~ /[*&]/) is_descriptor[name] = 1
  if (declared ~ /struct (array[0-9]|__class_|CFI_cdesc_t)[^ ]* [*&]|\*( restrict)? [*&]/) is_indirect[name] = 1
}

# A pointer stands for every target that it ever gets, wherever that statement lies. An address that is
# stored elsewhere, as in a dummy argument, cannot be followed, and so counts as kept.
function note_assignment(destination, address,    place, name, pointer) {
  if (destination ~ /^[a-z]+_parm\.[0-9]/) return  # as for the unit of a WRITE
  # SELECT RANK writes a polymorphic scalar's address back where it came from.
  if (address ~ /^__tmp_.*_rank_0@_data$/ && destination ~ /_data\.data$/) return
  if (sub(/^VIEW_CONVERT_EXPR<[^<>]*>\(/, "", destination)) sub(/\)/, "", destination)
  name = destination
  sub(/^\([^()]*(\([^()]*\))?[^()]*\) /, "", name)  # an asynchronous pointer has a cast even here
  if (name ~ /^D\.[0-9]+$/ && address ~ /^&/ && !(name in stands_for)) points_at[name] = substr(address, 2)
  if (match(name, /^[A-Za-z_][A-Za-z0-9_$]*\.[0-9]+/) && substr(name, 1, RLENGTH) in holds_address) {
    pointer = substr(name, 1, RLENGTH)
    if (substr(name, RLENGTH + 1) ~ /^(\._data)?(\.data|\.base_addr)?$/ && pointer !~ /^atmp/) note_copies_held(pointer, address)
  }
  if ((place = places_of(address)) == "") return
  if (name !~ /->/ || before(name, "->") in is_indirect && before(name, "->") in holds_address) sub(/(\._data|->_data)?((\.|->)(data|base_addr))?$/, "", name)
  if (name ~ /^[A-Za-z_][A-Za-z0-9_$]*\.[0-9]+$/) {
    if (name in target_of && !index(";" target_of[name] ";", ";" place ";")) place = place ";" target_of[name]
    target_of[name] = place
    has_doubtful_target[name] += is_doubtful_place
  } else if (name in holds_address) {
    hand_on(place, "internal " procedure, "local " name)
  } else if ((pointer = shared_places_of(address_in(destination))) != "") {
    hand_on(place, "", substr(pointer, 2))
  } else {
    keep(place)
  }
}
/^ .* = / && keyword == "" {
  assigned = substr($0, index($0, " = ") + 3)
  # An address cannot be followed as an integer, as from LOC.
  if (sub(/^\((integer\(kind=[0-9]+\)|unsigned long|sizetype)\) /, "", assigned)) keep(places_of(address_in(assigned)))
  else note_assignment(substr(before($0, " = "), match($0, /[^ ]/)), address_in(assigned))
}
keyword == "return" { keep(places_of(address_in(substr($0, index($0, "return") + 7)))) }

# These copy what their second argument points to. That may be an address: a descriptor, or a C pointer for TRANSFER.
/^ *(\(void\) )?(__builtin_)?mem(cpy|move) |^ *_gfortran_internal_pack_class / {
  split_addresses(substr($0, match($0, /[a-z] \(/)), arguments)
  name = descriptor_at(arguments[2])
  if (descriptor_at(arguments[1]) in is_descriptor) note_assignment(descriptor_at(arguments[1]), arguments[2])
  else if (name in holds_address || arguments[2] in is_indirect) keep(places_of(arguments[2]))
}

# ---- A host hands its arguments and pointers to all its internal procedures, which are listed before it.

keyword == "static" && match($0, / [a-z][a-z0-9_$]*\.[0-9]+ \(/) { is_inner[before(substr($0, RSTART + 1), ".")] = 1 }
function hand_to_inner(inner, name,    place) {
  if (!(place = own_place_of(name)) || place == name) return
  hand_on(place, "internal " inner, name)
  if (name in is_indirect) hand_on(place, "internal " inner, "*" name)
}
/^}/ {
  for (inner in is_inner) {
    for (name in dummy_place) hand_to_inner(inner, name)
    for (name in holds_address) if (name !~ /\./) hand_to_inner(inner, name)
  }
  split("", is_inner); split("", holds_address); split("", target_of); split("", has_doubtful_target)
  split("", is_descriptor); split("", points_at)
}
