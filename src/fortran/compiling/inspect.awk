# Reads gfortran's intermediate code for one source, and prints what f951.sh must do about it:
#
#   edit KIND FILE:LINE    that call needs another interface, or parentheses; see redeclare.awk
#   refuse TEXT            a call would lose data, or use other data
#   option OPTION          to compile with
#   limit OPTION           the same, unless it changes the count in the line "statics"
#   read                   the source compiles, and the lines above are all
#
# A call may get an edit and a refusal. The refusal then stands only if the edit cannot be made.
#
# Names are read as the linker knows them, so a module's own mpi_ibcast is not taken for ours. The
# first file is the table of calls. A row has a name, what the call does with its buffers, its
# number of arguments, and the places of the buffers. It `uses` them only during the call, `keeps`
# them in a request, or does that but `copies` the first if it is on the stack (see send_copy.h).

# Commas in strings, in brackets and in such as MAX_EXPR <a, b> do not divide arguments.
function split_arguments(call, arguments,    text) {
  text = substr(call, index(call, "(") + 1)
  sub(/\);$/, "", text)
  gsub(/"([^"\\]|\\.)*"/, "", text)
  gsub(/->/, ".", text)
  while (gsub(/\([^()]*\)|\[[^][]*\]|<[^<>]*>/, " ", text)) continue
  gsub(/ /, "", text)
  return split(text, arguments, ",")
}

# Each name ends in a number such as D.12, which tells it from others of its spelling. A temporary
# has nothing but its number for a name, and keeps it.
function without_numbers(text) {
  gsub(/[^a-z0-9_$)]D\./, "&@", text)
  gsub(/D\.[0-9]+/, "", text)
  gsub(/D\.@/, "D.", text)
  return text
}

function without_underscores(name) {
  sub(/_+$/, "", name)
  return name
}

function before(text, part) { return substr(text, 1, index(text, part) - 1) }

