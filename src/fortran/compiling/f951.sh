#!/bin/sh
# gfortran runs this in place of its compiler proper, whose name it has, when -B names this folder.
# mpifort passes that option, and shows it to build systems.
#
# gfortran 12 passes some buffers wrongly, or as copies that the library cannot see. So this has
# inspect.awk read the intermediate code first, and acts on what that prints: it refuses the source,
# adds options, or compiles a copy in which redeclare.awk has given some calls another interface.
# A source that needs none of that is compiled as it is.
#
# The copy is made from the text that the preprocessor has given to the compiler. Under
# -fpreprocessed the compiler takes its first line for the source's name. So it finds the same
# files and modules as for the source, and the copy's own place leaves no trace.
here=$(dirname "$0")
compiler=$(unset COMPILER_PATH; "${COLLECT_GCC:-gfortran}" -print-prog-name=f951) || exit
source=$1
case $source in *.[fF] | *.for | *.FOR | *.ftn | *.FTN | *.fpp | *.FPP) form=fixed ;; *) form=free ;; esac
may_limit_stack=true is_old_standard=false is_preprocessed=false lists_dependencies=false columns=72
free_columns=132 has_openmp= folders= output= preprocessed= previous=

for argument; do
  case $argument in
    -E | -M | -MM | -fhelp* | --help* | --version | --target-help) exec "$compiler" "$@" ;;
    -cpp=*) preprocessed=${argument#*=} ;;
    -fpreprocessed) is_preprocessed=true ;;
    -MD | -MMD) lists_dependencies=true ;;
    -std=f95 | -std=f2003) is_old_standard=true ;;
    -std=*) is_old_standard=false ;;
    -ffixed-form) form=fixed ;;
    -ffree-form) form=free ;;
    -ffixed-line-length-none) columns=0 ;;
    -ffixed-line-length-*) columns=${argument##*-} ;;
    -ffree-line-length-none) free_columns=0 ;;
    -ffree-line-length-*) free_columns=${argument##*-} ;;
    -fopenmp* | -fopenacc | -frecursive | -fno-automatic | -fmax-stack-var-size=*) may_limit_stack=false ;;
  esac
  case $argument in -fopenmp) has_openmp=1 ;; -fno-openmp) has_openmp= ;; esac
  case $previous in
    -o) output=$argument ;;
    -I | -J | -fintrinsic-modules-path) folders="$folders
$argument" ;;
  esac
  previous=$argument
done

[ $form = fixed ] || columns=$free_columns

# The compiler itself does without a TMPDIR that cannot be used.
scratch=$(mktemp -d 2>/dev/null || TMPDIR=/tmp mktemp -d 2>/dev/null || TMPDIR=. mktemp -d) || exit
trap 'rm -rf "$scratch"' EXIT
trap 'exit 1' HUP INT TERM PIPE
mkdir "$scratch/whole" "$scratch/edited" "$scratch/chosen" || exit
name=$(basename -- "$source")

# What can be read only once is kept in a file.
original=$source
if [ "$source" = - ] || [ -p "$source" ] || [ "$source" = /dev/stdin ]; then
  original=$scratch/whole/$name
  { printf '#%s 1 "%s"\n' "${preprocessed:+line}" "$source" && cat -- "$source"; } >"$original" || exit
fi

# compile FILE OUTPUT OPTIONS ARGUMENT...: the user's arguments come last, and so win.
compile() {
  file=$1 target=$2 options=$3 previous= kind=copy
  [ "$file" != "$original" ] || kind=original
  shift 3
  for argument; do
    shift
    case $kind:$previous:$argument in
      *:-o:*) set -- "$@" "$target" ;;
      copy:*:-cpp=* | copy:*:-M* | copy:-M[DFQT]:* | copy:-MMD:* | copy:*:-[CHP] | copy:*:-CC | copy:*:-d[DIMNU]) ;;
      *:-dumpbase:*) set -- "$@" "$argument" ;;
      *:"$source") set -- "$@" "$file" ;;
      *) set -- "$@" "$argument" ;;
    esac
    previous=$argument
  done
  if [ "$file" != "$original" ]; then
    set -- "$@" -fpreprocessed "-I$here/../../include"
  elif [ "$file" != "$source" ]; then
    set -- "-I$(dirname -- "$source")" "$@"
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

