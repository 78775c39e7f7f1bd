# What does a phone owe its keepers?

**The problem.** [Pushes by device](push-devices.md) were followed by eleven fixes for single orders of calls, and three of those bred a further bug.
The phone worked out its debt from flags that were stored at three times: with the app's call, before the offer, and after it.

**The rule.** The settings give one *wish*: an endpoint or none, muted or not. A change of it is stored in the same write as the note that it is owed, and is offered only after that write.
The note goes when the keepers take the latest wish. That ended the write before each offer, and the flag `may_be_muted`.

| Option | Verdict |
| --- | --- |
| Store nothing of the keepers' state, and tell them at each start | Argued. A paused channel would cost data at every start. |
| Take back a call that the disk refuses | Argued. Today it takes effect once there is room, so that would lose pushes. |
| Have an end wait for the disk too | Argued. A subscriber could not leave a channel to make room. |
| **Offer only what is stored, or an end** | Built. |

`TestKeepersPushAsTheAppHasLastAsked` draws 60 steps: good and refused endpoints, pauses, departures, joins, calls that give up early, full disks, kills, sleep and lost networks.
It knows from the calls alone where a push must go. All its runs are simulated. The old code fails 12 of 300 seeds, and the new one none of 1,200.
It also found that a `Leave` with no keepers in sight, and a join before its end, brought the endpoint back. A leaver's subscription now becomes an end at once.

## Silence against pushes

A phone pauses a channel, goes offline, and is closed. A second does the same, but resumes first. If both are opened asleep and send nothing, keepers see no difference,
and must push both or neither. So one of four things has to give.

| What gives | Verdict |
| --- | --- |
| A paused channel gets no push | It is how an app mutes. |
| `Resume` succeeds offline | Released apps rely on it. |
| A node that is opened asleep sends nothing | Built at first. It is a released promise, and no call of the app can avoid the breach. |
| **Pushes are back as soon as the network is** | They come back at the next wake, with what was missed in the last hour, or at the `Subscribe` that apps make at each start. |

Within one run the same conflict is settled the other way. A `Resume` is the app's own call, and goes on although the node sleeps.

## A lost folder against a second device

A phone subscribes and sleeps. A new folder with its key then leaves, or sets an empty endpoint. If the phone lives, the next message must be pushed to it. If it was wiped, that must not be.
A sleeping phone and a wiped one both send nothing, and the new folder knows of neither. So nobody can tell the two apart before that push, and no rule is right for both.

| Option | Verdict |
| --- | --- |
| The end is for the whole key | Built at first, for an empty endpoint. It loses a living phone's pushes, and nothing tells its user. |
| Go by the caller's address | Argued. Two devices share one at home, and one device has many. |
| Push once more, and end the subscription unless a visit follows | Argued. The lost folder is still pushed, and an app that only shows its pushes loses the rest. |
| **A device ends only its own** | Built. The needless pushes go to an app that is gone, until the gateway says so or for 90 days. |
| Spare a device that went to sleep with a goodbye | Argued. It would pass the cases, which kill the lost phone. But systems kill living apps, and an app sleeps before it is removed. |
| End all, and bring back a device that shows itself | Argued. A phone that wakes only for pushes never shows itself. |
| Spare the others only after `NewDevice` | Argued. A second device that joins by an invite never makes that call. |
| **The app says which it means** | Built beside it: `UnsubscribeAll`. It is owed across restarts, refusals and a discard. It replaces the special case of the 17th device. |

The tests show the conflict too. In `TestEachDeviceOfAKeyHasItsOwnPushes/it_begins_with_an_end` and in the first form of `TestAnEndForTheKeyNeedsNoClockWhileItsCallWaits`,
Bob sleeps, a new tablet sets an empty endpoint, and Ann writes. One demands a push and the other none, and only the tablet's clock differs.
So an app of bd7c819 that relies on the empty endpoint after a reinstall must change that call.

## An offline end at keepers of bd7c819

One real run each, with a restart before the network came back: an empty endpoint and a `Leave` reached them. A `Discard` did not, and neither did that of a phone of bd7c819, whose docs say so.
Those keepers want proof of the channel's secret, which a discard deletes. By the code, the same holds for a `Leave` that has given them up. Such an end is offered until they are upgraded.