function without_name(text, name,    place, rest) {
  for (; (place = index(text, name)); text = substr(text, place + length(name)))
    rest = rest substr(text, 1, place - 1) (substr(text, place - 1, 1) ~ /[ (]/ ? "" : name)
  return rest text
}

# The descriptor &parm.1 has the address parm.1.data.
function data_of(argument) { return argument ~ /^&/ ? substr(argument, 2) ".data" : argument }

function edit(kind) {
  if (!(location in edited)) findings = findings "edit " kind " " location "\n"
}

# A call on a type with bound procedures may have needed an edit before it could be read at all.
function edit_again(kind) {
  if (!(location in has_chosen_edits)) findings = findings "edit " kind " " location "\n"
}

function refuse(why) { findings = findings "refuse in " procedure ", " why "\n" }

# Whether a count and a predefined datatype begin at this place, and need at most so many bytes.
# Such a datatype is 0x4c00SSNN, where SS is its size.
function fits(place, bytes,    count, datatype) {
  count = constant[arguments[place]]
  datatype = constant[arguments[place + 1]] + 0
  return count == "0;" && datatype > 255 || count ~ /^[0-9]+;$/ && int(datatype / 65536) == 19456 &&
    count * (int(datatype / 256) % 256) <= bytes
}

# Some calls count for each rank or partition. A reduction has its count after both buffers.
function stays_within(call, place, bytes) {
  return call !~ /gather|scatter|alltoall|psend|precv/ &&
    (fits(place + 1, bytes) || fits(place + 2, bytes) || call ~ /reduce|scan/ && fits(3, bytes))
}

# Whether the call moves nothing, or just what a C pointer is: 8 of MPI_BYTE, or 1 of MPI_AINT.
function is_one_address(call, place) {
  return stays_within(call, place, 0) || stays_within(call, place, 8) &&
    (constant[arguments[place + 1]] constant[arguments[place + 2]]) ~ /^(8;1275068685|1;1275070531);$/
}

# Whether an address names an element that is likely not the array's first. Few arrays begin below 1.
function skips_elements(address,    start) {
  while (match(address, /[^ ([]+ - [^ ]*\.lbound/)) {
    start = before(substr(address, RSTART), " ")
    address = substr(address, RSTART + RLENGTH)
    if (start !~ /^[01]$/ && value[start] !~ /^= [^ ]*\.lbound[^ ]*$/) return 1
  }
  return 0
}

# Whether it could do so at all. For an index of 0 or -1, the bound is only negated or inverted.
function may_skip_elements(address,    start) {
  if (address !~ /\.lbound/) return 0
  if (address ~ /[-~][^ >0-9]/) return 1
  while (match(address, /[^ ([]+ - /)) {
    start = substr(address, RSTART, RLENGTH - 3)
    address = substr(address, RSTART + RLENGTH)
    if (value[start] !~ /^= [^ ]*\.lbound[^ ]*$/) return 1
  }
  return 0
}

BEGIN {
  most_copied_bytes = 65536  # as in send_copy.cpp
  while ((getline <edits) > 0) {
    edited[name = substr($0, length($1) + 2)] = $1
    if ($1 == "procedure") passes_a_procedure[name] = 1
    else if ($1 == "bound") has_bound_procedures[name] = 1
    else if ($1 != "retry") has_chosen_edits[name] = 1
  }
}

NR == FNR { rows[$1] = $0; next }
$0 == "all read" { is_complete = 1 }

match($0, /\[([^][]|\[[^][]*\])*:[0-9]+:[0-9]+\] /) {
  location = substr($0, RSTART + 1, RLENGTH - 3)
  sub(/:[0-9]+$/, "", location)
  gsub(/\[([^][]|\[[^][]*\])*:[0-9]+:[0-9]+\] /, "")
}

# ASYNCHRONOUS and VOLATILE put this word before a type, where no rule below expects it.
{ gsub(/volatile /, "") }

$1 ~ /^D\.[0-9]+$/ && $2 == "=" { value[$1] = substr($0, index($0, "=")) }
$1 == "static" && $2 ~ /^integer/ && $3 ~ /^C\./ { constant["&" $3] = $5 }
$1 ~ /^mpi_datatype\..*\.mpi_val/ { datatype_value[before($1, ".mpi_val") ";"] = $3 }
$2 == "=" && $3 in datatype_value { constant["&" $1] = datatype_value[$3] }
$1 ~ /\.dtypeD\.[0-9]+$/ && split($3, length_field, "=") == 2 {
  element_bytes[before($1, ".dtypeD.")] = length_field[2] + 0
}

# ---- Associate names. Without a descriptor, gfortran 12 passes them as if they were contiguous.

# They are the local descriptors that are never nullified. A pointer may be one too, but is passed
# by its bare address only if it is contiguous.
/^ *(static )?struct array[0-9][^ ]* [a-z][a-z0-9_$]*D\.[0-9]+;$/ {
  may_have_gaps[name = before($NF, ";")] = /struct array01/ ? "one dimension" : "several"
  spelling[name] = without_numbers(name) "=" substr($0, index($0, "struct array") + 12, 2) + 0
}
$1 ~ /^[a-z0-9_$.]*D\.[0-9]+\.dataD\.[0-9]+$/ {
  name = before($1, ".dataD.")
  if ($3 == "0B;") delete may_have_gaps[name]
  if (name ~ /^parm\./ && match($0, /[ )][a-z][a-z0-9_$]*D\.[0-9]+\.dataD\./) &&
      (whole = before(substr($0, RSTART + 1), ".dataD.")) in may_have_gaps) {
    may_have_gaps[name] = "a section"
    spelling[name] = spelling[whole]
  }
}
$1 ~ /^[a-z][a-z0-9_$]*D\.[0-9]+\.dimD\.[0-9]+\[0\]\./ {
  name = before($1, ".dimD.")
  if ($1 ~ /ubound/) {
    has_no_second_element = $3 ~ /^([01]|-[0-9]+);$/
    # A range such as j:j has the extent (1 - D.1) + D.2. Two calls of a function may differ.
    if ($3 == "(1" && NF == 7 && split($5 $7, bounds, /[);]/) == 3 && bounds[1] in value)
      has_no_second_element = value[bounds[1]] == value[bounds[2]] && value[bounds[1]] !~ /[0-9] \(/
  }
  if ($1 ~ /stride/ && $3 ~ /^-?[0-9]+;$/ && $3 != "1;" && !has_no_second_element) strided[name] = 1
  if ($1 ~ /stride/ && $3 == "1;" && name in may_have_gaps && may_have_gaps[name] == "one dimension")
    has_unit_stride[name] = 1
}
$1 ~ /^p?mpi_[a-z0-9_]+D\.[0-9]+$/ && $1 !~ /address|sizeof|sync_reg/ {
  call = without_underscores(without_numbers($1))
  for (place = split_arguments($0, arguments) - 1; place > 0; place--) {
    name = arguments[place]
    if (!sub(/\.dataD\.[0-9]+$/, "", name) || !(name in may_have_gaps) || name in has_unit_stride) continue
    if (stays_within(call, place, element_bytes[name])) continue
    if (call in rows && split(rows[call], row, " ") && (row[4] == place || row[5] == place)) edit("descriptor")
    if (name in strided) {
      refuse(toupper(call) " would get other elements than those of " without_numbers(name) \
        ", since the compiler ignores the stride of an associate name; pass the section itself")
    } else {
      edit_again("stride=" spelling[name])
    }
  }
}

{ $0 = without_numbers($0) }
/^[a-z]/ && / \(/ { procedure = $0; sub(/ \([^ ]*( .*)?$/, "", procedure); sub(/.* /, "", procedure) }
$1 == "static" && procedure != "MAIN__" && $0 !~ / (A|C|data|options)\.[0-9]+/ { statics++ }

# ---- The compiler's copies on the stack, with their sizes where the code gives them

match($0, / A\.[0-9]+\[[0-9:D.]+\]/) && $1 != "static" && $2 != "=" && /\];$/ {
  split(substr($0, RSTART + 1, RLENGTH - 2), parts, "[")
  elements["&" parts[1] ";"] = parts[2] ~ /:/ ? most_copied_bytes + 1 : parts[2]
}
$1 ~ /^atmp\.[0-9]+\.dtype$/ && split($3, length_field, "=") == 2 {
  element_bytes[before($1, ".dtype") ".data"] = length_field[2] + 0
}
/^ *atmp\.[0-9]+\.data = \(void \* restrict\) &A\.[0-9]+;/ { on_stack[$1] = elements[$NF] * element_bytes[$1] }
/^ *character\(kind=[14]\) str\.[0-9]+\[[0-9]+\];/ {
  split($2, parts, /[][;]/)
  on_stack["&" parts[1]] = parts[2] * substr($1, length($1) - 1, 1)
}
/^ *desc\.[0-9]+\.data = \(void \*[^)]*\) &(D|str|char)\.[0-9]+;/ { describes["&" before($1, ".data")] = before($NF, ";") }

# Any procedure may make a request. A copy that is read again after the call is a component's.
/\);$/ && /atmp\./ && $1 ~ /^[a-z_][A-Za-z0-9_$]*$/ && $2 ~ /^\(/ && $1 !~ /^(_gfortran|free$|mem(cpy|move|set)$)/ {
  passes_copies = 1
  for (place = split_arguments($0, arguments); place > 0 && $1 !~ /^p?mpi_/; place--) {
    if (sub(/^&/, "", arguments[place])) arguments[place] = arguments[place] ".data"
    if (arguments[place] in on_stack) was_passed[arguments[place]] = 1
  }
  is_a_call = FNR
}
is_a_call != FNR && match($0, /= .*atmp\.[0-9]+\.data/) {
  name = substr($0, RSTART, RLENGTH)
  sub(/.*atmp/, "atmp", name)
  if (name in was_passed && on_stack[name] > 1 && (!least_bytes || on_stack[name] < least_bytes))
    least_bytes = on_stack[name]
}

# ---- Expressions that gfortran 12 passes as if they were variables
#
# They are the result of TRANSPOSE, whose descriptor is filled in from its second dimension, and
# the optimiser's variables, such as for MATMUL. In parentheses, each becomes a temporary like any
# other. The transpose of points%x is even wrong without them.

$1 ~ /^parm\.[0-9]+\.dim\[[01]\]\.lbound$/ && !((name = before($1, ".dim") ".data") in first_dimension) {
  first_dimension[name] = $1
  if ($1 ~ /\[1\]/) disguise[name] = "transpose"
}
$1 ~ /^parm\.[0-9]+\.data$/ && /&__var_[a-z0-9_$]+\[|__var_[a-z0-9_$]+\.data/ { disguise[$1] = "optimised" }
$1 ~ /^D\.[0-9]+$/ && $3 == "_gfortran_internal_pack" && (name = data_of(substr(before($4, ")"), 2))) in disguise {
  disguise[$1] = disguise[name]
}
# Parentheses are not to be trusted with these: the compiler crashes on some such strings.
$1 ~ /^parm\.[0-9]+\.dtype$/ && (/type=10}/ || /type=6}/ && !/elem_len=[0-9]+,/) {
  has_no_fixed_size[before($1, ".dtype") ".data"] = 1
}
/\);$/ && without_underscores($1) in rows {
  call = without_underscores($1)
  split(rows[call], row, " ")
  split_arguments($0, arguments)
  name = data_of(arguments[row[4]])
  kind = name ~ /^__var_[a-z0-9_$]+\.data$/ ? "optimised" : name in disguise ? disguise[name] : ""
  calls_at[location]++
  if (name in has_no_fixed_size) kind = ""
  if (kind == "transpose" && call !~ /_(i|m|im|p)?recv|read|bcast|replace/) expressions_at[location]++
  if (kind == "optimised" && row[2] != "uses") {
    expressions_at[location]++
    refuse("argument " row[4] " of " toupper(call) " is a value that the compiler discards when the" \
      " call returns; put it in parentheses")
  }
}

# ---- C pointers. In a descriptor, gfortran 12 puts a scalar's value where its address belongs.

/^ *struct array00_void desc/ { is_c_pointer["&" before($3, ";")] = 1 }
# CLASS(*) has that type too, and C_NULL_PTR is often an unused buffer.
$2 == "=" && ($3 == "0B;" || $3 in is_harmless || /_data[^-]/) {
  if ($1 ~ /^(D|c_ptr)\.[0-9]+$/) is_harmless[$1 ";"] = 1
  if ($1 ~ /^desc\.[0-9]+\.data$/) delete is_c_pointer["&" before($1, ".data")]
}

# ---- Arrays of strings

/^ *parm\.[0-9]+\.dtype = .*\.type=6}/ && !/elem_len=[0-9]+,/ { has_unknown_length[before($1, ".dtype") ".data"] = 1 }
$1 in has_unknown_length && /\.lbound/ { may_be_deferred[before($1, ".data")] = 1 }
# After a descriptor of a class's strings, gfortran 12 takes their length for that of other variables.
$1 ~ /^parm\.[0-9]+\.span$/ && /_data->[^ ]*_length/ { is_in_a_class["&" before($1, ".span")] = 1 }
$1 ~ /^parm\.[0-9]+\.dim\[0\]\.stride$/ && $3 != "1;" { delete is_in_a_class["&" before($1, ".dim")] }
# It begins a section by a deferred length of 0 for a component, and for a local variable by the
# length that it had when the procedure began.
/^ *(static )?integer\(kind=8\) \.[a-z]/ && ($1 != "static" || procedure == "MAIN__") {
  is_local_length[before($NF, ";")] = 1
}
$1 ~ /^D\.[0-9]+$/ && match($NF, /^<\.[a-z0-9_$]+>;$/) && substr($NF, 2, RLENGTH - 3) in is_local_length {
  is_local_length[$1] = 1
}
$1 ~ /^parm\.[0-9]+\.data$/ && match($0, /\[0:\]\[1:[^]]*\]|SAVE_EXPR <D\.[0-9]+>/) {
  name = substr($0, RSTART, RLENGTH - 1)
  sub(/.*[:<]/, "", name)
  if ((name == "0" || name in is_local_length) && skips_elements($0)) {
    is_misplaced[$1] = is_misplaced["&" before($1, ".data")] = name ~ /^D/ ? "always" : "unless packed"
  } else if ((name == "0" || name in is_local_length) && may_skip_elements($0)) {
    is_doubtful[$1] = is_doubtful["&" before($1, ".data")] = 1  # checked when it runs, but never refused here
  }
}

