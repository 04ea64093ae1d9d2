# A name of SELECT RANK is passed rightly if its array has no strides. That is certain only for an
# internal procedure whose address is not taken, since all its calls are then in this source.

function lies_in_one_piece(array) {
  return is_a_copy[array] || array in is_dense && !(array in doubtful_name) && span[array] == element_bytes[array]
}

select_call(1) && callee ~ /^[a-z][a-z0-9_$]*\.[0-9]+$/ {
  is_internal[plain_name(callee)] = 1
  for (place = split_arguments(call_text, arguments); place > 0; place--) {
    dense_calls[plain_name(callee), place] += lies_in_one_piece(variable_of(arguments[place]))
  }
}
version < 15 && /^ / && keyword != "static" {
  for (rest = $0; match(rest, /[a-z][a-z0-9_$]*\.[0-9]+/); rest = substr(rest, RSTART + RLENGTH)) {
    mentions[before(substr(rest, RSTART, RLENGTH), ".")]++
  }
}

END {
  for (text in unless_dense) {
    split(key = unless_dense[text], parts, SUBSEP)
    if (!(parts[1] in is_internal) || definitions[parts[1]] > 1 || dense_calls[key] != mentions[parts[1]]) print text
  }
}
