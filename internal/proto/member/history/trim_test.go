package history

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

func TestTrimmerLeavesEachEntryTimeToBeRead(t *testing.T) {
	var trimmer Trimmer
	const gap = 70 * time.Millisecond
	arrival := func(index uint64) mono.Time { return mono.Time(0).Add(time.Duration(index) * gap) }
	for end := uint64(1); end < 200; end++ {
		upTo := trimmer.Hold(arrival(end), end, nil).UpTo
		if age := arrival(end).Sub(arrival(upTo)); upTo > 0 && age < ReadingTime || age > 2*(ReadingTime+gap) {
			t.Fatalf("entry %d may go after %v", upTo, age)
		}
	}
	// In the silence that follows, it asks to be called until everything may go.
	now, upTo := arrival(200), uint64(0)
	for wait, more := trimmer.Wait(200, 0); more; wait, more = trimmer.Wait(200, 0) {
		now = now.Add(wait)
		upTo = trimmer.Hold(now, 200, nil).UpTo
	}
	if wait, more := trimmer.Wait(200, 365*24*time.Hour); upTo != 200 || !more || wait != rarestTrim {
		t.Fatalf("up to %d may go, and with an age limit it looks again after %v", upTo, wait)
	}
}

func TestTrimmerKeepsWhatAnUnconfirmedMessageCites(t *testing.T) {
	var trimmer Trimmer
	question, other := wire.ID{Height: 1}, wire.ID{Height: 7}
	answer := &wire.Message{ID: wire.ID{Height: 2}, Deps: []wire.ID{question}}
	next := &wire.Message{ID: wire.ID{Height: 8}, Deps: []wire.ID{answer.ID, other}}
	if keep := trimmer.Hold(0, 5, []*wire.Message{answer, next}).Keep; !slices.Equal(keep, []wire.ID{question, other}) {
		t.Fatalf("it keeps %v", keep)
	}
	if trimmer.Confirmed(other) || !trimmer.Confirmed(answer.ID) || trimmer.Hold(0, 5, nil).Keep != nil {
		t.Fatal("only the answer's confirmation should release the question")
	}
}

func TestTrimmerSparesAMessageForABoundedTime(t *testing.T) {
	var trimmer Trimmer
	id, end := wire.ID{Height: 1}, mono.Time(0).Add(spareFor)
	trimmer.Spare(0, []wire.ID{id})
	keep := trimmer.Hold(end-1, 0, nil).Keep
	if _, more := trimmer.Wait(0, 0); !slices.Equal(keep, []wire.ID{id}) || !more || trimmer.Hold(end, 0, nil).Keep != nil {
		t.Fatalf("it keeps %v, and looks again: %v", keep, more)
	}
}

func TestTrimmerTakesReceiptsForAllHeadsAsProof(t *testing.T) {
	var trimmer Trimmer
	left, right, later := wire.ID{Height: 8}, wire.ID{Height: 9}, wire.ID{Height: 20}
	heads := []wire.ID{left, right}
	if !slices.Equal(trimmer.Prove(0, 10, heads), heads) || trimmer.Prove(0, 30, []wire.ID{later}) != nil {
		t.Fatal("it should pin the first heads, and no more until they are confirmed")
	}
	if trimmer.Confirmed(later) || trimmer.Confirmed(left) || trimmer.Confirmed(left) || trimmer.Proven() != 0 {
		t.Fatal("one head of two proves nothing")
	}
	if !trimmer.Confirmed(right) || trimmer.Proven() != 10 {
		t.Fatal("both heads prove the log as it was when they were pinned")
	}
	if len(trimmer.Prove(0, 30, []wire.ID{later})) != 1 || !trimmer.Confirmed(later) || trimmer.Proven() != 30 {
		t.Fatal("the next proof did not follow")
	}
}

func TestProofThatNobodyAnswersGivesWayToALaterOne(t *testing.T) {
	var trimmer Trimmer
	old, later := []wire.ID{{Height: 8}}, []wire.ID{{Height: 20}}
	trimmer.Prove(0, 10, old)
	now := mono.Time(0).Add(2 * proveEvery)
	if trimmer.Prove(now, 10, old) != nil || trimmer.Prove(now-1, 30, later) != nil {
		t.Fatal("it starts again too soon, or for the same log")
	}
	if trimmer.Prove(now, 30, later) == nil || trimmer.Prove(now.Add(2*proveEvery), 40, old) != nil {
		t.Fatal("the later proof should begin, and get longer than the first")
	}
	if trimmer.Confirmed(old[0]) || !trimmer.Confirmed(later[0]) || trimmer.Proven() != 30 {
		t.Fatalf("%d entries are proven", trimmer.Proven())
	}
}
