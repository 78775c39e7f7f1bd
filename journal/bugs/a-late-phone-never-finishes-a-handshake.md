# A phone that was always over 2 s late got nothing from its keepers

- **Found by** the run of 400,000 phones, where 9,810 were counted as never having joined. All were on 17 machines. On the two that we looked at, packets waited 2 to 13 s.
  A local run showed the mechanism by accident, when other work starved the phones' process: each phone made 24 hellos, and read 2.5 welcomes.
- **Cause.** A node takes a timer that is 2 s late for a freeze. It then ended its sessions and dropped its hellos, since its address may have changed. The welcomes lay unread in its socket, and no longer matched a hello.
  The new hellos' welcomes met the same fate. Each turn also cost the phone's starved machine and each keeper a full handshake.
- **Fix.** Only the first pause ends the sessions. After another within 20 s the phone compares with its keepers again, in the sessions that it has. A hello also lives longer by four times the node's lag.
  A sleep of the whole machine, `Wake` and a change of network still end the sessions.
- **Test.** In `TestAPhoneThatIsAlwaysSecondsLateStillGetsItsMessages` a phone runs once in 3 s or 12 s. It had begun 42 and 45 handshakes with three keepers, and had no message.
- **What remains.** Such a phone gets its messages, but does not call itself synced while the pauses go on, since each look is older than the last pause.
