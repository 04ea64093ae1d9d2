# Copies a source that needs no more preprocessing, and puts some of its MPI calls into a BLOCK that
# gives them another interface. No interface suits all buffers in gfortran 12, and a BLOCK's
# declaration hides the outer one, whether that came from mpif.h, from our modules, or through a
# module of the program's. The source's own lines keep their numbers, and in fixed form their
# columns. An included file that has such calls is copied in. This fails if it finds no such call.
#
# Each line of the file `edits` is a kind and FILE:LINE, which is any line of the call:
#
#   descriptor     the call has no interface, and gets one that shows strides
#   address        the call is the mpi module's, and gets none, as under mpif.h
#   f08_address    the call is mpi_f08's, and gets one that takes plain addresses
#   pointerN       buffer N is a section of a pointer. This kind and the next four put a function of
#                  buffer_wrappers.cpp around the buffer
#   stringsN       buffer N is a section of strings, which must begin with the first of its array
#   typedN         buffer N is a pointer of a derived type
#   resultN        the same, and a function returns it
#   polymorphicN   buffer N is polymorphic, and the compiler would pass a part of each element
#   parentheses    the call's first buffer is an expression, and is put in parentheses
#   stride=NAME=R  an associate name of rank R is an argument, and gets a stride unless it gets a descriptor
#   procedure      the edited call did not compile, since it passes a procedure to a function
#   retry          the call did not compile. If it had edits, it is left as it was. If not, this is
#                  as address, provided that the call is not mpi_f08's
#   bound          it did not compile for a type with bound procedures. This is as retry, except that
#                  a typed buffer and an associate name are still mended

# ---- Reading

# In fixed form, a tab among the first six characters moves the rest to column 7, or a digit to 6.
function tab_shift(line) {
  if (form == "free" || !match(line, /^[ 0-9]*\t/) || RLENGTH > 6) return 0
  return 6 - RLENGTH - (substr(line, RLENGTH + 1, 1) ~ /[1-9]/)
}

function within_margin(line) {
  return columns > 0 ? substr(line, 1, columns - tab_shift(line)) : line
}

# Under OpenMP, the compiler takes the mark of a conditional line for two blanks.
function without_sentinel(line) {
  if (!has_openmp) return line
  if (form == "fixed") return line ~ /^[!cC*]\$([ 0-9][ 0-9][ 0-9][ 0]|   [^\t])/ ? "  " substr(line, 3) : line
  if (line ~ /^[ \t]*!\$[ \t]/ || continues && line ~ /^[ \t]*!\$&/) sub(/!\$/, "  ", line)
  return line
}

