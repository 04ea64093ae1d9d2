#!/bin/sh
# mpifort gives this its compiler's command, before it runs that. Without an interface, a
# nonblocking call cannot tell an array from the compiler's copy of one. A copy on the heap shows
# when it is freed, but a small one is on the stack. So this reads the compiler's intermediate code:
#
# - If a request's buffer is always such a copy, as points%x is, it says so and fails.
# - It prints the option that has gfortran's library copy sections, which is never on the stack.
#   The request may be made in another file, so it does that for all sources that copy sections.
#   It does not if they copy an array of strings, since gfortran 12 gives its library the wrong
#   address for some of those.
# - It fails if an associate name with a constant stride goes to MPI as if it were contiguous.
# - It fails if the mpi module would make a request on what a C pointer points to, and not on it.
#
# Names are read as the linker knows them, so a module's own mpi_ibcast is not taken for ours.
# Each line of the table beside it has a call that makes a request, whether it copies or keeps a
# short buffer (see scalar_copy.h), and the places of its buffers.
option=-fno-inline-arg-packing

{ "$@" $option -w -fsyntax-only -fdump-tree-original-uid-asmname=stdout 2>/dev/null && echo "all read"; } |
  LC_ALL=C awk -v option=$option '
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

    function without_underscores(name) {
      sub(/_+$/, "", name)
      return name
    }

    # Whether a count and a predefined datatype begin at this place, and need at most so many bytes.
    # Such a datatype is 0x4c00SSNN, where SS is its size.
    function fits(place, bytes,    count, datatype) {
      count = constant[arguments[place]]
      datatype = constant[arguments[place + 1]] + 0
      return count ~ /^[01];$/ && int(datatype / 65536) == 19456 &&
        count * (int(datatype / 256) % 256) <= bytes
    }

    # A temporary has nothing but its number for a name, and keeps it.
    function without_numbers(text) {
      gsub(/[^a-z0-9_)]D\./, "&@", text)
      gsub(/D\.[0-9]+/, "", text)
      gsub(/D\.@/, "D.", text)
      return text
    }

    NR == FNR { places[$1] = $0; next }
    $0 == "all read" { is_complete = 1 }

    # Each name ends in a number such as D.12, which tells it from others of its spelling. Pointers
    # get strides too, but are never passed by their bare address.
    $1 ~ /^D\.[0-9]+$/ && $2 == "=" { value[$1] = substr($0, index($0, "=")) }
    $1 == "static" && $2 ~ /^integer/ && $3 ~ /^C\./ { constant["&" $3] = $5 }
    $1 ~ /\.dtypeD\.[0-9]+$/ && split($3, length_field, "=") == 2 {
      element_bytes[substr($1, 1, index($1, ".dtypeD.") - 1)] = length_field[2] + 0
    }
    $1 ~ /^[a-z][a-z0-9_]*D\.[0-9]+\.dimD\.[0-9]+\[0\]\./ {
      if ($1 ~ /ubound/) {
        has_no_second_element = $3 ~ /^([01]|-[0-9]+);$/
        # A range such as j:j has the extent (1 - D.1) + D.2. Two calls of a function may differ.
        if ($3 == "(1" && NF == 7 && split($5 $7, bounds, /[);]/) == 3 && bounds[1] in value)
          has_no_second_element = value[bounds[1]] == value[bounds[2]] && value[bounds[1]] !~ /[0-9] \(/
      }
      if ($1 ~ /stride/ && $3 ~ /^-?[0-9]+;$/ && $3 != "1;" && !has_no_second_element)
        strided[substr($1, 1, index($1, ".dimD.") - 1)] = 1
    }
    $1 ~ /^p?mpi_[a-z0-9_]+D\.[0-9]+$/ && $1 !~ /address|sizeof|sync_reg/ {
      for (place = split_arguments($0, arguments) - 1; place > 0; place--) {
        name = arguments[place]
        if (!sub(/\.dataD\.[0-9]+$/, "", name) || !(name in strided)) continue
        # These calls count for each rank or partition. A reduction has its count after both buffers.
        if ($1 !~ /gather|scatter|alltoall|psend|precv/ &&
            (fits(place + 1, element_bytes[name]) || fits(place + 2, element_bytes[name]))) continue
        refusals = refusals "mpifort: in " procedure ", " toupper(without_underscores(without_numbers($1))) \
          " would get other elements than those of " without_numbers(name) \
          ", since the compiler ignores the stride of an associate name; pass the section itself\n"
      }
    }

    { $0 = without_numbers($0) }
    /^[a-z]/ && / \(/ { procedure = $0; sub(/ \([^ ]*( .*)?$/, "", procedure); sub(/.* /, "", procedure) }

    /^ *atmp\.[0-9]+\.data = \(void \* restrict\) &A\.[0-9]+;/ { on_stack[$1] = 1 }
    /^ *(integer|real|complex|logical)\(kind=[0-9]+\) D\.[0-9]+;/ { sub(/;/, "", $2); is_short["&" $2] = 1 }
    /^ *void \* D\.[0-9]+;/ { sub(/;/, "", $3); is_short["&" $3] = 1 }
    /^ *character\(kind=[14]\) (char\.[0-9]+|str\.[0-9]+\[[0-9]+\]);/ {
      split($2, parts, /[][;]/)
      if (parts[2] * substr($1, length($1) - 1, 1) <= 32) is_short["&" parts[1]] = 1
    }
    /^ *desc\.[0-9]+\.data = \(void \*[^)]*\) &(D|str|char)\.[0-9]+;/ { sub(/\.data/, "", $1); sub(/;/, "", $NF); describes["&" $1] = $NF }
    /^ *struct array00_void desc/ { sub(/;/, "", $3); is_c_pointer["&" $3] = 1 }
    # CLASS(*) has that type too, and C_NULL_PTR is often an unused buffer.
    $2 == "=" && ($3 == "0B;" || $3 in is_harmless || /_data[^-]/) {
      if ($1 ~ /^(D|c_ptr)\.[0-9]+$/) is_harmless[$1 ";"] = 1
      if ($1 ~ /^desc\.[0-9]+\.data$/) delete is_c_pointer["&" substr($1, 1, length($1) - 5)]
    }
    /^ *struct array[0-9]+_(character|unknown)/ { sub(/;/, "", $NF); has_strings[$NF] = 1 }
    /\.dtype = .*\.type=6}/ { sub(/\.dtype/, "", $1); has_strings[$1] = 1 }
    /_gfortran_internal_pack / { packs = 1 }
    $3 == "_gfortran_internal_pack" {
      gsub(/[(&);]/, "", $4)
      if (($4 ".data") in on_stack) on_stack[$1] = 1
      if ($4 in has_strings) packs_strings = 1
    }

    /\);$/ && without_underscores($1) in places {
      split_arguments($0, arguments)
      call = without_underscores($1)
      field = split(places[call], row, " ")
      for (sub(/_f(08)?ts.*/, "", call); field > 2; field--) {
        argument = arguments[row[field]]
        if (argument in is_c_pointer && $1 ~ /_fts/) {
          refusals = refusals "mpifort: in " procedure ", argument " row[field] " of " toupper(call) \
            " is a C pointer, for which the compiler passes what it points to; use an array of them\n"
        }
        if (argument in describes) argument = describes[argument]
        if (argument in is_short && row[2] == "copies") continue
        if (argument in on_stack || argument ~ /^&(D|str|char)\.[0-9]+$/) {
          refusals = refusals "mpifort: in " procedure ", argument " row[field] " of " toupper(call) \
            " is a copy that the compiler discards when the call returns, as it makes of points%x" \
            " and of a + 1; pass a contiguous variable\n"
        }
      }
    }
    # The numbers in these names may come again in the next file.
    /^}/ { split("", on_stack); split("", has_strings); split("", is_short); split("", describes) }
    /^}/ { split("", strided); split("", value); split("", constant); split("", is_c_pointer) }
    /^}/ { split("", element_bytes); split("", is_harmless) }

    END {
      if (!is_complete) exit  # the compiler will say why
      if (refusals) { printf "%s", refusals > "/dev/stderr"; exit 1 }
      if (packs && !packs_strings) print option
    }' "$(dirname "$0")/fortran_requests.txt" -
