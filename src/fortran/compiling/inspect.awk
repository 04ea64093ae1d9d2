# Reads gfortran's intermediate code for one source. It prints an error for each call of MPI that
# may lose data or use other data. `version` is the compiler's major version. The other awk files
# are parts of the same program, and see each line as this one leaves it.
#
# Names are read as the linker knows them, so a module's own mpi_ibcast is not taken for ours. The
# first file is the table of calls. A row has the number of arguments, a name, what the call does with its buffers, and their
# places among its arguments. It `uses` them only during the call, `keeps` them in a request, or does
# that but `copies` the first if it is on the stack (see send_copy.h). It `holds` the memory of a
# window or of buffered sends. A place ends in `w` if the call writes it, or `s` if on some ranks only.
#
# Each part below notes facts about the compiler's variables, which the last part uses to judge the
# buffers of a call. fault[NAME] says why NAME must not be one.

# Commas in strings, in brackets and in such as MAX_EXPR <a, b> do not divide arguments.
function split_arguments(call, arguments,    text) {
  text = substr(call, index(call, "(") + 1)
  sub(/\);$/, "", text)
  gsub(/"([^"\\]|\\.)*"/, "", text)
  gsub(/->/, ".", text)
  gsub(/ [ru]?[<>]+=? /, "?", text)
  while (gsub(/\([^()]*\)|\[[^][]*\]|<[^<>]*>|[{][^{}]*[}]/, " ", text)) continue
  if (text ~ /[][()<>{}]/) give_up("a call's arguments")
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

# An array is passed as its descriptor, &parm.1, or as its address, parm.1.data. Both give parm.1.
function variable_of(argument) {
  sub(/^&/, "", argument)
  sub(/\.data$/, "", argument)
  return argument
}

function complaint(call, place, why) {
  sub(/_f(08|ts|08ts)(_large)?$/, "", call)
  return location ": mpifort: in " procedure ", argument " place " of " toupper(call) " is " why
}

# What cannot be read may hide any fault. If the compiler has failed, its own message says more.
function give_up(what) {
  if (!has_failed && !has_given_up++) print location ": mpifort: cannot make out " what " in the compiler's listing, so the" \
    " use of MPI's buffers cannot be checked; leave out any -fdump options, or else report this"
}

function refuse(call, place, why) { print complaint(call, place, why) }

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
    (fits(place + 1, bytes) || call ~ /reduce|scan/ && fits(3, bytes))
}

# Whether an address may name an element that is not the array's first. For an index of 0 or -1,
# the bound is only negated or inverted.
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

# For an associate name whose address this line uses. A whole array has no gaps unless it may be a
# pointer. The address of any other is `restrict`, which shows in a cast to that or from it.
function is_doubtful(name,    line) {
  line = $0
  gsub(/voidD\.[0-9]+ \*\)/, "restrict)", line)
  return name in may_have_gaps && !(name in is_whole && index(line, "restrict) " name))
}

BEGIN { most_copied_bytes = 65536 }  # as in send_copy.cpp
function is_too_long_to_copy(name) { return name in on_stack && on_stack[name] > most_copied_bytes }

NR == FNR { arguments_of_call[$2] = $1; rows[$2] = substr($0, length($1) + 2); next }

match($0, /\[([^][]|\[[^][]*\])*:[0-9]+:[0-9]+\] /) {
  location = substr($0, RSTART + 1, RLENGTH - 3)
  sub(/:[0-9]+$/, "", location)
  gsub(/\[([^][]|\[[^][]*\])*:[0-9]+:[0-9]+\] /, "")
}

