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
#   parentheses    the call's first buffer is an expression, and is put in parentheses
#   retry          as address, for a call that did not compile, provided that it is not mpi_f08's

# Blanks strings, drops comments, and stops at a semicolon that has more code after it, whose place it
# leaves in `semicolon`. A string may go on in the next line, so `quote` lasts.
function code_of(line, start,    code, place, character) {
  semicolon = 0
  for (place = start; place <= length(line); place++) {
    character = substr(line, place, 1)
    if (quote) {
      if (character == quote) quote = ""
      character = " "
    } else if (character == "!") {
      break
    } else if (character == "'" || character == "\"") {
      quote = character
      character = " "
    } else if (character == ";" && may_split && substr(line, place + 1) ~ /^[ \t]*[A-Za-z]/) {
      semicolon = place
      break
    }
    code = code character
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
  return sprintf("%s %d \"%s\"\n", line_marker, line, file)
}

# Replaces a character of the statement by two. The line is broken between them, since it may be full.
function widen(place, left, right,    line, column, joint) {
  line = line_of[place]
  column = column_of[place] + margins[line]
  joint = marker(files[line], numbers[line])
  if (form == "free") joint = "&\n" joint "&"
  else joint = "\n" joint sprintf("%-" (column - 1 + (lines[line] ~ /^\t/ ? 6 - (margins[line] ? 2 : 1) : 0)) "s", "     &")
  lines[line] = substr(lines[line], 1, column - 1) left joint right substr(lines[line], column + 1)
}

# A variable must never get parentheses, so this does nothing if it is in any doubt about the call.
function parenthesise(first,    line, column, character, text, size, call, place, depth, start, position, argument) {
  if (first < last_line[first] && (first in is_split_off || (last_line[first] + 1) in is_split_off)) return 0
  for (line = first; line <= last_line[first]; line++) {
    if (lines[line] ~ /^#/) return 0
    for (column = 1; line in codes && column <= length(codes[line]); column++) {
      if ((character = substr(codes[line], column, 1)) ~ /[ \t&]/) continue
      text = text character
      line_of[++size] = line
      column_of[size] = column
    }
  }
  if (text ~ /callp?mpi_.*callp?mpi_/ || !match(text, /callp?mpi_[a-z0-9_]+\(/)) return 0
  call = substr(text, RSTART + 4, RLENGTH - 5)
  if (!(call in buffer_place)) return 0
  start = RSTART + RLENGTH - 1
  for (place = start + 1; place <= size && depth >= 0; place++) {
    character = substr(text, place, 1)
    depth += (character ~ /[([]/) - (character ~ /[])]/)
    if (depth > 0 || depth == 0 && character != ",") continue
    argument = substr(text, start + 1, place - start - 1)
    if (match(argument, /^[a-z0-9_]+=/) ? argument ~ /^(send|in)?buf=/ : ++position == buffer_place[call]) {
      if (RLENGTH > 0) start += RLENGTH
      widen(place, ")", character)
      widen(start, substr(text, start, 1), "(")
      return 1
    }
    start = place
  }
  return 0
}

BEGIN {
  indent = "      "
  file = ENVIRON["SOURCE"]
  while ((getline <edits) > 0) {
    location = substr($0, length($1) + 2)
    wanted[location] = wanted[location] " " $1
  }
}

NR == FNR { argument_count[$1] = $3; buffer_place[$1] = $4; next }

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
    code = codes[count] = code_of(lines[count], start)
    margins[count] = start - 1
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
  printf "%s", marker(ENVIRON["SOURCE"], 1)
  for (line = 1; line <= count; line++) {
    if (line in is_split_off) printf "%s", marker(files[line], numbers[line])
    if (line in kinds_of && gsub(/ parentheses/, "", kinds_of[line]) && parenthesise(line)) has_parentheses = 1
    if (line in kinds_of && kinds_of[line] && (text = opening(statements[line], kinds_of[line]))) {
      printf "%s%s", text, marker(files[line], numbers[line])
      for (digits = length(label); digits > 0; digits--) sub(/[0-9]/, " ", lines[line])
      closing_line = last_line[line]
      closing = skips(kinds_of[line], 0) indent "end block"
    }
    print lines[line]
    if (line == closing_line) {
      print closing
      printf "%s", marker(files[line], numbers[line] + 1)
    }
  }
  exit !(closing_line || has_parentheses)
}