# ---- Sections of pointers, which gfortran 12 begins rightly unless the pointer is to a component

$1 ~ /^parm\.[0-9]+\.span$/ && $NF ~ /[.>]span;$/ {
  name = substr($0, index($0, "= ") + 2)
  is_of_a_pointer[before($1, ".span") ".data"] = substr(name, 1, length(name) - length("span;"))
}
$1 ~ /^parm\.[0-9]+\.data$/ && $2 == "=" {
  # The pointer's own name may have these words, as when it lies in a polymorphic array.
  if (($1 in is_of_a_pointer ? without_name($0, is_of_a_pointer[$1]) : $0) ~ /span|_size/) skips_rightly["&" before($1, ".data")] = 1
  else if ($1 in is_of_a_pointer && may_skip_elements($0)) skips["&" before($1, ".data")] = 1
}

# ---- Pointers of a derived type. To the library, one to a component looks like a polymorphic array.

$1 ~ /^parm\.[0-9]+\.span$/ && /[.>](_size|_data\.span);$/ { is_polymorphic["&" before($1, ".span")] = 1 }
$1 ~ /^parm\.[0-9]+\.dtype$/ && /\.type=5}/ && ((name = before($1, ".dtype")) ".data") in is_of_a_pointer {
  if (!(("&" name) in is_polymorphic)) is_typed["&" name] = 1
}
# Without an interface a whole pointer is packed as it is, and its type shows only after the call.
$1 == "if" && $2 == "((struct" && (name = before($NF, ")")) in packed_as {
  location = packed_at[name]
  edit_again("typed" packed_as[name])
  edit("descriptor")
}