refusals() { grep -c '^refuse ' "$scratch/$1"; }

# The compiler looks for included files beside the source, which a preprocessed one names first.
redeclare() {
  named=
  if $is_preprocessed; then named=$(sed -n '1s/^# 1 "\(.*\)".*/\1/p; 1q' "$original"); fi
  SOURCE=$source FOLDERS=$(dirname -- "${named:-$source}")$folders LC_ALL=C awk -v form=$form \
    -v columns="$columns" -v has_its_marker="${named:+1}" -v has_openmp=$has_openmp -v edits="$scratch/edits" \
    -f "$here/redeclare.awk" "$here/calls.txt" - <"${preprocessed:-$original}" >"$scratch/edited/$name"
}

: >"$scratch/edits" && : >"$scratch/good_edits"
chosen=$original
inspect "$original" "" "$@"
cp "$scratch/findings" "$scratch/verdict"

# Only the source's own readings list its dependencies. One that ends early lists nothing, so the
# preprocessor then does what it can.
if $lists_dependencies && ! grep -q '^read$' "$scratch/verdict"; then
  compile "$original" /dev/null "" "$@" -E >/dev/null 2>&1
  inspect "$original" "" "$@"
fi

# BLOCK needs Fortran 2008, whose new intrinsic procedures must not displace any of the program's.
if $is_old_standard && grep -q '^edit ' "$scratch/findings"; then
  [ "$(intermediate_code "$@")" != "$(intermediate_code "$@" -std=f2008)" ] || set -- "$@" -std=f2008
fi

# try_edits ARGUMENT...: chooses the copy with the listed edits, if it compiles and is no worse.
try_edits() {
  : >"$scratch/findings"
  redeclare 2>/dev/null || return
  inspect "$scratch/edited/$name" "" "$@"
  grep -q '^read$' "$scratch/findings" || return
  if grep -q '^read$' "$scratch/verdict" && [ "$(refusals findings)" -gt "$(refusals verdict)" ]; then return; fi
  chosen=$scratch/chosen/$name
  mv "$scratch/edited/$name" "$chosen" || exit
  cp "$scratch/findings" "$scratch/verdict" && cp "$scratch/edits" "$scratch/good_edits" || exit
}

# An error can hide later ones, and hides all other findings, so this may take several rounds.
while grep -q '^edit ' "$scratch/findings"; do
  found edit findings >>"$scratch/edits"
  try_edits "$@"
done

# try_in_halves ARGUMENT...: adds the unmade edits, and halves each range of them that fails.
try_in_halves() {
  ranges=1,$(grep -c '' "$scratch/unmade")
  while [ "$ranges" ]; do
    range=${ranges%% *}
    ranges=${ranges#"$range"}
    ranges=${ranges# }
    { cat "$scratch/good_edits" && sed -n "${range}p" "$scratch/unmade"; } >"$scratch/edits" || exit
    try_edits "$@" </dev/null
    first=${range%,*} last=${range#*,}
    if [ $first != $last ] && ! cmp -s "$scratch/edits" "$scratch/good_edits"; then
      middle=$(((first + last) / 2))
      ranges="$first,$middle $((middle + 1)),$last${ranges:+ $ranges}"
    fi
  done
}

# One call that cannot be edited must not cost the others their edits.
found edit >"$scratch/unmade"
if grep -q '^read$' "$scratch/verdict" && [ -s "$scratch/unmade" ]; then
  grep '^procedure ' "$scratch/edits" >>"$scratch/good_edits"  # these only say how to edit a call
  try_in_halves "$@"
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

added="$(found option) $limit"
if [ "$chosen" = "$original" ]; then
  compile "$original" "$output" "$added" "$@"
  exit
fi

# Under -Werror, only the source's own warnings may fail the build. So the copy is compiled again
# without any if the source passes.
compile "$chosen" "$output" "$added" "$@" 2>"$scratch/messages"
status=$?
if [ $status != 0 ] && compile "$original" /dev/null "$added" "$@" 2>"$scratch/own_messages"; then
  cat "$scratch/own_messages" >&2
  compile "$chosen" "$output" "$added" "$@" -w
  exit
fi
cat "$scratch/messages" >&2
exit $status
