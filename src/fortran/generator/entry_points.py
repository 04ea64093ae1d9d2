"""The C++ functions that Fortran calls. arguments.h and arrays.h have what they are made of."""

import itertools

from c_interface import prototype
from table import BUFFERS, STRINGS, WIDE_INTEGERS, Argument, Function, functions

RESULTS = {"": "void", "nothing": "void", "int": "int", "address": "MPI_Aint", "real": "double"}


def c_type(argument):
    if argument.kind in STRINGS:
        return "char"
    if argument.kind in (*BUFFERS, "pointer") or argument.is_procedure:
        return "void"
    if argument.kind == "Status":
        return "MPI_Status"
    return "MPI_Count" if argument.kind in WIDE_INTEGERS else "int"


def parameters(function, with_descriptors=False):
    """Each is a type and a name. The strings' lengths are hidden arguments at the end."""
    return [*(("Descriptor*" if with_descriptors and argument.kind in BUFFERS
               else f"{c_type(argument)}*", argument.name) for argument in function.arguments),
            *([] if function.result else [("int*", "ierror")]),
            *(("std::size_t", f"{argument.name}_length") for argument in function.arguments
              if argument.kind in STRINGS)]


def head(name, function, with_descriptors=False):
    declarations = (f"{kind} {name}" for kind, name in parameters(function, with_descriptors))
    return f"{RESULTS[function.result]} {name}({', '.join(declarations)})"


def for_c(argument, by_hand):
    """The expression that the C function is given."""
    name, kind = argument.name, argument.kind
    if kind in STRINGS:
        if argument.shape:
            return "nullptr"  # only spawning has these
        if argument.is_written:
            return f"OutputString({name}, {name}_length)"
        return f"{'trimmed' if kind == 'string' else 'trimmed_at_end'}({name}, {name}_length).c_str()"
    if kind == "storage":
        return f"c_storage({name})"
    if name == "buffer_addr" and not by_hand:
        return f"OutputStorage({name})"
    if kind in BUFFERS:
        return f"c_buffer({name})"
    if kind in ("Status", "weights"):
        return f"c_{kind.lower()}({name})"
    if kind == "File":
        return f"OutputFile({name})" if argument.is_written else f"PMPI_File_f2c(*{name})"
    if argument.is_procedure or argument.shape == "[3,]":
        return f"AnyPointer({name})"
    if argument.shape or argument.is_written:
        return name
    if name in ("extra_state", "attribute_val") and not by_hand:
        return f"std::bit_cast<void*>(*{name})"
    return f"*{name}"


def has_a_peer(function, buffer):
    rest = function.arguments[function.arguments.index(buffer) + 1:]
    its_own = itertools.takewhile(lambda argument: argument.kind not in BUFFERS, rest)
    peers = [f"*{argument.name} != MPI_PROC_NULL" for argument in its_own
             if argument.name in ("dest", "source", "root", "target_rank")]
    return f"({' || '.join(peers) or 'true'})"


def message_conditions(function, buffer):
    count = function.arguments[function.arguments.index(buffer) + 1]
    return [f"*{count.name} != 0", has_a_peer(function, buffer)]


def collective_conditions(function, buffer):
    """In an order in which no argument is read that the call ignores."""
    name, is_sent = function.name.lower(), buffer.name == "sendbuf"
    yield f"c_buffer({buffer.name}) == {buffer.name}"
    if any(argument.name == "root" for argument in function.arguments):
        yield "is_root(*comm, *root)" if is_sent == ("scatter" in name) else "*root >= 0"
    if "exscan" in name and not is_sent:
        yield "own_rank(*comm) != 0"
    blocks = "own_group_size(*comm)" if "reduce_scatter" in name else "peers(*comm)"
    if "neighbor" in name:
        blocks = f"{'destinations' if is_sent else 'sources'}(*comm)"
        yield f"{blocks} != 0"
    count = next(argument for argument in function.arguments[function.arguments.index(buffer):]
                 if "count" in argument.name)
    if not count.shape:
        yield f"*{count.name} != 0"
    elif "reduce_scatter" in name and not is_sent:
        yield f"{count.name}[own_rank(*comm)] != 0"
    else:
        yield f"any_data({count.name}, {blocks})"


