# An author uploaded a long outbox many times

- **Found by** a tester, which was a model: an author sent 356 MB for 26 MB of its own messages.
- **Causes.** A long page goes to one keeper, whose siblings copied it only after half a second. By then the author had uploaded it to a second keeper. A page over the author's limit was dropped after its upload.
  And after 20 s the author linked, and each keeper and each neighbour fetched the rest of the outbox from it.
- **Fix.** A keeper passes a long deposit to its siblings at once. Deposits keep to the author's limit. An author does not link for having stayed awake while it uploads what it wrote before the wake.
- **Result** (real). For 13 MB, an author sends 16 MB in place of 58 to 297 MB. In a simulated test, a long deposit is kept after 90 ms in place of 585 ms.
- **Test.** `TestALongOutboxIsUploadedOnce` fails without any one of the three.
- **Cost.** The outbox leaves at the author's limit of 400 KB/s, so 13 MB take 34 s where the uplink is free, and took 29 s.
- **Still open.** An author that has links for another reason is fetched from by all. In the last real run one author of four sent 194 MB. The same test marks that as an expected failure.
- **What it uncovered.** With messages kept sooner, `TestAClientWhoseDownloadStallsIsNotSynced` failed. A follower whose feed stopped in the middle of a bundle began to count its 3 s only at its next tick, up to a second later. It now counts from the last bytes.
