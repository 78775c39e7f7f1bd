# Skipped messages came with bundles that no new message needed

- **Found by** CI, in which `TestSkippingKeepsTheLogTheOutboxAndWhatWasPreviewed/packed_apart` failed once. It then passed 492 reruns.
- **How it showed.** Three messages that a skip had given up were in the log. The test usually read the log before they came. A copy that read it last, and printed every log's bundles, failed about once in 50 runs with 18 copies on three cores (real).
- **Causes.** The logs showed three ways in, and one fault of the test.
  1. A seat that packs only now and then cites its own last bundle, however old that is. It packed the skipper's own message, so the skipper fetched the old bundle and logged it.
  2. A read asked for a keeper's head although the skip had given that up.
  3. Under load two seats pack the same messages. The second bundle is new, so the skip's cut does not cover it. If it came whole, its skipped messages were logged. If it came abridged, they were fetched one by one.
  4. The test compared the records that had logged two messages. If two seats have packed the first previewed message, its neighbours can be logged by the other bundle, which is right.
- **Fix.** A packed bundle of the skipped history becomes a gap, unless a new message needs one of its messages. In any other bundle the skipped messages become gaps, and it is logged without them. No read or fetch asks for a skip's gap. The test now asks whether some bundle in the log packs the two messages together.
- **A wrong guess.** We first left the skipped texts out when the bundle was logged. A parked bundle is also unpacked before a gap takes effect, and that delivered them (1 of 545 runs). They are now left out before it is parked.
- **A further way in.** After that 1 of 1,480 runs still failed. A keeper that lagged had named a skipped lone message as its head. Such a message now becomes a gap too, if the cut names it by its date. Any other may be new, from a copy of its author's folder.
- **Tests.** The four in `internal/proto/keeper/skipbundles_test.go` fail without the fix.
- **Cost.** Such a bundle takes one more commit, and is downloaded twice if it also has other uses. `Status.Gaps` lists the further gaps.
