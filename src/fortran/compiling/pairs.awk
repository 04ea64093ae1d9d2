# Some faults take several statements, each harmless by itself, which may lie in different sources. One
# is evidence of a fact, others may make further facts follow from it, and a suspect is wrong if its
# fact holds. A fact's name, `why`, is all that the user is shown.
#
# Evidence and suspects each leave a symbol in a section that is never loaded. The linker merges those of
# one side, and refuses the two sides together as a double definition. It sees neither a third source
# between them nor other libraries, so everything also goes into notes, which compiled_facts.cpp reads.

function suspect(why, text) { suspects[why] = text }
function note_evidence(why) { evidence[why] = 1 }
function implies(cause, effect) {
  if (was_implied[cause, effect]++) return
  effects_of[cause] = effects_of[cause] effect "\n"
  causes_of[effect] = causes_of[effect] cause "\n"
}

# Another source's procedure or variable of that name is another one.
function is_private(why) { return why ~ / of internal / }

# Gives the value of `why` in a set to all facts that the links lead to.
function spread(why, links, set,    linked, at) {
  if (!(why in links)) return
  for (at = split(links[why], linked, "\n") - 1; at > 0; at--) {
    if (linked[at] in set) continue
    set[linked[at]] = set[why]
    spread(linked[at], links, set)
  }
}

function spread_all(links, set,    why) {
  for (why in links) if (why in set) spread(why, links, set)
}

function tell_library(type, text) {
  printf ".section .note.sluice,\"a\",%%note; .balign 4; .long 7, %d, %d; .asciz \"Sluice\"; .balign 4; .ascii \"%s\"; .balign 4\n",
    length(text), type, text >>(work "/notes")
}

function publish(side, type, why,    symbol) {
  if (is_private(why)) return
  symbol = "\"mpifort: " why "\""
  printf ".section .sluice.%s,\"G\",%%progbits,\"%s: %s\",comdat; .globl %s; .hidden %s; %s: .byte 0\n",
    side, side, why, symbol, symbol, symbol >>(work "/notes")
  tell_library(type, why)
}

END {
  EVIDENCE = 1; SUSPECT = 2; IMPLICATION = 3  # as in compiled_facts.cpp
  spread_all(effects_of, evidence)
  for (why in suspects) if (why in evidence && !was_printed[suspects[why]]++) print suspects[why]
  spread_all(causes_of, suspects)
  for (why in evidence) publish("evidence", EVIDENCE, why)
  for (why in suspects) publish("suspect", SUSPECT, why)
  for (cause in effects_of) {
    if (is_private(cause)) continue
    split("", follows)
    follows[cause] = 1
    spread(cause, effects_of, follows)
    for (why in follows) if (why != cause && !is_private(why)) tell_library(IMPLICATION, cause "|" why)
  }
}