{
  gsub(/"([^"\\]|\\.)*"/, "\"\"")
  if (/:[0-9]+:[0-9]+\] /) give_up("the source's name")
  $0 = without_dots($0)
  # The compiler declares its own `free` long before any procedure of the program.
  if ($1 ~ /^freeD\.[0-9][0-9][0-9]$/) sub(/free/, "__builtin_free")
  # Only here can these be told from the program's names, which still have their numbers.
  keyword = $1 ~ /^(if|while|switch|for|return|static|extern|typedef|#pragma)$/ ? $1 : ""
  is_header = /^[^ {}]/ && / \(/ && !/^(__attribute__|;;|#pragma)|;$/
  # ASYNCHRONOUS and VOLATILE put this word before a type, where no rule below expects it.
  while (match($0, /[ (<]volatile [^(]/)) $0 = substr($0, 1, RSTART) substr($0, RSTART + 10)
}

# A name in BLOCK or ASSOCIATE may hide another, and the listing's braces do not show how far. Most rules
# see names without their numbers, so such a name gets another spelling. plain_name() undoes that.
/^    +(static )?(struct |(integer|real|complex|logical|character)\(kind=)/ && !/\(\*/ &&
    match($0, / [a-z][a-z0-9_$]*D\.[0-9]+(;$| = |\[)/) {
  name = substr($0, RSTART + 1, RLENGTH - 1)
  sub(/[; [].*/, "", name)
  is_block_variable[substr(name, index(name, "D."))] = has_block_variable = 1
}
function with_blocks_respelled(text,    done, number) {
  while (match(text, /D\.[0-9]+/)) {
    number = substr(text, RSTART, RLENGTH)
    done = done substr(text, 1, RSTART - 1) (number in is_block_variable ? "$block" : "") number
    text = substr(text, RSTART + RLENGTH)
  }
  return done text
}
has_block_variable { $0 = with_blocks_respelled($0) }

$1 ~ /^D\.[0-9]+$/ && $2 == "=" { value[$1] = substr($0, index($0, "=")) }
$1 == "static" && $2 ~ /^integer/ && $3 ~ /^C\./ { constant["&" $3] = $5 }
$1 ~ /\.dtypeD\.[0-9]+$/ && split($3, length_field, "=") == 2 {
  name = before($1, ".dtypeD.")
  element_bytes[name] = element_bytes[without_numbers(name)] = length_field[2] + 0
}

# ---- Associate names, also those of SELECT TYPE and SELECT RANK. gfortran passes the address of a
# section of one as if the name were contiguous. Before version 15 it does so for the whole name too.

# They are the descriptors that are declared in an inner block, and do not begin by being nullified
# or given a type, as pointers and allocatable arrays do.
/^    *(static )?struct array[0-9][^ ]* [a-z_][A-Za-z0-9_$]*D\.[0-9]+;$/ && !/_rank_m1D/ {
  name = before($NF, ";")
  is_unset[name] = may_have_gaps[name] = 1
  is_of_inner_block[without_numbers(name)] = 1
  if (/struct array01/) has_one_dimension[name] = 1
}
$2 == "=" && match($1, /^(__tmp_[A-Z]+)?[a-z0-9_$.]*D\.[0-9]+/) {
  name = substr($1, 1, RLENGTH)
  field = without_numbers(substr($1, RLENGTH + 1))
  if (name in is_unset && (field == ".dtype" || $3 == "0B;")) delete may_have_gaps[name]
  if (name in is_unset && name in may_have_gaps) is_associate_name[without_numbers(name)] = 1
  delete is_unset[name]
  if (field == ".dim[0].stride" && $3 == "1;" && name in has_one_dimension) delete may_have_gaps[name]
  if (field == "" && name in may_have_gaps) {
    selector = $NF
    gsub(/.*>\(|\)?;$/, "", selector)
    if (!(selector in may_have_gaps) && (selector !~ /^parm\./ || without_numbers(selector) in is_dense)) is_whole[name] = 1
    # Within SELECT TYPE, such a selector is allocatable, or else a pointer, which is packed.
    if (name ~ /^__tmp/ && selector ~ /[.>]_dataD\.[0-9]+$/) delete may_have_gaps[name]
  }
  # From version 15 on, a name for a pointer may be packed in line, which overlooks gaps; see below.
  if (name ~ /^arg_ptr\./ && before($NF, ".dataD.") in is_whole) is_a_packed_name[name] = 1
  if (field == ".data" && name ~ /^parm\./ && match($0, /[ )][a-z_][A-Za-z0-9_$]*D\.[0-9]+\.dataD\./) &&
      is_doubtful(selector = before(substr($0, RSTART + 1), ".dataD."))) {
    doubtful_name[without_numbers(name)] = without_numbers(selector)
    may_have_gaps[name] = 1
  }
}
$1 ~ /^memcpyD/ && $2 ~ /_rank_[0-9]/ && split_arguments($0, arguments) {
  if ((procedure, without_numbers(arguments[2])) in is_contiguous_dummy) delete may_have_gaps[variable_of(arguments[1])]
  if ((name = without_numbers(arguments[2])) in dummy_place) ranked_dummy[variable_of(arguments[1])] = dummy_place[name]
}
# Counts and requests are at risk too.
$1 ~ /^p?mpi[a-z0-9_]+D\.[0-9]+$/ && (call = without_underscores(without_numbers($1))) in rows &&
    call !~ /address|sync_reg|free_mem/ {
  for (place = split_arguments($0, arguments); place > 0; place--) {
    name = arguments[place]
    is_unpacked = sub(/\.dataD\.[0-9]+$/, "", name) && is_doubtful(name) && (version < 15 || name ~ /^parm\./)
    if (!is_unpacked && !(name in is_a_packed_name) || stays_within(call, place, element_bytes[name])) continue
    text = complaint(call, place, "an associate name that may have strides, which gfortran ignores; pass the array" \
      " or the section itself")
    if (name in ranked_dummy) unless_dense[text] = procedure SUBSEP ranked_dummy[name]
    else print text
  }
}

{ $0 = without_numbers($0) }
# The type of a result may have parentheses too.
is_header {
  procedure = $0
  while (gsub(/\([^()]*\)/, "", procedure)) continue
  sub(/ +$/, "", procedure)
  sub(/.* /, "", procedure)
}

# ---- The compiler's copies on the stack, with their sizes where the code gives them

match($0, / A\.[0-9]+\[[0-9:D.]+\]/) && $1 != "static" && $2 != "=" && /\];$/ {
  split(substr($0, RSTART + 1, RLENGTH - 2), parts, "[")
  elements["&" parts[1] ";"] = parts[2] ~ /:/ ? most_copied_bytes + 1 : parts[2]
}
match($0, / A\.[0-9]+\[0:/) { has_varying_size["&" substr($0, RSTART + 1, RLENGTH - 4) ";"] = 1 }
/^ *atmp\.[0-9]+\.data = \(void \* restrict\) &A\.[0-9]+;/ {
  name = before($1, ".data")
  on_stack[name] = elements[$NF] * element_bytes[name]
  if ($NF in has_varying_size) has_varying_size[name] = 1
}
/^ *character\(kind=[14]\) str\.[0-9]+\[[0-9]+\];/ {
  split($2, parts, /[][;]/)
  on_stack[parts[1]] = parts[2] * substr($1, length($1) - 1, 1)
}
/^ *desc\.[0-9]+\.data = \(void \*[^)]*\) &(D|str|char)\.[0-9]+;/ { describes["&" before($1, ".data")] = before($NF, ";") }
# An optimised program copies a section only if it turns out to have strides. Constant ones tell now.
$1 ~ /^parm\.[0-9]+\.dim\[[0-9]+\]\.ubound$/ { extent = $3 }
$1 ~ /^parm\.[0-9]+\.dim\[[0-9]+\]\.stride$/ {
  if ($1 ~ /\[0\]/) dense_stride = 1
  is_constant = dense_stride && $3 ~ /^-?[0-9]+;$/
  if (is_constant && $3 + 0 != dense_stride) has_strides[before($1, ".dim")] = 1
  if (is_constant && $3 + 0 == dense_stride && ($1 ~ /\[0\]/ || before($1, ".dim") in is_dense)) is_dense[before($1, ".dim")] = 1
  else delete is_dense[before($1, ".dim")]
  dense_stride = is_constant && extent ~ /^[0-9]+;$/ ? dense_stride * extent : 0
}
$1 ~ /^arg_ptr\.[0-9]+$/ && $2 == "=" {
  name = variable_of(before($NF, ";"))
  if (name in has_strides) has_strides[$1] = 1
  if (name in on_stack && $1 in has_strides) on_stack[$1] = on_stack[name]
}

# ---- Expressions that gfortran passes as if they were variables
#
# They are the result of TRANSPOSE, whose descriptor is filled in from its second dimension, and
# the optimiser's variables, such as for MATMUL. In parentheses, each is a temporary like any other.

$1 ~ /^parm\.[0-9]+\.dtype$/ && /type=([4-7]|10)}/ { has_parts[before($1, ".dtype")] = 1 }
$1 ~ /^parm\.[0-9]+\.dim\[[01]\]\.lbound$/ && !((name = before($1, ".dim")) in has_bounds) {
  has_bounds[name] = 1
  if ($1 ~ /\[1\]/) disguise[name] = "transpose"
  if ($1 ~ /\[1\]/ && name in has_parts) {
    fault[name] = "a transpose, for which gfortran passes whole elements even if it is of a part, as in" \
      " transpose(points%x); put it in parentheses"
  }
}
$1 ~ /^parm\.[0-9]+\.data$/ && /&__var_[a-z0-9_$]+\[|__var_[a-z0-9_$]+\.data/ &&
    !((name = before($1, ".data")) in disguise) { disguise[name] = "optimised" }

# ---- C pointers. In a descriptor, gfortran puts a scalar's value where its address belongs.

# C_NULL_PTR is often an unused buffer.
$1 ~ /^(D|c_ptr)\.[0-9]+$/ && $2 == "=" && ($3 == "0B;" || $3 in is_null) { is_null[$1 ";"] = 1 }
$1 ~ /^desc\.[0-9]+\.dtype$/ && /rank=0, \.type=10}/ { is_void[before($1, ".dtype") ".data"] = 1 }
$1 in is_void && $NF != "0B;" && !($NF in is_null) {
  fault[before($1, ".data")] = /_data[^-]/ ? "a scalar of class(*), which cannot be told from a C pointer; pass it within" \
    " select type" : "a C pointer, for which gfortran passes what it points to; use an array of one, or" \
    " c_f_pointer if you mean that memory"
}

# ---- Sections of strings of deferred length. gfortran finds their start with a length of 0 for a
# component, and for a local variable with the length that it had when the procedure began.

/^ *(static )?integer\(kind=8\) (_F)?\.[a-z]/ { is_local_length[before($NF, ";")] = 1 }
$1 ~ /^D\.[0-9]+$/ && match($NF, /^<(_F)?\.[a-z0-9_$]+>;$/) && substr($NF, 2, RLENGTH - 3) in is_local_length {
  is_local_length[$1] = 1
}
$1 ~ /^parm\.[0-9]+\.data$/ && match($0, /\[0:\]\[1:[^]]*\]|SAVE_EXPR <D\.[0-9]+>/) {
  name = substr($0, RSTART, RLENGTH - 1)
  sub(/.*[:<]/, "", name)
  if ((name == "0" || name in is_local_length) && may_skip_elements($0)) {
    fault[before($1, ".data")] = "a section of strings of deferred length, which gfortran may begin at the" \
      " wrong place; pass its first string, or a copy"
  }
}
# After a descriptor of a class's strings, it takes their length for that of other variables, or crashes.
$1 ~ /^parm\.[0-9]+\.span$/ && /_data->[^ ]*_length/ { is_in_a_class["&" before($1, ".span")] = 1 }

# ---- Polymorphic arrays. Of a pointer that is a dummy argument, gfortran copies the declared parts.

/atmp\.[0-9]+\.data\)\[[^]]*\] = \*\((struct [a-z0-9_$]+|void \*) \*\) \([a-z0-9_$]+(->|\.)_data\.data \+ .*\);$/ && !/\.span/ {
  match($0, /atmp\.[0-9]+/)
  fault[substr($0, RSTART, RLENGTH)] = "a polymorphic pointer, of whose elements gfortran passes only the" \
    " declared parts; pass it within select type"
}
$1 ~ /^parm\.[0-9]+\.span$/ && /[.>](_size|_data\.span);$/ { is_polymorphic[before($1, ".span")] = 1 }
$1 ~ /^parm\.[0-9]+\.dtype$/ && /\.type=10}/ && (name = before($1, ".dtype")) in is_polymorphic {
  fault[name] = "an array of class(*), whose strings gfortran takes to have one character; pass it within select type"
}

# ---- Sections that gfortran's library copies. The copy is as wrong as the section.

# A function's result has such a name too, and may be a pointer.
$1 ~ /^atmp\.[0-9]+\.data$/ { is_a_copy[before($1, ".data")] = $NF != "0B;" }

function array_of(name) { return name in stands_for ? stands_for[name] : name }
function let_stand_for(name) {
  stands_for[$1] = array_of(name)
  if (name in fault) fault[$1] = fault[name]
}
$3 == "_gfortran_internal_pack" && split_arguments($0, arguments) { let_stand_for(variable_of(arguments[1])) }
# What lies in an optional argument is passed only if that is present.
$1 ~ /^D\.[0-9]+$/ && / \? [^ ]+ : 0B;$/ { let_stand_for(variable_of($(NF - 2))) }

# ---- The buffers of MPI's calls

/\);$/ && (call = without_underscores($1)) in rows {
  fields = split(rows[call], row, " ")
  split_arguments($0, arguments)
  for (field = 3; field <= fields; field++) {
    argument = arguments[place = row[field] + 0]
    if ((name = variable_of(argument)) in fault) {
      refuse(call, place, fault[name])
      continue
    }
    if (argument in is_in_a_class) {
      refuse(call, place, "an array of strings of deferred length in a polymorphic variable, whose length" \
        " gfortran then gives to others; pass its first string")
    }
    judge_pointer(call, place, name)
    judge_part(call, place, name)
    if (row[field] ~ /[ws]/) judge_written(call, place, name, row[field] ~ /w/)
    # A rank that gives a window no bytes often passes a constant.
    if (row[2] == "uses" || row[2] == "holds" && (!(name in on_stack) || constant[arguments[place + 1]] == "0;")) continue
    is_copied = row[2] == "copies" && field == 3
    if (name ~ /^__var_/ || name in disguise && !(is_copied && disguise[name] == "transpose")) {
      refuse(call, place, "a value that gfortran discards when the call returns; assign it to a variable")
    }
    if (argument ~ /^&atmp/) continue  # the library knows a copy by its descriptor
    if (argument in describes) name = variable_of(argument = describes[argument])
    if (name in on_stack ? !is_copied || is_too_long_to_copy(name) : !is_copied && argument ~ /^&(D|str|char)\.[0-9]+$/) {
      refuse(call, place, "a copy that gfortran discards when the call returns, as it makes of points%x and" \
        " of a + 1; pass a contiguous variable")
    }
  }
}

# The numbers in these names may come again in the next procedure.
/^}/ { split("", value); split("", constant); split("", element_bytes); split("", elements); split("", on_stack) }
/^}/ { split("", describes); split("", has_parts); split("", has_bounds); split("", disguise); split("", fault) }
/^}/ { split("", is_null); split("", is_void); split("", is_local_length); split("", is_polymorphic) }
/^}/ { split("", is_in_a_class); split("", has_strides); split("", has_varying_size); split("", stands_for) }
/^}/ { split("", is_of_inner_block); split("", doubtful_name); split("", is_dense); split("", is_a_copy) }
/^}/ { has_block_variable = split("", is_block_variable) }
