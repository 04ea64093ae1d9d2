# What only the compiler's parse tree shows. It is long and has no line numbers, so f951.sh makes it
# only if a rule wishes for it, and then inspects the source again.

function wish(what) { print what >>(work "/wishes") }

# Notes the arguments that are a component of an array, or its real or imaginary part.
function note_parts(line, unit, call,    depth, place, at, character, text) {
  gsub(/'[^']*'/, "", line)
  gsub(/(MAIN__|[a-z_][a-z0-9_$@]*):[a-z_][a-zA-Z0-9_$]*/, "name", line)
  for (at = 1; at <= length(line); at++) {
    character = substr(line, at, 1)
    if (character == "(" && depth++ == 1) text = ""
    text = text character
    if (character != ")" || --depth > 1) continue
    if (depth < 1) return
    place++
    if (text !~ /^\(([a-z][a-z0-9_$]* = )?name.*(FULL|:)/) continue
    if (outline_of(text) ~ /(FULL|:)[^()]*\) % [a-z]/) is_given_a_component[unit, call, place] = 1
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

function note_calls(line, unit,    call) {
  # A component that points to a subroutine is called as in CALL t:g % pp((...)).
  if (line ~ /CALL [^ ]*:/ && match(line, /% [a-z][a-z0-9_$]*\(\(/)) {
    note_parts(substr(line, RSTART + RLENGTH - 2), unit, substr(line, RSTART + 2, RLENGTH - 4))
  }
  while (match(line, /CALL [a-z][a-z0-9_$]* \(|[a-z][a-z0-9_$]*\[\[?\(/)) {
    call = substr(line, RSTART, RLENGTH)
    line = substr(line, RSTART + RLENGTH - 1)
    gsub(/[^a-z0-9_$]/, "", call)
    note_parts(line, unit, call)
  }
}

function note_attributes(name, line) {
  if (line ~ / POINTER/) names_a_pointer[name] = 1
  if (line ~ / POINTER/ && line ~ / DIMENSION/) names_an_array_pointer[name] = 1
  if (line ~ / EXTERNAL/ && line !~ / MODULE-PROC/) names_an_external[name] = 1
  if (line ~ / MODULE-PROC/) names_a_module_procedure[name] = 1
  if (line ~ / ALLOCATABLE/) names_an_allocatable[name] = 1
}

# A bound procedure is taken to lie in the module of its type. If it does not, no source has that name.
function note_binding(binding, target, module,    linked) {
  linked = without_underscores("__" module "_MOD_" target)
  if (!(binding in bound_to)) bound_to[binding] = linked
  if (bound_to[binding] != linked) bound_to[binding] = ""
  if (!was_bound[binding, target]++) bindings_of[target] = bindings_of[target] " " binding
  note_other_name(binding, target)
}

function note_other_name(in_listing, in_tree) {
  in_listing = without_underscores(in_listing)
  if (in_listing != in_tree && !is_other_name[in_listing, in_tree]++) names_in_tree[in_listing] = names_in_tree[in_listing] " " in_tree
}

function read_parse_tree(    line, words, count, unit, outermost, symbol, module) {
  while ((getline line <(work "/tree")) > 0) {
    if (line ~ /^ *procedure name = /) {
      unit = substr(line, index(line, "=") + 2)
      if (line ~ /^p/) outermost = unit
      else hosts_of[unit] = hosts_of[unit] " " (host_of[unit] = outermost)
    } else if (line ~ /^ *symtree: /) {
      split(line, words, "'")
      symbol = words[4]
      module = outermost
      if (words[5] ~ /binding_label/) note_other_name(label_of[symbol] = words[6], symbol)
    } else if (line ~ /^ *PROCEDURE.* => /) {
      count = split(line, words, " ")
      note_binding(words[count - 2], words[count], module)
      if (line !~ /DEFERRED/ && module == outermost) is_bound_here[words[count - 2], words[count]] = 1
    } else if (line ~ /^ *attributes: /) {
      if (line ~ /CONTIGUOUS|ALLOCATABLE/) is_contiguous_dummy[unit, symbol] = 1
      if (match(line, /USE-ASSOC\([^)]*/)) module = substr(line, RSTART + 10, RLENGTH - 10)
      if (line ~ / MODULE-PROC/) module_of[symbol] = module
      note_attributes(symbol, line)
    } else if (match(line, /\([a-z][a-z0-9_$]* \([A-Z]/) && line !~ /CALL /) {
      note_attributes("%" substr(line, RSTART + 1, RLENGTH - 4), line)
    } else if (line ~ /INQUIRY_|\) % /) {
      note_calls(line, unit)
    }
  }
}

BEGIN {
  work = ENVIRON["work"]
  read_parse_tree()
}