def if_touched(function, buffer):
    """The expression for a buffer's address, or null if the call leaves it alone on this rank."""
    conditions = (message_conditions if buffer.kind == "message" else collective_conditions)(function, buffer)
    return f"{' && '.join(conditions)} ? {buffer.name} : nullptr"


def lifetime(function: Function) -> str:
    """For how long the function uses its buffers, as a Lifetime of arrays.h."""
    if function.keeps_buffers:
        return "kPersistent" if function.name.endswith("_init") else "kRequest"
    return "kStorage" if any(buffer.kind == "storage" for buffer in function.buffers) else "kCall"


def sends_a_copy(function):
    """See send_copy.h. A persistent request must read its buffer at each start."""
    return (function.keeps_buffers and not function.name.endswith("_init") and function.name != "MPI_Ibsend"
            and (not function.buffers[0].is_written or function.name == "MPI_Ibcast"))


def sent_items(function):
    """Expressions for a count and a datatype that cover all that this rank sends from the first buffer."""
    name, buffer = function.name.lower(), function.buffers[0]
    later = function.arguments[function.arguments.index(buffer):]
    count = next(argument for argument in later if "count" in argument.name)
    datatype = next(argument.name for argument in later if argument.kind == "Datatype")
    if "collective" not in function.marks:
        has_dest = any(argument.name == "dest" for argument in later)
        return f"{'*dest == MPI_PROC_NULL ? 0 : ' if has_dest else ''}*{count.name}", f"*{datatype}"
    conditions = [f"may_be_a_copy({buffer.name}, *comm)"]
    if buffer.name == "sendbuf":
        conditions.append("sendbuf != recvbuf")  # which the C function must still see, and refuse
    if any(argument.name == "root" for argument in later):
        conditions.append("is_root(*comm, *root)" if name.endswith(("bcast", "scatter", "scatterv")) else "*root >= 0")
    blocks = "own_group_size" if "reduce_scatter" in name else "destinations" if "neighbor" in name else "peers"
    if not count.shape:
        items = f"*{count.name}" + (f" * MPI_Count{{{blocks}(*comm)}}" if "scatter" in name or "alltoall" in name else "")
    elif "reduce_scatter" in name:
        items = f"sum_of({count.name}, {blocks}(*comm))"
    else:
        displacements = later[later.index(count) + 1].name
        items = f"end_of({count.name}, {displacements}, {'sendtypes, ' if name.endswith('w') else ''}{blocks}(*comm))"
    return f"{' && '.join(conditions)} ? {items} : 0", "MPI_BYTE" if name.endswith("w") else f"*{datatype}"


def replaceable_datatype(function: Function) -> list[str]:
    """The argument, if any, that describes all that is sent and nothing that is received."""
    datatype = sent_items(function)[1]
    is_shared = any(argument.kind == "Op" for argument in function.arguments)
    return [] if is_shared or datatype == "MPI_BYTE" else [datatype.replace("*", "&")]


def refusable(function: Function) -> str:
    """The FortranCall that says whose error handler hears of a refusal."""
    comm = "*comm" if any(argument.name == "comm" for argument in function.arguments) else "MPI_COMM_WORLD"
    is_collective = str("collective" in function.marks).lower()
    file = "PMPI_File_f2c(*fh)" if function.arguments[0].kind == "File" else "MPI_FILE_NULL"
    return f'{{"P{function.name}", {comm}, {is_collective}, {file}}}'


