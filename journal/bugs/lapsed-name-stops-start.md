# A node would not start while its advertised name had lapsed

- **Found by** a model that tried faults reported by users of similar systems, at a80de10. Case `connectivity/lapsed_name_allows_start`.
- **Cause.** "No such name" was taken for a typing mistake at every start. A running node carried on through the same answer.
- **Fix.** It is an error only in a folder where no node has run. Later the node starts, warns, and looks the name up again. That also covers a record that is parked at 0.0.0.0, which used to stop the start and, in a running node, gave no warning.
- **Test.** `TestAnAdvertisedNameThatHasLapsedStopsOnlyTheFirstStart`.
