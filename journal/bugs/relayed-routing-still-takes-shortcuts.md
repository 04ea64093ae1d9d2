# `--routing relayed` did not turn shortcuts off

**Found by** an independent study of recoveries on 500 machines. With that option a collector still had 499 links, although the option is for jobs that are short of connections.

**Cause.** Shortcuts came later than the option, and never looked at it.

**Fix.** `CreditLimits::for_job` lets such a job offer none. Heavy pairs keep their few direct links, as before. The simulator still draws shortcuts with relays, since that is how its small jobs get a grid.

**Test.** `Shortcut.AJobThatAsksForRelaysGetsNone`, whose control with the default routing gets all 36.
