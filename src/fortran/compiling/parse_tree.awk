# What only the compiler's parse tree shows. It has no line numbers, and its own names for units and calls.

function wish(what) { print what >>(work "/wishes") }

# Other dots mark the compiler's temporaries. The procedure that holds all entries is master.0.NAME, and a
# submodule is MODULE.NAME. It counts as its module, whose name its separate procedures have for the linker.
function without_dots(text,    name) {
  while (match(text, /master\.[0-9]+\./)) {
    name = substr(text, RSTART, RLENGTH)
    gsub(/\./, "$", name)
    text = substr(text, 1, RSTART - 1) name substr(text, RSTART + RLENGTH)
  }
  if (index(text, "_MOD_")) gsub(/\.[a-z][a-z0-9_$]*_MOD_/, "_MOD_", text)
  return text
}

# Notes the arguments that are a part of each element of an array: a component, a substring, %re or %im.
function note_parts(line, unit, call,    depth, place, at, character, text) {
  gsub(/(MAIN__|[a-z_][a-z0-9_$@.]*):[a-z_][a-zA-Z0-9_$]*/, "name", line)
  for (at = 1; at <= length(line); at++) {
    character = substr(line, at, 1)
    if (character == "(" && depth++ == 1) text = ""
    text = text character
    if (character != ")" || --depth > 1) continue
    if (depth < 1) return
    place++
    if (text !~ /^\(([a-z][a-z0-9_$]* = )?name.*(FULL|:)/) continue
    if (outline_of(text) ~ /(FULL|:)[^()]*\)( % [a-z]| INQUIRY_(RE|IM)|\()/) {
      is_given_a_component[unit, call, place] = passes_a_component[unit, call] = 1
    }
    if (text !~ / INQUIRY_(RE|IM) *\)$/) continue
    parts_in_source[unit, call, place]++
    if (ends_in_array_component(text)) parts_of_components[unit, call, place]++
  }
}

# An argument without the parentheses within its subscripts.
function outline_of(text,    at, character, depth, outline) {
  for (at = 1; at <= length(text); at++) {
    character = substr(text, at, 1)
    if (character == "(") depth++
    if (depth <= 2) outline = outline character
    if (character == ")") depth--
  }
  return outline
}

# True for w%z(:)%re, but not for w(:)%z%re or w%z(size(a(:)))%re.
function ends_in_array_component(text) {
  return outline_of(text) ~ /% [a-z0-9_$]+\([^()]*(FULL|:)[^()]*\) INQUIRY_/
}

function note_call(arguments, unit, call) {
  if (!is_called_in[unit, call]++) calls_in_tree[unit] = calls_in_tree[unit] " " call
  if (arguments ~ /INQUIRY_|\) % |\)\(/) note_parts(arguments, unit, call)
}

