# Copies a source, and puts some of its MPI calls into a BLOCK that gives them another interface.
# No interface suits all buffers in gfortran 12, and a BLOCK's declaration hides the outer one,
# whether that came from mpif.h, from our modules, or through a module of the program's.
# The source's own lines keep their numbers. This fails if it changes nothing.
#
# Each line of the file `edits` is a kind and FILE:LINE, which is any line of the call:
#
#   descriptor     the call has no interface, and gets one that shows strides
#   address        the call is the mpi module's, and gets none, as under mpif.h
#   f08_address    the call is mpi_f08's, and gets one that takes plain addresses
#   skips          the call keeps its interface, and the library is told what arrays.cpp must know
#   retry          as address, for a call that did not compile, provided that it is not mpi_f08's

# Drops strings and comments, and stops at a semicolon that has more code after it, whose place it
# leaves in `semicolon`. A string may go on in the next line, so `quote` lasts.
function code_of(line, start,    code, place, character) {
  semicolon = 0
  for (place = start; place <= length(line) && !semicolon; place++) {
    character = substr(line, place, 1)
    if (quote) {
      if (character == quote) quote = ""
    } else if (character == "!") {
      break
    } else if (character == "'" || character == "\"") {
      quote = character
    } else if (character == ";" && may_split && substr(line, place + 1) ~ /^[ \t]*[A-Za-z]/) {
      semicolon = place
    } else {
      code = code character
    }
  }
  return tolower(code)
}

function add(line) {
  lines[++count] = line
  files[count] = file
  numbers[count] = number
}

function declaration(kinds, call) {
  if (kinds ~ / address| retry/) return indent "external " call "\n"
  if (kinds ~ / descriptor/) return indent "use sluice_descriptors, only: " call "\n"
  return kinds ~ / f08_address/ ? indent "use sluice_f08_addresses, only: " call "\n" : ""
}

function skips(kinds, flag) {
  return kinds ~ / skips/ ? indent "call sluice_skips_elements(" flag "_4)\n" : ""
}

# Under mpi_f08 no call takes these integers, so the copy does not compile, and its error stands.
function probe(call,    zeros, left) {
  for (left = argument_count[call]; left > 1; left--) zeros = zeros "0,"
  return "if(1<0)call " call "(" zeros "0)"
}

# The lines that go before a statement. Its label moves to the BLOCK, so that jumps still reach it.
function opening(text, kinds,    call, seen, is_seen, probes, declarations) {
  gsub(/[ \t&]/, "", text)
  label = match(text, /^[0-9]+/) ? substr(text, 1, RLENGTH) : ""
  if (kinds ~ / skips/) declarations = indent "use sluice_pointers\n"
  while (match(text, /callp?mpi_[a-z0-9_]+/)) {
    call = substr(text, RSTART + 4, RLENGTH - 4)
    text = substr(text, RSTART + RLENGTH)
    if (!(call in argument_count) || call in seen) continue
    is_seen = seen[call] = 1
    if (kinds ~ / retry/ && kinds !~ / descriptor/) probes = probes indent probe(call) "\n"
    declarations = declarations declaration(kinds, call)
  }
  return is_seen ? probes sprintf("%-6sblock\n", label) declarations skips(kinds, 1) : ""
}

function marker(file, line) {
  gsub(/[\\"]/, "\\\\&", file)
  printf "%s %d \"%s\"\n", line_marker, line, file
}

BEGIN {
  indent = "      "
  file = ENVIRON["SOURCE"]
  while ((getline <edits) > 0) {
    location = substr($0, length($1) + 2)
    wanted[location] = wanted[location] " " $1
  }
}

NR == FNR { argument_count[$1] = $3; next }

{
  sub(/\r$/, "")
  number++
  add($0)
}

/^# *(line +)?[0-9]+/ {
  match($0, /[0-9]+/)
  number = substr($0, RSTART, RLENGTH) - 1
  if (match($0, /".*"/)) file = substr($0, RSTART + 1, RLENGTH - 2)
}

/^#/ || /^[ \t]*$/ { next }
form == "free" && /^[ \t]*!/ { next }
form == "fixed" && (/^[cCdD*]/ || /^[ \t]*!/ && !/^     !/) { next }

{
  if (form == "fixed") continues = match($0, /^(     [^ 0\t]|\t[1-9])/)
  start = form == "fixed" && continues ? RLENGTH + 1 : 1
  may_split = (file ":" number) in wanted || tolower($0) ~ /call *p?mpi_/
  do {
    if (!continues) {
      first = count
      quote = ""
    }
    code = code_of(lines[count], start)
    statements[first] = statements[first] code
    last_line[first] = count
    if ((file ":" number) in wanted) kinds_of[first] = kinds_of[first] wanted[file ":" number]
    continues = quote != "" || code ~ /&[ \t]*$/
    # A later statement gets a line of its own, in which it keeps its columns.
    if (semicolon && (form == "free" || semicolon < 72)) {
      add(sprintf("%" semicolon "s", "") substr(lines[count], semicolon + 1))
      lines[count - 1] = substr(lines[count - 1], 1, semicolon - 1)
      is_split_off[count] = start = 1
    } else {
      semicolon = 0
    }
  } while (semicolon)
}

END {
  marker(ENVIRON["SOURCE"], 1)
  for (line = 1; line <= count; line++) {
    if (line in is_split_off) marker(files[line], numbers[line])
    if (line in kinds_of && (text = opening(statements[line], kinds_of[line]))) {
      printf "%s", text
      marker(files[line], numbers[line])
      for (digits = length(label); digits > 0; digits--) sub(/[0-9]/, " ", lines[line])
      closing_line = last_line[line]
      closing = skips(kinds_of[line], 0) indent "end block"
    }
    print lines[line]
    if (line == closing_line) {
      print closing
      marker(files[line], numbers[line] + 1)
    }
  }
  exit !closing_line
}