# A function fills in the descriptor of its result. That is a pointer unless it is freed later.
$1 ~ /^atmp\.[0-9]+\.dtype$/ && /\.type=5}/ { is_derived["&" before($1, ".dtype")] = 1 }
$1 ~ /^atmp\.[0-9]+\.data$/ && $2 == "=" {
  name = "&" before($1, ".data")
  if ($3 == "0B;") is_returned[name] = 1
  else delete is_returned[name]
}
$1 ~ /free$/ && match($0, /atmp\.[0-9]+\.data\);$/) {
  name = "&" substr($0, RSTART, RLENGTH - 7)
  delete returned_at[name]
  if (name in is_wrapped) is_incomplete = 1
}

# ---- Polymorphic arrays. Of a pointer that is a dummy argument, the compiler copies the declared parts.

/atmp\.[0-9]+\.data\)\[[^]]*\] = \*\((struct [a-z0-9_$]+|void \*) \*\) \([a-z0-9_$]+(->|\.)_data\.data \+ .*\);$/ && !/\.span/ {
  match($0, /atmp\.[0-9]+/)
  is_cut_short["&" substr($0, RSTART, RLENGTH)] = 1
}

# CLASS(*) may hold strings, which the compiler takes to have one character.
$1 ~ /^parm\.[0-9]+\.dtype$/ && /\.type=10}/ && (name = "&" before($1, ".dtype")) in is_polymorphic { is_cut_short[name] = 1 }

