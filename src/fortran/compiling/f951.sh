#!/bin/sh
# gfortran runs this in place of its compiler proper, whose name it has, when -B names this folder.
# mpifort passes that option, and shows it to build systems.
#
# gfortran passes some buffers wrongly, in ways that the library cannot see. So this first asks the
# compiler for its parse tree and a listing of its code. From them the awk files choose options under which
# the library can see the compiler's copies, and refuse the calls that would still go wrong.
# The source is never edited.
here=$(dirname "$0")
compiler=$(unset COMPILER_PATH; "${COLLECT_GCC:-gfortran}" -print-prog-name=f951) || exit

assembly= previous=
for argument; do
  case $argument in -E | --help* | --version | --target-help) exec "$compiler" "$@" ;; esac
  [ "$previous" != -o ] || assembly=$argument
  previous=$argument
done

# The compiler itself does without a TMPDIR that cannot be used.
work=$(mktemp -d 2>/dev/null || TMPDIR=/tmp mktemp -d 2>/dev/null || TMPDIR=. mktemp -d) || exit
trap 'rm -rf "$work"' EXIT
trap 'exit 1' HUP INT TERM PIPE

# A source that can be read only once is kept.
input=/dev/null
if [ "$1" = - ] || [ -p "$1" ] || { [ -L "$1" ] && [ "$1" -ef /dev/stdin ]; }; then
  input=$work/source
  cat -- "$1" >"$input" || exit
  shift
  set -- - "$@"
fi

# Runs the compiler without making code.
parse() {
  previous=
  for argument; do
    shift
    [ "$previous" != -o ] || argument=/dev/null
    previous=$argument
    set -- "$@" "$argument"
  done
  "$compiler" "$@" -fsyntax-only -fdiagnostics-color=never -w <"$input" 2>"$work/errors"
}

wishes() { grep -qx -e "$1" "$work/wishes"; }

# Writes the parse tree, and sets `parsed`.
make_tree() {
  { parse "$@" -fdump-fortran-original; echo $? >"$work/status"; } |
    LC_ALL=C grep -aE -e "procedure name = |Formal |code:|ENTRY |ASSOCIATE |CALL |\[\(|symtree: |attributes: |Array spec:" \
      -e "^ *PROCEDURE.* => |^ *\([a-z]" >"$work/tree"
  [ $? -lt 2 ] && read -r parsed <"$work/status" || exit
}

# gfortran crashes when it prints some directives of OpenMP and OpenACC, or a label on END IF and the like.
# The tree needs neither, so it is then made from a copy without them.
make_tree_of_copy() {
  source=$1 kept_input=$input copy=$work/plain/${1##*/}
  shift
  mkdir -p "$work/plain" || exit
  { if [ "$source" = - ]; then cat "$input"; else cat -- "$source"; fi; } |
    LC_ALL=C sed -E -e 's/^([[:space:]]*!|[c*])\$(omp|acc)/\1/I' \
      -e 's/^([[:space:]]*[0-9]+[[:space:]]+)(end *(if|select|block|associate|critical))/\1continue;\2/I' >"$copy" || exit
  if [ "$source" = - ]; then input=$copy copy=-; fi
  set -- "$copy" "-I$(dirname -- "$source")" "$@"
  make_tree "$@"
  # An included file may have them too.
  [ "$parsed" = 0 ] || make_tree "$@" -fno-openmp -fno-openmp-simd -fno-openacc
  input=$kept_input
}

# Writes the complaints, the wishes, and the notes for the linker.
# Some wrong calls crash the compiler, so the listing is read even if it has failed.
examine() {
  : >"$work/listing" >"$work/wishes" || exit
  listing=-fdump-tree-original-uid-asmname-lineno=$work/listing
  make_tree "$@" "$listing"
  if [ "$parsed" != 0 ] && grep -q "internal compiler error" "$work/errors" && parse "$@" "$listing"; then
    make_tree_of_copy "$@"
  fi
  work=$work LC_ALL=C awk -v version="${version%%.*}" -v stays_in_line="$stays_in_line" -v has_failed="$parsed" \
    -f "$here/parse_tree.awk" -f "$here/inspect.awk" -f "$here/procedures.awk" -f "$here/values.awk" \
    -f "$here/pointers.awk" -f "$here/ranks.awk" -f "$here/options.awk" -f "$here/chains.awk" \
    -f "$here/addresses.awk" -f "$here/strides.awk" -f "$here/pairs.awk" \
    "$here/calls.txt" - <"$work/listing" >"$work/complaints" || exit
}

refuse_if_need_be() { ! grep -a '' "$work/complaints" >&2 || exit 1; }

version=$("${COLLECT_GCC:-gfortran}" -dumpversion) || exit
stays_in_line=0
examine "$@"
refuse_if_need_be
if wishes -fno-inline-arg-packing; then
  hazards=$(grep -c hazard "$work/wishes")
  examine "$@" -fno-inline-arg-packing
  if [ $parsed = 0 ] && [ "$(grep -c hazard "$work/wishes")" = "$hazards" ]; then
    set -- "$@" -fno-inline-arg-packing
  else
    stays_in_line=1
    examine "$@"
  fi
  refuse_if_need_be
fi
if wishes -fno-stack-arrays; then set -- "$@" -fno-stack-arrays; fi
if wishes -fno-tree-pta; then
  set -- "$@" -fno-tree-pta -fno-ipa-pta
  # A loop is then vectorised only behind tests that its arrays do not overlap. GCC allows it ten.
  checks=vect-max-version-for-alias-checks
  case $* in *$checks*) ;; *) set -- "$@" --param $checks=400 ;; esac
fi
# The linker would put new code in the place of the object, with its own options and without the notes.
if [ -s "$work/notes" ] || wishes -fno-tree-pta; then
  case " $*" in *" -flto"*) set -- "$@" -fno-lto -fno-whole-program ;; esac
fi
# A PIE of that model cannot otherwise reach the common blocks in our library.
case " $* " in *" -mcmodel=large "*)
  if [ "$(uname -m)" = x86_64 ] && grep -aqE "mpipriv|mpifcmb" "$work/listing"; then set -- "$@" -fPIC; fi
esac

"$compiler" "$@" <"$input" || exit
if [ $parsed != 0 ]; then
  echo "mpifort: the calls of MPI in $1 could not be checked, since the compiler failed to list them" >&2
  cat "$work/errors" >&2
  exit 1
fi
[ -s "$work/notes" ] || exit 0
if [ "$assembly" = - ]; then LC_ALL=C sort -u "$work/notes"; else LC_ALL=C sort -u "$work/notes" >>"${assembly:-/dev/null}"; fi