def plain_body(function):
    by_hand = "by_hand" in function.marks
    arguments = ", ".join(for_c(argument, by_hand) for argument in function.arguments)
    if by_hand:
        call = f"by_hand::{function.row_name.lower()}({arguments})"
    else:
        call = f"{function.c_name}({arguments})"
    before = []
    if function.moves_data:
        addresses = ", ".join(buffer.name for buffer in function.buffers)
        before.append(f"if (was_packed_in_doubt({{{addresses}}})) "
                      f"return set_error(ierror, refuse_gaps({refusable(function)}));")
    if not function.keeps_buffers:
        before.append("forget_buffers();")
    if function.keeps_buffers:
        buffers = ", ".join(if_touched(function, buffer) for buffer in function.buffers)
        if_made = [f'watch_buffers("{function.name}", *request, {{{buffers}}});']
    elif lifetime(function) == "kStorage":
        holder = next((f"*{argument.name}" for argument in reversed(function.arguments)
                       if argument.name in ("win", "comm")), "MPI_COMM_NULL")
        storage = f"*size > 0 ? {function.buffers[0].name} : nullptr"
        if_made = [f'watch_storage("{function.name}", {holder}, {storage});']
    elif "epoch" in function.marks:
        returning = f'sluice::mpi::MPII_Win_return_buffers("P{function.name}", *target_rank, *win)'
        if_made = [f"return set_error(ierror, {returning});"]
    else:
        return "\n  ".join([*before, finish(function, call)])
    if sends_a_copy(function):
        given = [function.buffers[0].name, *sent_items(function), *replaceable_datatype(function)]
        before.append(f"SendCopy copy({', '.join(given)});")
        if_made.append("copy.give_to(*request);")
    return "\n  ".join([*before, f"const int code = {call};",
                        f"if (code == MPI_SUCCESS) {{ {' '.join(if_made)} }}", finish(function, "code")])


def finish(function, call):
    return {"": f"set_error(ierror, {call});", "nothing": f"{call};"}.get(function.result,
                                                                          f"return {call};")


def descriptor_body(function, plain_name):
    """Turns each descriptor into an address, and calls the plain form."""
    arguments = function.arguments
    steps = []
    passed = {"ierror": "&code"}
    for position, buffer in enumerate(arguments):
        if buffer.kind not in BUFFERS:
            continue
        given = [f"*{buffer.name}"]
        if buffer.kind in ("message", "buffer"):
            given.append("Access::kWrite" if buffer.is_written else "Access::kRead")
        if buffer.kind in ("message", "buffer") or "epoch" in function.marks:
            steps.append(f"arrays.require_trusted(*{buffer.name});")
        if buffer.kind == "message":
            for argument in arguments[position + 1:position + 3]:
                steps.append(f"auto own_{argument.name} = *{argument.name};")
                given.append(f"own_{argument.name}")
                passed[argument.name] = f"&own_{argument.name}"
            if buffer.is_written and function.name in ("MPI_Recv", "MPI_Mrecv", "MPI_Sendrecv"):
                steps.append(f"Arrays::limit_to(*{buffer.name}, {', '.join(given[2:])});")
            given.append(has_a_peer(function, buffer))
        steps.append(f"void* {buffer.name}_address = arrays.{buffer.kind}({', '.join(given)});")
        passed[buffer.name] = f"{buffer.name}_address"
    call = f"{plain_name}({', '.join(passed.get(name, name) for _, name in parameters(function))});"
    request = "request" if function.keeps_buffers else "nullptr"
    return "\n    ".join([
        f"set_error(ierror, Arrays::run({{{refusable(function)}, Lifetime::{lifetime(function)}, {request}}}, "
        "[&](Arrays& arrays) {", *steps, "int code = MPI_SUCCESS;", call, "return code;", "}));"])


def definition(function, names, body, with_descriptors=False):
    first, *others = names
    yield f"{head(first, function, with_descriptors)} {{\n  {body}\n}}"
    for name in others:
        yield f'[[gnu::alias("{first}")]] decltype({first}) {name};'