# ---- What redeclare.awk has put around a buffer. A line may have other calls, which that must suit.

$1 ~ /^D\.[0-9]+$/ && $2 == "=" && $3 ~ /^&/ { address_in[$1] = before($3, ";") }
$1 ~ /^class\.[0-9]+\._data$/ && match($0, /(parm|atmp|ctmp)\.[0-9]+/) {
  contents["&" before($1, "._data")] = "&" substr($0, RSTART, RLENGTH)
}
$1 ~ /^class\.[0-9]+\._vptr$/ && !/__vtab_/ { is_polymorphic["&" before($1, "._vptr")] = 1 }
$1 ~ /^sluice_(section_of|strings|typed|declared|polymorphic)[_0-9]*$/ {
  split_arguments($0, arguments)
  name = arguments[2] in address_in ? address_in[arguments[2]] : arguments[2]
  if ($1 ~ /typed|declared/ && name in is_polymorphic) is_incomplete = 1
  if ($1 ~ /polymorphic/ && !(name in is_polymorphic)) is_incomplete = 1
  if (name in contents) name = contents[name]
  if (name in wrapped) name = wrapped[name]
  # A copy would be gone before the call, and nothing would be copied back.
  if (name ~ /^&[ac]tmp\./ && !(name in is_returned)) is_incomplete = 1
  if ($1 ~ /polymorphic/) delete skips_rightly[name]
  if ($1 ~ /section_of/ && name in skips_rightly) is_incomplete = 1
  if ($1 ~ /strings/ && !(name in is_misplaced || name in is_doubtful)) is_incomplete = 1
  if ($1 ~ /strings/) is_checked[name] = 1
  is_wrapped[wrapped[arguments[1]] = name] = 1
}

