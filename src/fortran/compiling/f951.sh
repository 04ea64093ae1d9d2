#!/bin/sh
# gfortran runs this in place of its compiler proper, whose name it has, when -B names this folder.
# mpifort passes that option, and shows it to build systems.
#
# gfortran 12 passes some buffers wrongly, or as copies that the library cannot see. So this has
# inspect.awk read the intermediate code first, and acts on what that prints: it refuses the source,
# adds options, or compiles a copy in which redeclare.awk has given some calls another interface.
# A source that needs none of that is compiled as it is.
here=$(dirname "$0")
compiler=$(unset COMPILER_PATH; "${COLLECT_GCC:-gfortran}" -print-prog-name=f951) || exit
source=$1
case $source in *.[fF] | *.for | *.FOR | *.ftn | *.FTN | *.fpp | *.FPP) form=fixed ;; *) form=free ;; esac
may_limit_stack=true is_old_standard=false line_marker="#"
folders=$(dirname -- "$source") output= dependencies= previous=

for argument; do
  case $argument in
    -E | -fsyntax-only | -fhelp* | --help* | --version | --target-help) exec "$compiler" "$@" ;;
    -cpp=*) line_marker="#line" ;;
    -std=f95 | -std=f2003) is_old_standard=true ;;
    -std=*) is_old_standard=false ;;
    -ffixed-form) form=fixed ;;
    -ffree-form) form=free ;;
    -fopenmp* | -fopenacc | -frecursive | -fno-automatic | -fmax-stack-var-size=*) may_limit_stack=false ;;
  esac
  case $previous in
    -o) output=$argument ;;
    -MD | -MMD | -MF) dependencies=$argument ;;
    -I) folders=$(printf '%s\n' "$folders" "$argument") ;;
  esac
  previous=$argument
done
case " $* " in *" -nocpp "* | *" -fpreprocessed "*) line_marker="#" ;; esac

scratch=$(mktemp -d) || exit
trap 'rm -rf "$scratch"' EXIT
trap 'exit 1' HUP INT TERM PIPE
mkdir "$scratch/whole"
name=$(basename -- "$source")

# What can be read only once is kept in a file.
original=$source
if [ "$source" = - ] || [ -p "$source" ] || [ "$source" = /dev/stdin ]; then
  original=$scratch/whole/$name
  { printf '%s 1 "%s"\n' "$line_marker" "$source" && cat -- "$source"; } >"$original" || exit
fi

# compile FILE OUTPUT OPTIONS ARGUMENT...: the user's arguments come last, and so win.
compile() {
  file=$1 target=$2 options=$3 previous=
  shift 3
  for argument; do
    shift
    if [ "$previous" = -o ]; then
      set -- "$@" "$target"
    elif [ "$argument" = "$source" ] && [ "$previous" != -dumpbase ]; then
      set -- "$@" "$file"
    else
      set -- "$@" "$argument"
    fi
    previous=$argument
  done
  if [ "$file" != "$source" ]; then
    folder=$(dirname -- "$source")
    set -- "-I${file%/*}" "-I$folder" "-fdebug-prefix-map=${file%/*}=$folder" "$@" "-I$here/../../include"
  fi
  "$compiler" $options "$@"
}

# inspect FILE OPTIONS ARGUMENT...: writes the findings, which end in "read" if the file compiles.
inspect() {
  file=$1 options=$2
  shift 2
  { compile "$file" /dev/null "-fno-inline-arg-packing -fno-stack-arrays $options" "$@" -w \
      -fsyntax-only -fdump-tree-original-uid-asmname-lineno=stdout -fdiagnostics-plain-output \
      -fshow-column -fmax-errors=0 -Wno-fatal-errors 2>"$scratch/errors" && echo "all read"; } |
    LC_ALL=C awk -v errors="$scratch/errors" -v edits="$scratch/edits" -f "$here/inspect.awk" \
      "$here/calls.txt" - >"$scratch/findings"
}

# intermediate_code ARGUMENT...: all but the line of a main program that names the standard.
intermediate_code() {
  compile "$original" /dev/null "" "$@" -fsyntax-only -fdump-tree-original=stdout -w 2>&1 |
    grep -v ' options\.[0-9]*\['
}

found() { sed -n "s/^$1 //p" "$scratch/${2:-verdict}"; }

