# 6.50 A member behind a lost tail refutes the record that proves the loss

The last entries were deleted, and only a member record showed that they had been applied. A member that believed that record fetched them, and polled the position above them.
That 404 was a valid vacancy, so the member's record said that it had seen the tail. A second member took that for a refutation of the first record, and served the older state.

`TestRecordRemainsWitnessAfterWipeOfItsMember` showed it in 1 of 500 seeds, and in 4 of 500 after an unrelated change of the schedule.

**Fix.** A member reports a vacancy only once it has every entry below it. That test then passed 600 seeds.

**Test.** `TestMemberBehindMissingEntryRefutesNoRecord`, which failed in 40 of 40 seeds.
