# Strides that gfortran ignores when the program's own procedure needs a contiguous array. It packs neither an associate
# name nor a section for a polymorphic argument. Most of those have no strides, so only those that surely do are refused.

function ignored_strides(name, place) {
  return "argument " place " of " name " is a name of associate with gaps, which gfortran ignores; pass the section itself"
}

function unpacked_section(name, place) {
  return "argument " place " of " name " is a section with gaps, which gfortran does not pack for a polymorphic array; pass a contiguous variable"
}

$1 ~ /^D\.[0-9]+$/ && $2 == "=" && $3 ~ /\.dim\[[1-9][0-9]*\]\.stride;$/ { is_outer_stride[$1 ";"] = 1 }
$1 ~ /\.dim\[0\]\.ubound$/ { has_one_row = $3 == "1;" }
$1 ~ /\.dim\[0\]\.stride$/ && ((name = before($1, ".dim[")) in is_associate_name || name ~ /^parm\./) {
  stride = $NF
  gsub(/[<>]/, "", stride)
  if (!has_one_row && (stride ~ /^-?[0-9]+;$/ && stride != "1;" || stride in is_outer_stride)) has_sure_strides[name] = 1
}
function is_strided_name(name) { return name in has_sure_strides && name in is_associate_name }

{
  for (nth = 1; select_call(nth); nth++) {
    if (without_underscores(callee) in rows) continue
    for (place = split_addresses(call_text, arguments); place > 0; place--) {
      name = descriptor_at(arguments[place])
      if (name in is_class_array && (contents[name] in has_sure_strides || contents[name] in has_strides)) {
        for (at = names_of_callee(names); at > 0; at--) suspect_argument(unpacked_section(names[at], place), place)
      } else if (arguments[place] ~ /\.data$/ && is_strided_name(variable_of(arguments[place]))) {
        print complaint_about(ignored_strides(callee, place), place)
      } else if (is_strided_name(name)) {
        for (at = names_of_callee(names); at > 0; at--) suspect_argument(ignored_strides(names[at], place), place)
      }
    }
  }
}

is_header {
  for (name in dummy_place) {
    key = procedure SUBSEP name
    if (key in is_declared_contiguous) needs_no_gaps[procedure, dummy_place[name]] = 1
    if ((key in is_declared_contiguous || key in has_fixed_layout) && name in is_indirect) is_unpacked_dummy[procedure, dummy_place[name]] = 1
  }
}
/^}/ { split("", is_associate_name); split("", is_outer_stride); split("", has_sure_strides) }

version < 14 && $1 ~ /\.span$/ && before($1, ".span") in is_associate_name && unit_in_tree() in associates_a_part && !was_told[procedure]++ {
  print location ": mpifort: in " procedure ", an associate name stands for %re or %im of an array, which this gfortran cannot pass; use real(z) or aimag(z)"
}

END {
  # Its elements are right one by one.
  for (key in is_unpacked_dummy) {
    split(key, parts, SUBSEP)
    for (at = key in gives_address ? names_of_owner(parts[1], parts[2], names) : 0; at > 0; at--) note_evidence(unpacked_section(names[at], parts[2]))
  }
  for (key in needs_no_gaps) {
    split(key, parts, SUBSEP)
    for (at = names_of_owner(parts[1], parts[2], names); at > 0; at--) note_evidence(ignored_strides(names[at], parts[2]))
  }
}
