# Buffers for which gfortran passes something else than the variable.

# ---- Parts of complex arrays. gfortran 12 passes the whole numbers for w%z%re, which leaves no trace
# in the listing. So each part that the parse tree has must be seen here too.

/complex\(kind/ { has_complex_numbers = 1 }
/(REAL|IMAG)PART_EXPR/ && match($0, /(atmp|parm)\.[0-9]+/) { is_a_part[procedure, substr($0, RSTART, RLENGTH)] = 1 }

function judge_part(call, place, name) {
  has_buffers = 1
  judge_part_of_component(call, place, name)
  if ((procedure, array_of(name)) in is_a_part || array_of(name) ~ /^desc\./ && (procedure, name) in is_scalar_part ||
      name ~ /PART_EXPR/) {
    parts_passed[procedure, call, place]++
  } else {
    location_of_whole[procedure, call, place] = location
  }
}
$1 ~ /^desc\.[0-9]+\.data$/ && /PART_EXPR/ { is_scalar_part[procedure, before($1, ".data")] = 1 }

# Before version 14 every procedure gets the whole numbers, unless it is elemental. If a component is
# passed whole, the listing need not even show that it is complex.
function judge_part_of_component(call, place, name,    key) {
  if (version >= 14) return
  key = procedure SUBSEP call SUBSEP place
  if (name ~ /PART_EXPR/) parts_by_element[key]++
  else if (!is_a_copy[array_of(name)]) location_of_array[key] = location
  if (has_complex_numbers || last_component(array_of(name)) || name ~ /^cfi\./) wish("tree")
}
version < 14 {
  for (nth = 1; select_call(nth); nth++) {
    if (without_underscores(callee) in rows) continue
    call = plain_name(callee)
    sub(/.*\./, "", call)
    spellings = split(call names_in_tree[call], names, " ")
    for (place = split_arguments(call_text, arguments); place > 0; place--) {
      for (at = spellings; at > 0; at--) judge_part_of_component(names[at], place, variable_of(arguments[place]))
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
  if (crash != "" || has_complex_numbers && has_buffers) wish("tree")
  for (key in parts_in_source) {
    split(key, parts, SUBSEP)
    location = key in location_of_whole ? location_of_whole[key] : parts[2] ~ /^p?mpi/ ? crash : ""
    if (key in location_of_array && parts_of_components[key] + 0 > parts_by_element[key] + 0) location = location_of_array[key]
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

function judge_polymorphic(call, place, name,    array, text, at, names) {
  if (!(name in is_class_array) || (array = contents[name]) ~ /^atmp\./) return
  wish("tree")
  text = complaint(call, place, "a component for a polymorphic argument, or may point to one, for which gfortran" \
    " passes other elements; pass a contiguous variable")
  for (at = split(call names_in_tree[call], names, " "); at > 0; at--) {
    if ((procedure, names[at], place) in is_given_a_component) break
  }
  if (at > 0 || array in has_gaps) print text
  else if (array !~ /^(parm|D)\.|_data$/ && !is_allocatable(array)) suspect_pointer("class", array, text)
}
{
  for (nth = 1; select_call(nth); nth++) {
    if (call_text !~ /class\./) continue
    call = plain_name(callee)
    sub(/.*\./, "", call)
    for (place = split_arguments(call_text, arguments); place > 0; place--) judge_polymorphic(call, place, variable_of(arguments[place]))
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