# Blanks strings and drops comments. A string may go on in the next line, so `quote` lasts.
function code_of(line,    code, place, character) {
  if (!quote && line !~ /['"!]/) return tolower(line)
  for (place = 1; place <= length(line); place++) {
    character = substr(line, place, 1)
    if (quote) {
      if (character == quote) quote = ""
      character = " "
    } else if (character == "!") {
      break
    } else if (character == "'" || character == "\"") {
      quote = character
      character = " "
    }
    code = code character
  }
  return tolower(code)
}

function included_name(line) {
  line = within_margin(line)
  if (tolower(line) !~ /^[ \t]*include[ \t]*('[^']+'|"[^"]+")[ \t\r]*(!.*)?$/) return ""
  match(line, /'[^']+'|"[^"]+"/)
  return substr(line, RSTART + 1, RLENGTH - 2)
}

# Loads the file that the compiler would take, and tells whether it leads to any call with edits.
function has_edits(name,    folder, path, line, size, number) {
  if (name in leads_to_edits) return leads_to_edits[name]
  leads_to_edits[name] = name in edited_files
  for (folder = 1; folder <= folder_count; folder++) {
    path = name ~ /^\// ? name : folders[folder] "/" name
    while ((status = (getline line <path)) > 0) included[name, ++size] = line
    close(path)
    if (status == 0) break
  }
  for (number = 1; number <= size; number++) {
    line = included_name(without_sentinel(included[name, number]))
    if (line != "" && has_edits(line)) leads_to_edits[name] = 1
  }
  return leads_to_edits[name] = leads_to_edits[name] && size
}

function copy_in(name,    outer_file, next_number, line) {
  outer_file = file
  next_number = number + 1
  is_open[name] = 1
  take(marker(name, 1))
  for (line = 1; (name, line) in included; line++) take(included[name, line])
  take(marker(outer_file, next_number))
  delete is_open[name]
}

# A line and its continuation lines are a group, which goes by the number of its `first`.
function take(line,    name) {
  sub(/\r$/, "", line)
  line = without_sentinel(line)
  number++
  if ((name = included_name(line)) != "" && !(name in is_open) && has_edits(name)) return copy_in(name)
  lines[++count] = line
  if (match(line, /^# *[0-9]+/)) {
    number = substr(line, 2, RLENGTH - 1) - 1
    if (match(line, /".*"/)) file = unescaped(substr(line, RSTART + 1, RLENGTH - 2))
  }
  line = within_margin(line)
  if (line ~ /^#|^[ \t]*$/ || line ~ /^[ \t]*!/ && (form == "free" || line !~ /^     !/)) return
  if (form == "fixed" && line ~ /^[cCdD*]/) return
  if (form == "fixed") continues = match(line, /^(     [^ 0\t]|\t[1-9])/)
  if (form == "fixed" && continues) line = sprintf("%" RLENGTH "s", "") substr(line, RLENGTH + 1)
  # A zero in the sixth column means no more than a blank, and is no part of the label.
  if (form == "fixed" && line ~ /^[ 0-9][ 0-9][ 0-9][ 0-9][ 0-9]0/) line = substr(line, 1, 5) " " substr(line, 7)
  if (!continues) {
    first = count
    quote = ""
  }
  codes[count] = code_of(line)
  continues = quote != "" || codes[count] ~ /&[ \t]*$/
  last_line[first] = count
  markers[count] = marker(file, number)
  if ((file ":" number) in wanted) kinds_of[count] = is_wanted[first] = wanted[file ":" number]
}

function unescaped(name,    plain, place) {
  while ((place = index(name, "\\"))) {
    plain = plain substr(name, 1, place - 1) substr(name, place + 1, 1)
    name = substr(name, place + 2)
  }
  return plain name
}

function marker(file, number) {
  gsub(/[\\"]/, "\\\\&", file)
  return "# " number " \"" file "\""
}

# ---- Finding calls and their buffers. A place counts the characters of a group without its blanks.

function flatten(first,    line, column, character, size) {
  text = ""
  for (line = first; line <= last_line[first]; line++) {
    for (column = 1; line in codes && column <= length(codes[line]); column++) {
      if ((character = substr(codes[line], column, 1)) ~ /[ \t&]/) continue
      # What follows the first column could not be kept in its place, and so beyond the margin.
      if (column == 1 && character ~ /[(),]/ && within_margin(lines[line]) != lines[line]) return text = ""
      text = text character
      line_of[++size] = line
      column_of[size] = column
    }
  }
}

# Splits at the commas that are in no brackets.
function split_list(list, items,    size, depth, place, character) {
  items[size = 1] = ""
  for (place = 1; place <= length(list); place++) {
    character = substr(list, place, 1)
    depth += (character ~ /[([]/) - (character ~ /[])]/)
    if (character == "," && !depth) items[++size] = ""
    else items[size] = items[size] character
  }
  return size
}

# The call's first or second buffer, whose place this leaves in `buffer_start`.
function buffer(which, open, end,    arguments, size, position, keyword) {
  size = split_list(substr(text, open + 1, end - open - 1), arguments)
  for (position = 1; position <= size; position++) {
    keyword = match(arguments[position], /^[a-z0-9_$]+=/) ? substr(arguments[position], 1, RLENGTH) : ""
    buffer_start = open + 1 + length(keyword)
    if (keyword ? keyword ~ buffer_keywords[which] : position == buffer_place[call, which])
      return substr(arguments[position], length(keyword) + 1)
    open += length(arguments[position]) + 1
  }
  return ""
}

# Notes for each statement that ends labelled loops how many they are, and where its DO statements have the label.
function find_labelled_loops(    first, size, statements, number, offset, code, label, place, loops, places, parts) {
  for (first = 1; first <= count; first++) {
    if (!(first in last_line) || codes[first] !~ /^[ \t]*[0-9]|d[ \t]*o[ \t]*[0-9]/) continue
    flatten(first)
    if (match(text, /^[0-9]+/) && (label = substr(text, 1, RLENGTH) + 0) in loops) {
      loops_ended_by[first] = loops[label]
      label_places[first] = places[label]
      delete loops[label]; delete places[label]
    }
    size = split(text, statements, ";")
    offset = 0
    for (number = 1; number <= size; offset += length(statements[number++]) + 1) {
      code = statements[number]
      if (!match(code, /^[0-9]*do[0-9]+,?/)) continue
      # In fixed form, "do 20 i = 1" assigns to a variable.
      if (code ~ /=/ && code !~ /^[0-9]*do[0-9]+,?while\([^=]*(=.*)?\)$/ && split_list(code, parts) == 1) continue
      match(substr(code, place = index(code, "do") + 2), /^[0-9]+/)
      loops[label = substr(code, place, RLENGTH) + 0]++
      for (; substr(code, place, 1) ~ /[0-9,]/; place++)
        places[label] = places[label] " " line_of[offset + place] " " column_of[offset + place]
    }
  }
}

# The array of which this is a section, if naming that a second time can call no function.
function array_of(section,    array) {
  if (!match(section, /^([a-z][a-z0-9_$]*(\([^()]*\))?%)*[a-z][a-z0-9_$]*\(/)) return ""
  array = substr(section, 1, RLENGTH - 1)
  section = substr(section, RLENGTH)
  while (section !~ /^\([^()]*\)$/ && gsub(/\([^()]*\)/, "", section)) continue
  return section ~ /^\([^()]*\)$/ ? array : ""
}

# ---- Writing

function continuation() { return (form == "free" ? "&\n" : "\n") call_marker "\n     &" }

# A statement of ours. It takes the call's line number, so that its errors lead back to the call.
function statement(code) { return "\n" call_marker "\n      " in_lines(code) }

function in_lines(code,    broken) {
  for (; length(code) > 60; code = substr(code, 61)) broken = broken substr(code, 1, 60) continuation()
  return broken code
}

# Replaces one character by `left` and `right`. The line is broken between them, since it may be full.
# What the compiler cuts off stays beyond the margin.
# The places that follow it are no longer valid, so a group is edited from its end.
function widen(place, left, right,    line, column, joint) {
  line = line_of[place]
  column = column_of[place]
  if (form == "free" && columns > 0 && column + length("then") > columns) left = "&\n" markers[line] "\n&" left
  if (form == "free") joint = "&\n" markers[line] sprintf("\n%" (columns > 0 && length(lines[line]) > columns ? column : 1) "s", "&" right)
  else joint = sprintf("\n%s\n     &%" (column + tab_shift(lines[line]) - 6) "s", markers[line], right)
  lines[line] = substr(lines[line], 1, column - 1) left joint substr(lines[line], column + 1)
}

function blank(line, column) { lines[line] = substr(lines[line], 1, column - 1) " " substr(lines[line], column + 1) }

# A construct cannot end a labelled loop, so each such loop loses its label and gets an END DO.
function end_loops(first,    size, places, item, code) {
  size = split(label_places[first], places, " ")
  for (item = 1; item < size; item += 2) blank(places[item], places[item + 1])
  for (item = 0; item < loops_ended_by[first]; item++) code = code statement("end do")
  return code
}

# gfortran makes an implicitly typed variable local to a BLOCK in which it first appears. So this
# names all of the call's variables and constants before that, in a statement that never runs. It
# leaves out a polymorphic buffer, which has been declared, and on which the compiler would crash.
# If some name is a procedure's, all that may be are passed to a subroutine that has no interface.
function mentions(arguments, has_procedures,    name, names, is_named, is_alone, passed, earlier) {
  gsub(/\.[a-z]+\.|(\[|\(\/)[a-z0-9_$]+::/, "+", arguments)
  while (match(arguments, /[.%]?[a-z0-9_$]+/)) {
    name = substr(arguments, RSTART, RLENGTH)
    earlier = earlier substr(arguments, 1, RSTART - 1)
    arguments = substr(arguments, RSTART + RLENGTH)
    is_alone = earlier ~ /[(,=]$/ && arguments ~ /^[,)]/ && gsub(/\(/, "&", earlier) > gsub(/\)/, "&", earlier) + 1
    earlier = earlier name
    if (name !~ /^[a-z]/ || name in is_named || name in is_polymorphic || arguments ~ /^=[^=]/) continue
    if (arguments ~ /^\(/ && arguments !~ /^\([^()]*:/) continue
    is_named[name] = 1
    if (has_procedures && is_alone) passed = passed "," name
    else names = names ",storage_size(" name ")"
  }
  if (passed) passed = statement("if(1<0)call sluice_unused_" (++unused_calls) "(" substr(passed, 2) ")")
  return statement("if(1<0)print*" names) passed
}

# Under mpi_f08 no call takes these integers, so the copy does not compile, and its error stands.
function probe(    zeros, left) {
  for (left = argument_count[call]; left > 1; left--) zeros = zeros "0,"
  return statement("if(1<0)call " call "(" zeros "0)")
}

function declaration(kinds) {
  if (kinds ~ / address| retry| bound/) return statement("external " call)
  if (kinds ~ / descriptor/) return statement("use sluice_descriptors, only: " call)
  return kinds ~ / f08_address/ ? statement("use sluice_f08_addresses, only: " call) : ""
}

# A constant index above 1 is nearly always a wrong start, and is better refused at once.
function skips_strings(section, array,    size, subscripts, dimension, start, skips) {
  size = split_list(substr(section, length(array) + 2, length(section) - length(array) - 2), subscripts)
  for (dimension = 1; dimension <= size; dimension++) {
    start = subscripts[dimension]
    sub(/:.*/, "", start)
    if (start ~ /[([]/ || start ~ /^[0-9]+$/ && start + 0 > 1) return ""
    if (start != "") skips = skips ".or." start "/=lbound(" array "," dimension ")"
  }
  return substr(skips, 5)
}

# Puts a call around the buffer that was found last, or mere parentheses if `name` is empty.
function wrap(value, name, more_arguments) {
  opening[buffer_start - 1] = name "(" opening[buffer_start - 1]
  closing[buffer_start + length(value)] = closing[buffer_start + length(value)] more_arguments ")"
  if (name != "" && !index(wrappers, name)) wrappers = wrappers ", " name
}

# In shots(next())%p(2:), the element that holds the pointer may be named only once. So this gives it
# an associate name, and returns the pointer's name under that.
function name_holder(which, section,    place, depth, character, size, name, array, line, outline) {
  for (place = 1; place <= length(section); place++) {
    character = substr(section, place, 1)
    depth += (character == "(") - (character == ")")
    if (character == "%" && !depth) size = place - 1
    if (!depth) outline = outline character
  }
  if (outline !~ /^[a-z][a-z0-9_$%)]*$/) return ""
  name = "sluice_holder" which
  if (!size || (array = array_of(name substr(section, size + 1))) == "") return ""
  # The text has no strings, so none can be moved.
  for (place = buffer_start; place < buffer_start + size; place++) {
    line = line_of[place]
    if (substr(lines[line], column_of[place] + 1) ~ /^[ \t]*['"]/ || substr(lines[line], 1, column_of[place] - 1) ~ /['"][ \t]*$/) return ""
  }
  for (place = buffer_start; place < buffer_start + size; place++) blank(line_of[place], column_of[place])
  holders = holders "," name "=>" substr(section, 1, size)
  opening[buffer_start - 1] = name
  return array
}

function wrap_buffer(which, kinds, open, end,    value, array, skips) {
  if ((value = buffer(which, open, end)) == "") return
  if (which == 1 && kinds ~ / parentheses/) return wrap(value, "", "")
  if (kinds ~ /address/) return
  if (index(kinds, " result" which)) return wrap(value, "sluice_declared", "")
  array = array_of(value)
  if (index(kinds, " polymorphic" which)) {
    if (match(value, /^[a-z0-9_$]+/)) is_polymorphic[substr(value, 1, RLENGTH)] = 1
    wrap(value, "sluice_polymorphic", "")
    if (array != "") wrap(value, "sluice_section_of", ",sluice_polymorphic(" array ")")
    return
  }
  if (array == "" && index(kinds, " pointer" which)) array = name_holder(which, value)
  if (index(kinds, " typed" which)) {
    wrap(value, kinds ~ / bound/ ? "sluice_declared" : "sluice_typed", "")
    if (array != "" && kinds ~ / bound/) array = "sluice_declared(" array ")"
  }
  if (array == "") return
  if (index(kinds, " strings" which)) {
    if ((skips = skips_strings(value, array)) != "") wrap(value, "sluice_strings", ",logical(" skips ",4)")
  } else if (index(kinds, " pointer" which)) {
    wrap(value, "sluice_section_of", "," array)
  }
}

# The compiler takes an associate name for contiguous. With a stride of 1 that is no constant, it
# looks when the call runs, and copies the elements in and out if it must. That needs no BLOCK.
function give_strides(kinds, open, end,    arguments, size, position, argument, name, rank, subscripts, range) {
  size = split_list(substr(text, open + 1, end - open - 1), arguments)
  for (position = 1; position <= size; position++) {
    open += length(argument = arguments[position]) + 1
    sub(/^[a-z0-9_$]+=/, "", argument)
    if (kinds ~ / descriptor/ && kinds !~ / bound/ && (position == buffer_place[call, 1] || position == buffer_place[call, 2])) continue
    if (argument !~ /^[a-z0-9_$]+(\(.*\))?$/ || !match(argument, /^[a-z0-9_$]+/)) continue
    if (!(rank = index(kinds, " stride=" (name = substr(argument, 1, RLENGTH)) "="))) continue
    rank = substr(kinds, rank + length(name) + 9) + 0
    if (argument == name) {
      closing[open] = "(::" unit_stride substr(",:,:,:,:,:,:,:,:,:,:,:,:,:,:", 1, 2 * rank - 2) ")" closing[open]
    } else if (array_of(argument) == name) {
      split_list(substr(argument, length(name) + 2, length(argument) - length(name) - 2), subscripts)
      range = open - length(argument) + length(name) + 1 + length(subscripts[1])
      if (subscripts[1] ~ /^[^:]*:[^:]*$/) closing[range] = ":" unit_stride
    }
  }
}

# Writes what `wrap` has noted for this place, and `tail` after it.
function write_at(place, tail,    code) {
  code = closing[place] substr(text, place, 1) opening[place]
  if (length(code) > 2) code = substr(code, 1, 1) continuation() in_lines(substr(code, 2, length(code) - 2)) substr(code, length(code))
  code = code tail
  if (length(code) > 1) widen(place, substr(code, 1, length(code) - 1), substr(code, length(code)))
}

# The statement lies between these places. The BLOCK goes into an IF construct, which takes the statement's
# label and condition. A bare BLOCK after a directive of OpenMP would be all of that directive's region.
function edit_statement(first, from, end, has_neighbours,    code, start, open, line, kinds, head, tail, place) {
  code = substr(text, from, end - from + 1)
  if (code !~ /^[0-9]*(if\(.*\))?callp?mpi_[a-z0-9_]+\(.*\)$/ || !match(code, /callp?mpi_[a-z0-9_]+\(/)) return
  start = from + RSTART - 1
  open = start + RLENGTH - 1
  call = substr(code, RSTART + 4, RLENGTH - 5)
  for (line = line_of[from]; line <= line_of[end]; line++) if (line in kinds_of) kinds = kinds kinds_of[line]
  if (!(call in argument_count) && kinds !~ /^( stride=[^ ]*)+$/ || kinds == "") return
  has_found_a_call = 1
  # The compiler would pass these extensions as they are, where the library expects a descriptor.
  if (code ~ /[(,]%(val|ref|loc)\(/) return
  if (kinds ~ / bound/ && kinds ~ / typed| result| stride/) gsub(/ retry/, "", kinds)
  else gsub(/ bound/, " retry", kinds)
  if (kinds ~ / retry/ && kinds !~ /^( retry)+$/) return
  call_marker = markers[line_of[end]]

  # A variable must never get parentheses, and these lines' edits may be meant for another call.
  if (has_neighbours && line_of[from] != line_of[end]) gsub(/ parentheses/, "", kinds)
  wrappers = holders = ""
  split("", opening); split("", closing); split("", is_polymorphic)
  wrap_buffer(1, kinds, open, end)
  wrap_buffer(2, kinds, open, end)
  give_strides(kinds, open, end)
  head = declaration(kinds)
  if (wrappers) head = statement("use sluice_wrappers, only: " substr(wrappers, 3)) head
  if (holders) head = head statement("associate(" substr(holders, 2) ")")
  if (head) {
    head = (kinds ~ / retry/ ? probe() : "") statement("block") head
    head = mentions(substr(text, open, end - open + 1), kinds ~ / procedure/) head
    head = (code ~ /^[0-9]*if/ ? "" : "if" continuation() "(1>0)") "then" head
    tail = (holders ? statement("end associate") : "") statement("end block") statement("end if")
    # An associate name needs no BLOCK, since it can be given a stride.
    if (from == 1 && kinds !~ /^( descriptor| stride=[^ ]*| retry)+$/) tail = tail end_loops(first)
  }
  for (place = end; place >= open; place--) write_at(place, place == end ? tail : "")
  if (head) widen(start, head statement("c"), "")
}

function edit_group(first,    end, place) {
  flatten(first)
  end = length(text)
  for (place = end; place >= 0; place--) {
    if (place && substr(text, place, 1) != ";") continue
    edit_statement(first, place + 1, end, text ~ /callp?mpi_.*callp?mpi_/)
    end = place - 1
  }
}

BEGIN {
  file = ENVIRON["SOURCE"]
  folder_count = split(ENVIRON["FOLDERS"], folders, "\n")
  unit_stride = "1+0*command_argument_count()"
  buffer_keywords[1] = "^(buffer|(send|in)?buf)="
  buffer_keywords[2] = "^(recv|out|inout)buf="
  while ((getline <edits) > 0) {
    location = substr($0, length($1) + 2)
    wanted[location] = wanted[location] " " $1
    sub(/:[0-9]+$/, "", location)
    edited_files[location] = 1
  }
}

NR == FNR { argument_count[$1] = $3; buffer_place[$1, 1] = $4; buffer_place[$1, 2] = $5; next }

{ take($0) }

END {
  find_labelled_loops()
  for (first = count; first > 0; first--) if (first in is_wanted) edit_group(first)
  # gfortran loses the first character of the second line, unless that is a marker too.
  if (!has_its_marker) print marker(ENVIRON["SOURCE"], 1) "\n" marker(ENVIRON["SOURCE"], 1)
  for (line = 1; line <= count; line++) print lines[line]
  exit !has_found_a_call
}
