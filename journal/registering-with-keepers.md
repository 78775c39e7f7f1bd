# Why did a wake take two seconds?

## The problem

In `bench/scenarios/wakes.toml`, 150 phones in 20 small channels wake, sync and sleep. The p99 of a wake was 0.25 s at bd7c819, and 2.0 s at aa13b6f9.

A simulated run of one seed named the cause. All 128 links that a phone opened before its visit's 20 s were over came from one need, `Untold`:
"a member may not have heard of the fleet". Such a member cannot find the keepers, so the others link to it to tell it. `Sync` waits for that try, which lasts
1.5 s and eight round trips, and the member that it looks for is usually asleep.

Phones could already ask the keepers who has the fleet. That helped little, for two reasons:

- A keeper learned that a member has the fleet only from a link, and most phones only make calls. The keepers could not vouch in half of their 9,885 answers.
- A phone asked only after it had linked.

## The options

| Option | Result |
| --- | --- |
| Let `Sync` return without waiting for the try | Not built. A phone that sleeps as soon as `Sync` returns would never tell anybody, and the channel would stay split. |
| Have a keeper infer it from any call | Not built. A call shows the caller's key, but the membership list is by member ID, which also depends on the device and the folder. Adding those to every call would make each wake larger. |
| A first trial: the member sends its ID once, and asks before it links | A p99 of 276, 250 and 281 ms (real). But the keeper believed any ID, so one member could stop all the others from telling a third. |
| **The member sends its device and folder number once, and asks before it links** | Below |

In the chosen design the keeper works the ID out from the key that the session has proved, exactly as a link's handshake does. There is no ID to check, so none can be forged.

Three more things differ from the trial:

- A registration counts only when two keepers say that they have taken it. A keeper of aa13b6f9 ignores the new fields and says nothing, so the member registers again in each wake until the fleet is upgraded.
  The trial counted any answer, so a phone that was upgraded before its keepers would never have registered. `Sync` does not wait for a registration.
- A member registers again when one of its keepers is replaced.
- A visit does not ask while the need is backing off. In the trial, one member that had vanished cost all the others a further round trip in every wake, for good.

## What it gained by itself

Real, `skein-lab run bench/scenarios/wakes.toml --seed N` on three cores of a shared machine, with the two versions alternating. The new one is aa13b6f9 with only this change to the protocol.
Every promise held in all six runs.

| Seeds 1 / 2 / 3 | aa13b6f9 | With registration |
| --- | --- | --- |
| A wake's p99, ms | 2,036 / 2,040 / 1,532 | **259 / 246 / 248** |
| The longest wake, ms | 2,102 / 2,103 / 2,115 | 390 / 334 / 280 |
| A wake's median, ms | 97 / 83 / 96 | 90 / 78 / 94 |
| KB for a wake, beyond its messages | 7.7 / 7.1 / 3.9 | 3.5 / 2.9 / 2.8 |

## What is left

Keepers do not copy registrations from each other, and store them with a delay. If two keepers lose one, the other members link for that member as they did before, ever more rarely. That costs time and never a message.
