# Two members never link at a round trip of 4.5 s (open)

- **Found by** a model acting as tester, at c127f9f. `cases/bugs/slow_pair_never_links.py` shows it on real nodes.
- **How it shows.** With no loss, the pair has no link after 90 s. At 0.5 s the message comes after 2 s. Nothing is lost: it stays saved, and neither is synced.
- **Likely cause,** from reading. Until a round trip is known a handshake lives for 4 s (`openingLife` in `mesh/dial.go`), and each new dial has fresh keys, so the answer always finds its handshake gone.
- **Not tried.** A life that grows with each failed dial.