# ---- Sections that gfortran's library copies

/_gfortran_internal_pack / { packs = 1 }
$3 == "_gfortran_internal_pack" {
  gsub(/[(&);]/, "", $4)
  if (($4 ".data") in on_stack) on_stack[$1] = on_stack[$4 ".data"]
  if (("&" $4) in is_misplaced) must_pack_in_line = 1
  if (("&" $4) in is_misplaced && is_misplaced["&" $4] == "always") is_misplaced[$1] = "always"
  if (("&" $4) in is_doubtful) is_doubtful[$1] = 1
  if (("&" $4) in wrapped && wrapped["&" $4] in is_checked) is_misplaced[$1] = "always"
  if (("&" $4) in skips) skips[$1] = 1
  if (("&" $4) in is_typed || $4 !~ /^(parm\.|atmp\.|__tmp_)/) may_be_typed[$1] = 1
  if (("&" $4) in is_returned) result_in[$1] = "&" $4
  if ($4 in may_be_deferred) packs_strings = 1
  is_packed[$1] = 1
}

# What lies in an optional argument is passed only if that is present.
$1 ~ /^D\.[0-9]+$/ && / \? D\.[0-9]+ : 0B;$/ && $(NF - 2) in skips { skips[$1] = 1 }

# ---- The buffers of MPI's calls

