# What a failed attempt had half written filled the disk for good

**Found by.** An independent tester of the checkpoints.

**How it showed.** After a first checkpoint that was too large, every restore failed for lack of room, even with `FRESH=1`. Half a copy in the shared
folder kept all later ones out.

**Cause.** The restore wrote its ledger before it removed anything, and nobody removed half copies.

**Fix.** Drafts, and what the user has discarded, go before anything is written. Half copies in the shared folder go once the restore has succeeded.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `a_first_draft_that_has_filled_the_disk_goes`, `drafts_go_before_anything_needs_room` and
`half_a_copy_in_the_shared_folder_goes`.
