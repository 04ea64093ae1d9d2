#!/bin/sh
# gfortran runs this in place of its compiler proper, whose name it has, when -B names this folder.
# mpifort passes that option, and shows it to build systems.
#
# gfortran passes some buffers wrongly, in ways that the library cannot see. So this asks the
# compiler for a listing of its intermediate code, and fails if inspect.awk finds such a call there.
# The source is compiled once, as it is written and with the user's options.
here=$(dirname "$0")
compiler=$(unset COMPILER_PATH; "${COLLECT_GCC:-gfortran}" -print-prog-name=f951) || exit

# The compiler itself does without a TMPDIR that cannot be used.
listing=$(mktemp 2>/dev/null || TMPDIR=/tmp mktemp 2>/dev/null || TMPDIR=. mktemp) || exit
trap 'rm -f "$listing"' EXIT
trap 'exit 1' HUP INT TERM PIPE

"$compiler" "$@" "-fdump-tree-original-uid-asmname-lineno=$listing"
status=$?
# Some of those calls crash the compiler later on, so the listing is read even if it has failed.
if grep -q -e mpi_ -e '\.span' "$listing"; then
  assembly=
  while [ $# -gt 1 ]; do
    [ "$1" != -o ] || assembly=$2
    shift
  done
  [ "$assembly" != - ] || assembly=/dev/fd/3
  version=$("${COLLECT_GCC:-gfortran}" -dumpversion) || exit
  LC_ALL=C awk -v version="${version%%.*}" -v assembly="$assembly" -f "$here/inspect.awk" "$here/calls.txt" - \
    <"$listing" 3>&1 >&2 || exit
fi
exit $status
