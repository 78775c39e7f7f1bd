# A relayed phone went on sending to an introducer that had died

- **Found by** a model acting as tester, at 366cc61.
- **How it showed.** One of two introducers was killed. A phone behind a symmetric NAT neither sent nor got messages for the 150 s watched, and showed neighbours, in 4 of 6 runs (real).
- **Cause.** The phone dialled through the other introducer, and the answer revived its dormant link. That kept the address of the old relay, so it worked one way, died, and was revived again before any handshake was due.
- **Fix.** A dormant relayed link takes the relay through which it is revived. A revival from the other end did so already.
- **Tests.** `TestARelayedLinkIsRevivedAtTheIntroducerThatAnswers` (simulated); case `connectivity/relayed_link_leaves_dead_introducer`.
- **Wrong guesses.** Three drafts of the test passed without the fix. In two the phone had links through both introducers, and in the third the others dialled it after 49 s. It now checks that no link comes up at the dead address.
- **Cost,** by the code and not measured. None in time or traffic.
