# Buffers for which gfortran passes something else than the variable.

# ---- Parts of complex arrays. gfortran 12 passes the whole numbers for w%z%re, which leaves no trace
# in the listing. So each part that the parse tree has must be seen here too.

/(REAL|IMAG)PART_EXPR/ && match($0, /(atmp|parm)\.[0-9]+/) { is_a_part[procedure, substr($0, RSTART, RLENGTH)] = 1 }

function judge_part(call, place, name) {
  judge_part_of_component(call, place, name)
  if ((procedure, array_of(name)) in is_a_part || array_of(name) ~ /^desc\./ && (procedure, name) in is_scalar_part ||
      name ~ /PART_EXPR/) {
    parts_passed[unit_in_tree(), call, place]++
  } else {
    location_of_whole[unit_in_tree(), call, place] = location
  }
}
$1 ~ /^desc\.[0-9]+\.data$/ && /PART_EXPR/ { is_scalar_part[procedure, before($1, ".data")] = 1 }

# Before version 14 every procedure gets the whole numbers, unless it is elemental. If a component is
# passed whole, the listing need not even show that it is complex.
function judge_part_of_component(call, place, name,    key) {
  if (version >= 14) return
  is_in_listing[key = unit_in_tree() SUBSEP call SUBSEP place] = 1
  if (name ~ /PART_EXPR/) parts_by_element[key]++
  else if (!is_a_copy[array_of(name)]) location_of_array[key] = location
}
version < 14 {
  for (nth = 1; select_call(nth); nth++) {
    if (without_underscores(callee) in rows) continue
    for (spelling = spellings_in_tree(spellings); spelling > 0; spelling--) {
      if (!((unit_in_tree(), spellings[spelling]) in passes_a_component)) continue
      hidden = hidden_arguments(spellings[spelling])
      for (place = split_arguments(call_text, arguments); place > hidden; place--) {
        name = arguments[place] in points_at ? points_at[arguments[place]] : variable_of(arguments[place])
        judge_part_of_component(spellings[spelling], place - hidden, name)
      }
    }
  }
}

# It crashes on z%im for an argument of any rank, and then names only the line.
function location_of_crash(    line, found) {
  while ((getline line <(work "/errors")) > 0) {
    if (match(line, /:[0-9]+:[0-9]+:/)) found = substr(line, 1, RSTART) (substr(line, RSTART + 1) + 0)
    if (line ~ /internal compiler error/) return found == "" ? location : found
  }
  return ""
}

END {
  crash = location_of_crash()
  for (key in parts_in_source) {
    split(key, parts, SUBSEP)
    location = key in location_of_whole ? location_of_whole[key] : parts[2] ~ /^p?mpi/ ? crash : ""
    if (key in location_of_array && parts_of_components[key] + 0 > parts_by_element[key] + 0) location = location_of_array[key]
    else if (version < 14 && key in parts_of_components && !(key in is_in_listing) && is_own_call(parts[2])) location = location_of_unit[parts[1]]
    else if (location == "" || parts_in_source[key] <= parts_passed[key] + 0) continue
    procedure = parts[1]
    refuse(parts[2], parts[3], "%re or %im of an array, which this gfortran cannot pass; send real(z) or" \
      " aimag(z), and receive into a copy")
  }
}

# ---- Components for polymorphic arguments. gfortran passes the whole elements of points%x, with the
# type of x, and that often looks like `points` in the listing. Version 16 makes a copy if x is of an
# intrinsic type. All ignore the gaps of a pointer to a component.

/^ *struct __class_[^ ]*_[0-9]+_0[a-z]* class\.[0-9]+;$/ { is_class_array[before($NF, ";")] = 1 }
$1 ~ /^class\.[0-9]+\._data(\.data)?$/ && $2 == "=" {
  name = $NF
  gsub(/.*[(*]|[);]/, "", name)
  contents[before($1, "._data")] = variable_of(name)
}

