// Package feed lets one node read a channel's log from another, in the order in which that holder has logged it.
//
// A log is in causal order, so the reader delivers each bundle as it arrives and parks nothing. Keepers and awake phones
// answer the same request with the same [Server]. Phones and sibling keepers read with the same [Reader].
//
// # Positions
//
// The reader's own log is its position. A [Request] names the last few bundles that the reader has logged, and its
// greatest height. The server looks those up in its index, and sends the stored bytes of all that follows. So the position
// is on disk exactly when the bundles are, it works at any holder, and it never passes a bundle that is not stored. Two
// things are stored beside the log, so that short wakes add up byte for byte: the start of a long bundle, and the
// [Positions] of reads that have so far brought nothing new.
//
// A position says where to read, and never what is true. Two holders may order concurrent bundles differently, so a read
// can begin too late. The reader then finds a gap, or still lacks one of the holder's heads. It asks again, naming that
// ID and some landmarks of its own log. The server then goes back through its log, and sends exactly the branches that are
// lacking. That is a repair. It remembers the cites of the records that it has parsed, so further repairs cost next to nothing.
//
// # Slices
//
// Where one holder is too slow, the reader cuts its backlog at heights, and reads those slices from several holders at once.
//
// # The stream
//
// The answer is a stream of frames, which package transfer moves at the reader's pace. At a keeper it stands at the end of
// the log, and brings each new bundle once that is on disk.
package feed