/\);$/ && without_underscores($1) in rows {
  call = without_underscores($1)
  field = split(rows[call], row, " ")
  # Without an interface, nothing else would notice a missing argument.
  if (split_arguments($0, arguments) < row[3] && location in edited) is_incomplete = 1
  is_f08 = call ~ /_f08ts/
  has_descriptors = call ~ /_f(08)?ts/
  for (sub(/_f(08)?ts.*/, "", call); field > 3; field--) {
    argument = arguments[row[field]]
    what = "argument " row[field] " of " toupper(call)
    if (argument in wrapped) argument = wrapped[argument]
    name = argument in result_in ? result_in[argument] : argument
    if (name in is_returned && name in is_derived && !(name in is_wrapped)) {
      returned_at[name] = location
      returned_as[name] = (field - 3) (has_descriptors ? "" : " without descriptors")
    }
    if (argument in is_cut_short && !(argument in is_wrapped)) edit("polymorphic" (field - 3))
    if (argument in is_in_a_class) edit(is_f08 ? "f08_address" : "address")
    if (argument in skips) edit_again("pointer" (field - 3))
    has_strings = argument in is_misplaced || argument in is_doubtful
    if (has_strings) edit("strings" (field - 3))
    if ((argument in skips || has_strings) && !has_descriptors) edit("descriptor")
    if (argument in is_typed) edit_again("typed" (field - 3))
    if (argument in may_be_typed) {
      packed_as[argument] = field - 3
      packed_at[argument] = location
    }
    if (argument in is_c_pointer) {
      # Under mpi_f08 a program may have come to rely on the fault, and must not change in silence.
      if (!is_f08) edit("address")
      else if (is_one_address(call, row[field])) moves_an_address[location] = 1
      else may_mean_a_target[location] = 1
      refuse(what " is a C pointer, for which the compiler passes what it points to; use an array" \
        " of them, or c_f_pointer if you mean that memory")
    }
    if (argument in is_misplaced && !(has_descriptors && argument in is_checked)) {
      refuse(what " is a section of strings of deferred length, which the compiler begins at the" \
        " wrong place; pass its first string, or a copy")
    }
    if (argument in is_packed && row[2] != "uses") packed_for_requests[location] = 1
    if (argument in describes) argument = describes[argument]
    if (row[2] == "uses" || !(argument in on_stack || argument ~ /^&(D|str|char)\.[0-9]+$/)) continue
    if (row[2] == "copies" && field == 4 && (!(argument in on_stack) || on_stack[argument] <= most_copied_bytes)) continue
    refuse(what " is a copy that the compiler discards when the call returns, as it makes of" \
      " points%x and of a + 1; pass a contiguous variable")
  }
}

/^}/ {
  for (name in returned_at) {
    location = returned_at[name]
    edit_again("result" (returned_as[name] + 0))
    if (returned_as[name] ~ /without/) edit("descriptor")
  }
}

# The numbers in these names may come again in the next procedure.
/^}/ { split("", on_stack); split("", is_packed); split("", describes); split("", elements) }
/^}/ { split("", was_passed); split("", datatype_value); split("", has_unknown_length); split("", may_be_deferred) }
/^}/ { split("", strided); split("", value); split("", constant); split("", is_c_pointer) }
/^}/ { split("", element_bytes); split("", is_harmless); split("", is_local_length) }
/^}/ { split("", is_of_a_pointer); split("", skips); split("", is_misplaced); split("", is_in_a_class) }
/^}/ { split("", is_typed); split("", is_polymorphic); split("", may_be_typed); split("", packed_as) }
/^}/ { split("", is_derived); split("", is_returned); split("", returned_at); split("", result_in) }
/^}/ { split("", address_in); split("", contents); split("", wrapped); split("", is_wrapped) }
/^}/ { split("", is_cut_short); split("", is_checked); split("", is_doubtful) }
/^}/ { split("", first_dimension); split("", disguise); split("", has_no_fixed_size); split("", skips_rightly) }

END {
  if (!is_complete) {
    # Descriptors take no type with bound procedures. Other errors will stay.
    while ((getline <errors) > 0) {
      if (!match($0, /:[0-9]+:[0-9]+: /)) continue
      location = substr($0, 1, RSTART) (substr($0, RSTART + 1) + 0)
      if (edited[location] == "retry") continue
      kind = /type-bound or FINAL/ && !(location in has_bound_procedures) ? "bound" : "retry"
      if (/storage_size.* a procedure/ && !(location in passes_a_procedure)) kind = "procedure"
      print "edit", kind, location
    }
    exit
  }
  if (is_incomplete) exit
  # The library's copies are never on the stack. But for some strings it gets the wrong address.
  if (packs && !packs_strings) print "option -fno-inline-arg-packing"
  if (must_pack_in_line) print "option -finline-arg-packing"
  if (packs_strings) for (location in packed_for_requests) edit("descriptor")
  for (location in moves_an_address) if (!(location in may_mean_a_target)) edit("f08_address")
  # A line that is included twice may pass a variable the other time.
  for (location in expressions_at) if (expressions_at[location] == calls_at[location]) edit("parentheses")
  printf "%s", findings
  if (passes_copies) print "option -fno-stack-arrays"
  if (least_bytes) print "limit -fmax-stack-var-size=" least_bytes - 1
  print "statics", statics + 0
  print "read"
}
