# How does an app give up beforehand?

[No protocol](bugs/give-up-mutes-member.md) can pass a missing message for an app that has not agreed to it. But a server or a bot has nobody to ask, and
polling `Status.Missing` does not work for an app that runs for seconds at a time. So `GiveUpAfter` is stored with the channel. It is off by default, because it trades order for progress.

| Which time? | Verdict |
| --- | --- |
| Time with a link, added up as a search's is | Our first plan. An app that names an hour and runs for 10 s an hour would wait 15 days. Counting also takes a timer each second, and a write every two. |
| The wall clock alone | A phone that wakes after the time would give up at once, beside a holder. A clock that is set forward would decide. |
| **The wall clock, and then one more search** | One write for each ID. A wrong clock can only bring forward the giving up of what nobody in reach holds, which is reported. |

- IDs lapse from the lowest. Given up before a lower one, an ID would leave its ancestors parked.
- An ID whose holder is known and cannot be reached lapses too. Retention does not give those up, but they are in `Status.Missing`, and the app asked for a bound.
- It does not end a recovery's wait for absent members, as `GiveUp` does. They are not missing, and that wait protects the order of the app's own messages.

`lab/sim/lapse_test.go` has the seeded tests. On real nodes, in one run each: with 15 s a member went on 18 s after the report (`expired_last_copy_is_reported`), and
with 30 s a phone that ran for 9 s in every 15 passed the gap in its third run (`give_up_after_a_time`).
