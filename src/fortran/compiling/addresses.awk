# Finds the dummy argument in which an address lies, also through descriptors, associate names and
# local pointers. The rules come after those that ask, since a call sees a pointer before it changes it.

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

# The argument's place, or 0. The address of a component counts only if it `is_data`, since that of a
# pointer's descriptor looks the same. A host is listed after its internal procedures, so for what may
# be its argument this gives the name.
function dummy_of(address, is_data,    path, name, component, place) {
  if (!match(path = variable_at(address), /^[A-Za-z_][A-Za-z0-9_$]*(\.[0-9]+)?/)) return 0
  component = substr(path, RLENGTH + 1)
  name = array_of(substr(path, 1, RLENGTH))
  if (name in target_of) place = target_of[name]
  sub(/\.0$/, "", name)
  if (!place && name in dummy_place) place = dummy_place[name]
  if (!place && name ~ /^[a-z][a-z0-9_$]*$/ && !(name in holds_address) && address !~ /^&[^*@]*$/) place = name
  if (component == "" || component == ".data") return place
  return is_data && may_be_array(place) ? place : 0
}

function takes_no_descriptors(call) { return call in rows && call !~ /_f(08)?ts/ }
function may_be_of_host(place) { return place ~ /^[a-z]/ }
function may_be_array(place) { return place in is_array_dummy || may_be_of_host(place) }
function is_argument(owner, place) { return !may_be_of_host(place) || (owner, place) in place_in_host }

$1 == "static" && match($0, / [a-z][a-z0-9_$]*\.[0-9]+ \(/) {
  name = before(substr($0, RSTART + 1), ".")
  is_host_of[procedure, name] = 1
  for (dummy in dummy_place) if (dummy_place[dummy] in is_array_dummy) place_in_host[name, dummy] = dummy_place[dummy]
}

# ---- Other names. A pointer is followed only while it cannot have got a target that is no argument.

function forget_target(name) {
  delete target_of[name]
  if (!(name in jumps_before_other_target)) jumps_before_other_target[name] = jumps + 0
}

# Even after this line's assignment, which a jump may have skipped.
function may_point_elsewhere(name) { return name in jumps_before_other_target && jumps_before_other_target[name] < jumps }

$1 ~ /^(if|else|goto|switch|return;?|#pragma)$/ { jumps++ }

# A pointer may have its initial target again wherever its last assignment can have been skipped: after
# the branch or loop in which that lies, and at the label of a jump from before it.
/ goto [^ ]+;$/ && !($NF in line_of_first_jump) { line_of_first_jump[$NF] = NR }
NF {
  indentation = match($0, /[^ ]/)
  while (branches && indentation <= indentation_of_branch[branches]) branches--
  label = $1 ~ /:;$/ ? before($1, ":") ";" : ""
  for (name in line_of_assignment) {
    if (branches < branches_at_assignment[name] || $1 ~ /^(case|default:;)$/ && branches == branches_at_assignment[name] ||
        label in line_of_first_jump && line_of_first_jump[label] < line_of_assignment[name]) delete target_of[name]
  }
  if ($1 ~ /^(if|else|switch|while|for)$/) indentation_of_branch[++branches] = indentation
}
(declared = $1 == "static" && / = / ? before($0, " = ") ";" : $0) !~ / = / &&
    declared ~ /^ .*(struct array[0-9][^ ]*|[*&]|restrict|[*] volatile) [^ ]+;$/ {
  gsub(/.* |;/, "", declared)
  holds_address[declared] = 1
  delete target_of[declared]
  delete jumps_before_other_target[declared]
  if (/ = .*&/) has_initial_target[declared] = 1
}
# An asynchronous scalar pointer has a cast even where it is assigned.
function assigned_name(    text) {
  if ($2 == "=") return variable_of($1)
  if ($0 !~ /^ *\([a-z][^*]*\*\) [a-z][a-z0-9_$]* = /) return ""
  text = before($0, " = ")
  sub(/.* /, "", text)
  return text
}
/ = / && assigned_name() in holds_address {
  name = assigned_name()
  if (name in has_initial_target) {
    line_of_assignment[name] = NR
    branches_at_assignment[name] = branches
  }
  if (/ = 0B;$/) delete target_of[name]
  else if (!may_point_elsewhere(name) && (place = dummy_of(assigned_address(), name !~ /^D\./))) target_of[name] = place
  else forget_target(name)
}
function passes_address_of(name,    addresses, at) {
  for (at = split_addresses(call_text, addresses); at > 0; at--) if (addresses[at] == "&" name) return 1
  return 0
}
{
  for (nth = 1; select_call(nth); nth++) {
    if (without_underscores(callee) in rows) continue
    for (name in target_of) {
      if (name !~ /\./ && (names_internal_procedure(callee) || passes_address_of(name))) forget_target(name)
    }
  }
}

/^}/ { split("", holds_address); split("", target_of); split("", jumps_before_other_target) }
/^}/ { split("", has_initial_target); split("", line_of_assignment); split("", line_of_first_jump) }