# redeclare NAME PATH MARKER: NAME is the file as the edits and the compiler's messages call it.
redeclare() {
  SOURCE=$1 LC_ALL=C awk -v form=$form -v line_marker="$3" -v edits="$scratch/edits" \
    -f "$here/redeclare.awk" "$here/calls.txt" - <"$2" >"$scratch/edited/${1##*/}"
}

# The copy of an included file lies beside the source's, where the compiler looks first. That serves
# if it is included by its bare name. This lists the copies and the files that they stand for.
redeclare_included_files() {
  sed 's/^[^ ]* //; s/:[0-9]*$//' "$scratch/edits" | sort -u | while IFS= read -r included; do
    base=${included##*/} path= marker="#"
    [ "$base" != "$name" ] || continue
    if grep '^# *include' "$original" | grep -qF "\"$base\""; then
      path=$included marker=$line_marker
    elif [ "$base" = "$included" ]; then
      path=$(printf '%s\n' "$folders" | while IFS= read -r folder; do
        if [ -f "$folder/$base" ]; then printf '%s' "$folder/$base"; break; fi
      done)
    fi
    [ -f "$path" ] || continue
    redeclare "$included" "$path" "$marker"
    printf '%s\n' "$scratch/chosen/$base" "$path"
  done
}

: >"$scratch/edits" && : >"$scratch/good_edits"
chosen=$original
inspect "$original" "" "$@"
cp "$scratch/findings" "$scratch/verdict"

# BLOCK needs Fortran 2008, whose new intrinsic procedures must not displace any of the program's.
if $is_old_standard && grep -q '^edit ' "$scratch/findings"; then
  [ "$(intermediate_code "$@")" != "$(intermediate_code "$@" -std=f2008)" ] || set -- "$@" -std=f2008
fi

# try_edits ARGUMENT...: chooses the copy with the listed edits, if it differs and compiles.
try_edits() {
  rm -rf "$scratch/edited" && mkdir "$scratch/edited" && : >"$scratch/findings" || exit
  redeclare_included_files >>"$scratch/copies"
  redeclare "$source" "$original" "$line_marker" || [ "$(ls "$scratch/edited")" != "$name" ] || return
  inspect "$scratch/edited/$name" "" "$@"
  grep -q '^read$' "$scratch/findings" || return
  chosen=$scratch/chosen/$name
  rm -rf "$scratch/chosen" && mv "$scratch/edited" "$scratch/chosen" || exit
  cp "$scratch/findings" "$scratch/verdict" && cp "$scratch/edits" "$scratch/good_edits" || exit
}

# An error can hide later ones, and hides all other findings, so this may take several rounds.
while grep -q '^edit ' "$scratch/findings"; do
  found edit findings >>"$scratch/edits"
  try_edits "$@"
done

# One call that cannot be edited must not cost the others their edits.
found edit >"$scratch/unmade"
if grep -q '^read$' "$scratch/verdict"; then
  while IFS= read -r edit; do
    cp "$scratch/good_edits" "$scratch/edits" && printf '%s\n' "$edit" >>"$scratch/edits" || exit
    try_edits "$@" </dev/null
  done <"$scratch/unmade"
  cp "$scratch/good_edits" "$scratch/edits"
fi

if grep -q '^refuse ' "$scratch/verdict"; then
  found refuse | sed 's/^/mpifort: /' >&2
  exit 1
fi

# This limit moves copies to the heap. But it makes larger local arrays static, which would break
# threads and recursion, so it is used only if there are none.
limit=$(found limit)
if [ "$limit" ] && $may_limit_stack; then
  inspect "$chosen" "$limit" "$@"
  grep -q '^read$' "$scratch/findings" && [ "$(found statics)" = "$(found statics findings)" ] || limit=
else
  limit=
fi

compile "$chosen" "$output" "$(found option) $limit" "$@" || exit

# Make must find the user's files in the list, and not our copies.
if [ "$chosen" != "$source" ] && [ -f "$dependencies" ]; then
  printf '%s\n' "$chosen" "$source" >>"$scratch/copies"
  awk 'NR == FNR { copy = $0; getline; gsub(/[ #]/, "\\\\&"); file_of[copy] = $0; file_of[copy ":"] = $0 ":"; next }
       { for (word = 1; word <= NF; word++) if ($word in file_of) $word = file_of[$word]; print }' \
    "$scratch/copies" "$dependencies" >"$scratch/list" && cat "$scratch/list" >"$dependencies"
fi
