# mpifort compiled text that lay beyond the end of a line

**Found by.** A tester who tried to break the fix of [fortran-edited-copy-finds-other-files](fortran-edited-copy-finds-other-files.md).

**How it showed.** With `-Wno-line-truncation`, a statement after column 132 of a line in free form was run, if the line had a call that `mpifort` edits.

**Cause.** The edit breaks the line, which brought the rest within the margin.

**Fix.** A statement in free form with code beyond the margin is not edited.

**Test.** `languages.fortran.EditedSources.text_beyond_the_margin_stays_unread`.

**Cost.** Such a call is not mended. Without that option, its line is an error anyway.

**What failed on the way.** Nothing.

**Review.** A tester ran a call that needs an edit with a sequence number after column 72 in fixed form, with a comment that passes column 132, and beyond column 140
under `-ffree-line-length-none`, `-0` and `-300`. All gave the right elements.