def old_names(name):
    """The spellings of different compilers, each with its profiling name."""
    return [prefix + spelling for prefix, spelling in
            [*((prefix, name.lower() + end) for prefix in ("", "p") for end in ("_", "", "__")),
             ("", name.upper()), ("P", name.upper())]]


def entry_points_of(function):
    old_name = f"{function.name.lower()}_"
    if not function.is_declared:
        yield prototype(function)
    if function.in_old_interfaces:
        names = old_names(function.name)
        if any(argument.name == "baseptr" for argument in function.arguments):
            names += old_names(f"{function.name}_cptr")
        yield from definition(function, names, plain_body(function))
        if function.needs_descriptors:  # through the old name, which a profiling tool may have taken
            for name in old_name, f"p{old_name}":
                names = [f"{name}fts{end}" for end in ("_", "", "__")]
                yield from definition(function, names, descriptor_body(function, name), True)
    if not function.in_f08:
        return
    names = [f"{name}_" for name in function.f08_symbols()]
    if not function.buffers:
        yield from definition(function, names, plain_body(function))
        return
    plain_name = f"plain_{function.row_name.lower()}"
    yield f"static {head(plain_name, function)} {{\n  {plain_body(function)}\n}}"
    yield from definition(function, names, descriptor_body(function, plain_name), True)


def predefined_callbacks():
    for owner in ("", "COMM_", "TYPE_", "WIN_"):
        for name, target in (("DUP_FN", "copy_attribute" if owner else "copy_integer_attribute"),
                             ("NULL_COPY_FN", "copy_no_attribute"),
                             ("NULL_DELETE_FN", "delete_nothing")):
            count = 5 if name == "NULL_DELETE_FN" else 7
            declarations = ", ".join(f"void* a{index}" for index in range(count))
            passed = ", ".join(f"AnyPointer(a{index})" for index in range(count))
            yield f"#undef MPI_{owner}{name}"
            for spelling in old_names(f"MPI_{owner}{name}"):
                yield f"void {spelling}({declarations}) {{ by_hand::{target}({passed}); }}"
    yield "#undef MPI_CONVERSION_FN_NULL"
    for spelling in old_names("MPI_CONVERSION_FN_NULL"):
        yield f"void {spelling}() {{}}"


def place_in_table(function: Function, buffer: Argument) -> str:
    may_be_spared = "collective" in function.marks or buffer.kind == "storage"
    mark = "" if not buffer.is_written else "s" if may_be_spared else "w"
    return f"{function.arguments.index(buffer) + 1}{mark}"


def call_table():
    """compiling/inspect.awk explains it. MPI_Ibsend is done with its buffer when it returns."""
    lines = []
    for function in functions():
        if "c" in function.marks:
            continue
        places = " ".join(place_in_table(function, buffer) for buffer in function.buffers
                          if function.needs_descriptors or "epoch" in function.marks)
        use = "keeps" if function.keeps_buffers and function.name != "MPI_Ibsend" else "uses"
        if lifetime(function) == "kStorage":
            use = "holds"
        if sends_a_copy(function) and not function.buffers[0].is_written:
            use = "copies"
        names = [function.f08_name(profiling) for profiling in (False, True)]
        if function.in_old_interfaces:
            names += [f"{prefix}{function.name}{end}" for prefix in ("", "P") for end in ("", "_fts")]
        lines += [f"{len(function.arguments) + 1} {name.lower()} {use} {places}\n" for name in names]
    return "".join(lines)


def source():
    return "\n".join([
        "// Generated from src/mpi/interface/functions.txt.", "#include <bit>",
        *(f'#include "fortran/{name}.h"' for name in
          ("arguments", "arrays", "buffer_use", "by_hand", "freed_buffers", "packing", "send_copy")),
        '#pragma GCC diagnostic ignored "-Wunused-parameter"', "using namespace sluice::fortran;",
        "#pragma GCC visibility push(default)", 'extern "C" {',
        *(text for function in functions() for text in entry_points_of(function)),
        *predefined_callbacks(), "}", ""])
