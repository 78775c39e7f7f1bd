# Each short wake asked dead mirrors first

- **Found by** a tester, which was a model. Each dead mirror added 1.1 s to every `Sync`, and 3 to 6 of 16 phones got nothing in eight runs of 2 s.
- **Cause.** A stored guide ended only when a keeper sent another, and a seat with no mirrors sends none.
- **Fix.** The phone drops the stored mirrors once one of them has not answered at all. A seat's stream names any that there are. Only the first run is now slow, at 1.3 s.
- **Tests.** `TestAPhoneForgetsStoredMirrorsThatDoNotAnswer`, and the case `short_wakes/stored_guide_outlives_its_mirrors`.
