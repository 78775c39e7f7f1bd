# Whose is a subscription, and when does it end?

**The problem.** At bd7c819 a subscription went by key, so one device's ended another's. Its end lived in the channel's settings, so a discard lost it, and a pause told nobody.
Keepers of that release send rows back to back, so a row cannot grow, and they compare tables by digest.

## The first attempt, which was held back

It kept a row for each device beside the key's old row, and treated a pause as an end. A sleeping node tried for 10 s after each call. It passed 15 of the 16 cases on pushes,
but a model that tested it found six faults that bd7c819 does not have. Each failed 3 of 3 runs on real nodes. Another model found the last two.

| Case | What went wrong | Now |
| --- | --- | --- |
| `format5_upgrade_revives_ended_subscription` | Old keepers took the end for the key's row only, and the device's row lived on | One row, which old keepers copy whole |
| `format5_pause_ends_other_devices_pushes` | A pause ended the key's row, whoever's it was | A pause is a flag, and goes by a call that old keepers refuse |
| `subscriptions/offline_resume_brings_pushes_back` | After its 10 s, nothing woke the phone again | A resume is paid even asleep |
| `leaving/leaver_opened_asleep_is_silent` | The 10 s began at each start | They belong to the app's call |
| `reinstall_keeps_old_endpoint` | Nothing could end a lost folder's row | A new folder's empty endpoint does |
| `format5_upgrade_mutes_endpoint_with_query` | ntfy's parameters were refused at every gateway | They are dropped, at ntfy only |
| `subscriptions/offline_pause_ends_pushes` | A paused channel never wakes, so it never paid | It pays while the node is awake |
| `subscriptions/discard_ends_pushes_despite_kill` | The debt was written after `Discard` had returned | It is written before the channel is deleted |

It was also one large change. The gateway's errors, the back-off, the clock and the void flood do not depend on devices, and went in first this time.

## Telling devices apart

| Option | Verdict |
| --- | --- |
| A made-up key for each device | Argued. Old keepers would push authors their own messages, and nobody in an owned channel. |
| Rows by device beside the key's row | Built. Two rows for one word drift apart in a rolling upgrade, and the table doubles. |
| The device in the serial's low bits | Argued. A serial is a date, with about ten bits to spare. |
| **The device in the endpoint's fragment, and in an end's unused secret** | Built. Old keepers store the row unread, and no gateway is sent a fragment. Their table is each key's latest row, so new keepers keep a second digest of just those. |

A row with no mark is an old phone's. An upgraded phone names the sum of the endpoint that it had, which ends that row. Each keeper derives such ends from the rows alone, so all make the same.

**A reinstalled app looks just like a second device.** If it sets an empty endpoint before it has subscribed in any channel, it can only mean another folder's subscription, so that ends all the key's, as it did at bd7c819.
The price is that a second device which begins that way silences the first until that one next subscribes. Its `Leave` ends only its own, since a lost push is worse than a needless one.
So the variant `leave` of `reinstall_keeps_old_endpoint` fails, as it does at bd7c819. A reinstall with a new endpoint leaves the old one until the gateway says that it is gone, or for 90 days.

## When a sleeping node may speak

A sleeper must be silent, and a pause must stop pushes. A phone that is pushed too much wakes, and can then pay. One that is pushed too little never wakes.
So ends and pauses are tried during the app's call, for 2 s, and then only while awake. A resume is tried until it is through, every 15 s at the rarest, even by a node that was opened asleep.
The other ways to keep that promise are a `Resume` that fails offline, which breaks released apps, or pushes during a pause.

A model that tested this second design found eleven more faults. Most were [words that came late](bugs/late-words-on-pushes.md).
[A later decision](owed-wishes.md) took back a new folder's end for the whole key, and the resume of a node that is opened asleep.

## Recorded runs

`pushes_run.py` now has shared keys, failing endpoints, purges, pauses and clock steps. All runs are real, with ntfy, 30 channels and 10-20% loss, and had all five switched on. But the switch for pauses did nothing then, so none of these paused.

| Seeds | Further faults | Result |
| --- | --- | --- |
| 7101, 7102 | ntfy restarts | No push missed. The checker took a purge's void posts for altered ones, and was corrected. |
| 7201-7204, with a front in Python | As below | Two had pushes over a minute late, and redacted texts; two timed out. The front passed on about 20 posts a second from a queue of 1,024, so it became an nginx. |
| 7201-7206, 7208 | ntfy restarts; power cuts at all keepers; wipes and replacements | Four passed. 7205 found [a second fault with clocks](bugs/corrected-clock-drops-pushes.md). In 7208 one push took 47 s, where 45 are allowed: its endpoint or keepers were down nearly throughout. In 7204 the fleet got stuck in a replacement, and the run was stopped. |
| 7301-7310, and 7205 again | ntfy restarts | All passed. The ten owed 7,476 pushes, with a p99 of 12-24 s. |