# Whether the parse tree has a part of each element for this argument. If it has no such call, any of the unit's may be meant.
function may_be_a_component(place,    names, at, hidden) {
  if (!(at = spellings_in_tree(names))) {
    for (at = split(calls_in_tree[unit_in_tree()], names, " "); at > 0; at--) {
      if ((unit_in_tree(), names[at]) in passes_a_component && is_own_call(names[at])) return 1
    }
  }
  for (; at > 0; at--) {
    # The labels of alternate returns have places in the tree alone.
    if ($1 ~ /^_result_/ && (unit_in_tree(), names[at]) in passes_a_component) return 1
    hidden = hidden_arguments(names[at])
    if ((unit_in_tree(), names[at], place - hidden) in is_given_a_component) return 1
  }
  return 0
}

function judge_polymorphic(place, name,    array, text) {
  if ((array = contents[name]) ~ /^atmp\./ && is_a_copy[array]) return
  text = complaint(short_name(callee), place, "a component for a polymorphic argument, or may point to one, for which gfortran" \
    " passes other elements; pass a contiguous variable")
  if (may_be_a_component(place) || array in has_gaps) print text
  else if (array ~ /^(atmp|D)\./ && !(array in span_source)) suspect(has_gaps_as("class", "a dummy argument"), text)
  else {
    if (array in span_source && array ~ /^(parm|D)\./) array = span_source[array]
    if (array !~ /^(parm|D|atmp)\.|[.>@]_data$/ && !names_only_allocatables(array)) suspect_pointer("class", array, text)
  }
}

/class\.|parm\.| D\./ {
  for (nth = 1; select_call(nth); nth++) {
    for (place = split_addresses(call_text, arguments); place > 0; place--) {
      name = descriptor_at(arguments[place])
      if (name in is_class_array) judge_polymorphic(place, name)
      else if (name ~ /^parm\./ && !(without_underscores(callee) in rows) && spellings_in_tree(names) && may_be_a_component(place)) {
        note_component_for_pointer(place)
      }
    }
  }
}
/^}/ { split("", is_class_array); split("", contents) }

# ---- Copies that a call writes, but that gfortran never reads back

$1 ~ /^D\.[0-9]+$/ && /= \*\(+integer\(kind=[0-9]+\) \*\) .*S\.[0-9]/ { is_index[$1] = 1 }
/ = .*D\.[0-9]/ {
  uses_an_index = 0
  for (rest = $0; match(rest, /D\.[0-9]+/); rest = substr(rest, RSTART + RLENGTH)) {
    name = substr(rest, RSTART, RLENGTH)
    if (name in is_index) uses_an_index = 1
  }
  # The index of an outer dimension first becomes an offset.
  if (uses_an_index && $1 ~ /^D\.[0-9]+$/) is_index[$1] = 1
  else if (uses_an_index && match($0, /atmp\.[0-9]+/)) has_vector_subscript[substr($0, RSTART, RLENGTH)] = 1
}

# On some ranks a collective call ignores its buffer or only reads it, and any value will do there.
function judge_written(call, place, name, is_always_written) {
  name = array_of(name)
  if (!is_a_copy[name] || !is_always_written && !(name in has_vector_subscript) || fits(place + 1, 0)) return
  unless_read_back[name] = complaint(call, place, "a value, or has a vector subscript, so gfortran discards" \
    " what the call writes; pass a variable")
  line_of_call[name] = NR
}
/ = .*atmp\.[0-9]+\.data|mem(move|cpy) \(.*, .*atmp\.[0-9]+\.data/ {
  for (name in line_of_call) if (NR > line_of_call[name] && index($0, name ".data")) delete unless_read_back[name]
}

/^}/ {
  for (name in unless_read_back) print unless_read_back[name]
  split("", unless_read_back); split("", line_of_call); split("", is_index); split("", has_vector_subscript)
}
