# A rolling restart stalled awake phones for 12 to 36 s

- **Found by** a tester, which was a model. It is in 0fe3b940 too.
- **How it showed** (real). The keepers were restarted in turn, as the manual says. Awake phones got nothing kept for 12 s, or 36 s at 20% loss, while both running keepers were healthy.
- **Cause.** A hello that came while a keeper was starting waited on its first socket. That front welcomed it, and the phone's later packets went to another front, which says nothing to a session that it lacks.
  The phone took that silence for overload, since the outage had raised its patience to 16 s. A second restart within a minute had the same effect.
- **Fix.** The keeper now closes its first socket when it makes the fronts, which a fix for gVisor had just brought. That leaves the cause in the phone, so a caller also repeats the session's hello with each probe of a long silence.
  A server that has the session drops it, and any other sends a different welcome. The caller then dials anew at once. The wire format is unchanged, so that works with earlier keepers.
- **Designs not built.** A reset packet would answer strangers, which keepers never do. Less patience after an outage would bring more handshakes to a keeper that is overloaded.
- **Cost.** One hello for each probe, which is every 4 s at length, while a session is silent beyond its plain deadline. A keeper that lacks the session makes two handshakes.
- **Tests.** `TestASessionThatItsServerLacksIsSoonReplacedEvenAfterAnOutage` takes 4 to 16 s without the fix, and under 2 s with it (simulated). In the case `keepers/rolling_restart_stalls_no_awake_phone`,
  the longest wait is 0.2 s with the new binding alone, and 0.7 to 1.2 s with the old binding and the repeated hello.
- **Another trigger.** If a NAT gave a phone another port, and its packets still reached the same front, that front dropped the hello too. It now answers with an empty welcome, and keeps the session.
  `TestACallerWhosePortHasChangedSoonDialsAgainEvenAfterAnOutage` takes 16 s without that. A session that has had only hellos stays silent, as a replay requires, so a port that changes within that one round trip still costs the long wait.
  `TestACallerWhosePortChangesAtItsWelcomeSoonDialsAgain` is expected to fail on that.