function note_calls(line, unit,    call, is_function) {
  gsub(/'[^']*'/, "", line)
  # The listing does not show that such a name stands for the whole numbers.
  if (line ~ /ASSOCIATE .*% [a-z0-9_$]+\([^()]*(FULL|:)[^()]*\) INQUIRY_(RE|IM)/) associates_a_part[unit] = 1
  # A component that points to a subroutine is called as in CALL t:g % pp((...)).
  if (line ~ /CALL [^ ]*:/ && match(line, /% [a-z][a-z0-9_$]*\(\(/)) {
    note_call(substr(line, RSTART + RLENGTH - 2), unit, substr(line, RSTART + 2, RLENGTH - 4))
  }
  while (match(line, /CALL [a-z][a-z0-9_$]* \(|[A-Za-z_][A-Za-z0-9_$]*\[\[?\(/)) {
    call = substr(line, RSTART, RLENGTH)
    line = substr(line, RSTART + RLENGTH - 1)
    is_function = !sub(/^CALL /, "", call)
    sub(/[[ ].*/, "", call)
    if (call ~ /^_/) continue  # an intrinsic
    if (is_function) is_called_as_function[unit, call] = 1
    note_call(line, unit, call)
  }
}

function note_attributes(name, line) {
  has_attributes[name] = 1
  if (line ~ / POINTER/) names_a_pointer[name] = 1
  if (line ~ / POINTER/ && line ~ / (DUMMY|IN-COMMON)/) names_a_shared_pointer[name] = 1
  if (line ~ / POINTER/ && line ~ / DIMENSION/) names_an_array_pointer[name] = 1
  if (line ~ / EXTERNAL/ && line !~ / MODULE-PROC/) names_an_external[name] = 1
  if (line ~ / EXTERNAL/) is_external[name] = 1
  if (line ~ / MODULE-PROC/) names_a_module_procedure[name] = 1
  if (line ~ /\(DERIVED.* (POINTER|ALLOC)-COMP/) has_indirect_parts[name] = 1
  if (line ~ / ALLOCATABLE/) names_an_allocatable[name] = 1
  if (line ~ /\(PROCEDURE| PPC| EXTERNAL| SUBROUTINE| FUNCTION/ && line !~ / INTRINSIC|STATEMENT-PROC|USE-ASSOC\(omp_lib\)/) {
    names_own_procedure[name] = 1
  }
}

# A bound procedure is taken to lie in the module of its type. If it does not, no source has that name.
function note_binding(binding, target, module,    linked) {
  linked = without_underscores("__" module "_MOD_" target)
  names_own_procedure[binding] = 1
  if (!(binding in bound_to)) bound_to[binding] = linked
  if (bound_to[binding] != linked) bound_to[binding] = ""
  if (!was_bound[binding, target]++) bindings_of[target] = bindings_of[target] " " binding
  note_other_name(binding, target)
}

function note_other_name(in_listing, in_tree) {
  in_listing = without_underscores(in_listing)
  if (in_listing != in_tree && !is_other_name[in_listing, in_tree]++) names_in_tree[in_listing] = names_in_tree[in_listing] " " in_tree
}

function note_label(symbol, label) {
  if (!has_label[symbol, label]++) labels_of[symbol] = labels_of[symbol] " " label
  names_own_procedure[label] = is_symbol[without_underscores(label)] = 1
  note_other_name(label, symbol)
}

# A unit without a host is a program, a module or an external procedure.
function note_unit(name, host) {
  is_unit[name] = 1
  if (host == "") is_outermost[name] = 1
  else hosts_of[name] = hosts_of[name] " " host
}

# Units are nested by their indentation. So are the interfaces of entries, which are no units of this source.
function read_parse_tree(    line, words, count, units, indents, is_interface, depth, unit, outermost, symbol, module, follows_formal) {
  while ((getline line <(work "/tree")) > 0) {
    line = without_dots(line)
    if (line ~ /^ *(procedure name = |symtree: |code:)/) {
      while (depth && indents[depth] >= match(line, /[^ ]/)) depth--
      unit = units[depth]
    }
    if (line ~ /^ *procedure name = /) {
      indents[++depth] = match(line, /[^ ]/)
      unit = substr(line, index(line, "=") + 2)
      sub(/\..*/, "", unit)
      units[depth] = unit
      if (depth == 1) outermost = unit
      is_interface[depth] = follows_formal || is_interface[depth - 1]
      if (!is_interface[depth]) note_unit(unit, depth > 1 ? outermost : "")
    } else if (line ~ /^ *symtree: /) {
      split(line, words, "'")
      symbol = words[4]
      is_symbol[without_underscores(symbol)] = 1
      module = outermost
      if (words[5] ~ /binding_label/) note_label(symbol, words[6])
    } else if (line ~ /^ *PROCEDURE.* => /) {
      count = split(line, words, " ")
      note_binding(words[count - 2], words[count], module)
      if (line !~ /DEFERRED/ && module == outermost) is_bound_here[words[count - 2], words[count]] = 1
    } else if (line ~ /^ *Array spec:/) {
      if (line ~ /AS_(EXPLICIT|ASSUMED_SIZE)/) has_fixed_layout[unit, symbol] = 1
    } else if (line ~ /^ *Formal arglist:/) {
      if ((count = split(line, words, " ") - 2) > formal_count[symbol]) formal_count[symbol] = count
    } else if (line ~ /^ *attributes: /) {
      if (line ~ /CONTIGUOUS|ALLOCATABLE/) is_contiguous_dummy[unit, symbol] = 1
      if (line ~ /\(VARIABLE.* DUMMY/ && line !~ / (POINTER|ALLOCATABLE)/) {
        takes_a_value[unit, symbol] = 1
        if (line !~ / DIMENSION/) takes_a_scalar[unit, symbol] = 1
      }
      if (line ~ /CONTIGUOUS/) is_declared_contiguous[unit, symbol] = 1
      if (line ~ /\(PROGRAM/ && symbol == "main") is_program_called_main = 1
      if (match(line, /USE-ASSOC\([^).]*/)) module = substr(line, RSTART + 10, RLENGTH - 10)
      if (line ~ / MODULE-PROC/ && !lies_in[symbol, module]++) modules_of[symbol] = modules_of[symbol] " " module
      note_attributes(symbol, line)
    } else if (line ~ /^ *\([a-z][a-z0-9_$]* \([A-Z]/) {
      split(line, words, /[ (]+/)
      note_attributes("%" words[2], line)
    } else if (line ~ /^[ 0-9]*ENTRY [a-z]/) {
      count = split(line, words, " ")
      master_of[words[count]] = unit
      if (!is_interface[depth]) note_unit(words[count], depth > 1 ? outermost : "")
    } else {
      note_calls(line, unit)
    }
    follows_formal = line ~ /^ *Formal namespace/
  }
}

# The listing has another name for the program `main`, since C's function has that one.
function unit_in_tree() { return procedure == "MAIN__" && is_program_called_main ? "main" : procedure }

BEGIN {
  work = ENVIRON["work"]
  read_parse_tree()
}
