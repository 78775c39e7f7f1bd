# A start from now covered later messages, in four more ways

- **Found by** a model acting as tester, at 00d65edb (`cases/from_now/budget_trim_hides_nothing.py`).
- **How it showed** (real). After an offline join from now, Bob lacked messages that were written since, for good. `Sync` succeeded and nothing was reported. He lacked 30 of 60 if his first neighbour had trimmed by a disk budget, 4 of 5 if it had joined from now a second later (`from_now/neighbours_later_start_hides_nothing`), 44 of 60 if it had joined later and passed a gap (`from_now/newcomers_gap_is_filled_or_reported`), and 16-19 of 20 if either clock was set (`from_now/clock_step_hides_nothing`).
- **Cause.** [The first fix](from-now-until-first-contact.md) had bred two bugs already, so its rule was wrong: the source inferred the age of its past from its present limits and its way of joining, and believed the wall clock.
- **Fix.** A source vouches only for what it has seen. The store notes, by the clock that nobody sets, when the last trimmed entry had arrived and when it last skipped anything. After a start it takes both to be that moment. Entries are dated through their segments, whose dates move when the clock is set. The joiner takes the longer of the times that its two clocks give. If a source vouches for nothing, the joiner asks up to two more before it skips nothing.
- **Test.** Seen to fail before: `TestASourceVouchesOnlyForAPastThatItCanDate` in its three forms, and the two forms with clocks of `TestFromNowMeansFromTheJoinAndNotTheFirstContact`.
- **Cost,** by the code. A source that has restarted since the join, and has no entry from before it, vouches for nothing if it has ever trimmed. The newcomer then fetches what history there is.
- **Left.** A clock that is set while the machine is off cannot be told from time that has passed, and a step of under 2 s at the source goes unnoticed.
