package past

import (
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

func reopened(t *testing.T, data []byte) skipState {
	t.Helper()
	v, ok := ParseSkipState(data, false)
	if !ok {
		t.Fatal("the file does not parse")
	}
	return v
}

func TestEachGapKeepsItsReasonOverARestart(t *testing.T) {
	var v skipState
	reasons := map[wire.ID]Reason{}
	for i := range 3 * (MaxGaps + 10) { // more of each kind than a status lists
		id, reason := wire.ID{Height: uint64(1 + i)}, []Reason{Automatic, Declined, Unspread}[i%3]
		v.Add(SkipMarker{Gaps: []wire.ID{id}, Reason: reason})
		reasons[id] = reason
	}
	got := reopened(t, v.Append(nil))
	for id, want := range reasons {
		if !got.GivenUp(id) || got.Reason(id) != want {
			t.Fatalf("gap %d has reason %d, want %d", id.Height, got.Reason(id), want)
		}
	}
	if want := uint64(len(reasons)) - 1; got.AutomaticUnder != want || v.AutomaticUnder != want {
		t.Errorf("AutomaticUnder is %d before and %d after the restart, want %d", v.AutomaticUnder, got.AutomaticUnder, want)
	}
}

// The file is laid out as aa13b6f9 writes it: it marks only unspread gaps, and does so after the gaps' own entries.
func TestAGapWithNoStoredReasonIsAutomatic(t *testing.T) {
	plain, followed, unspreadGap := wire.ID{Height: 5}, wire.ID{Height: 7}, wire.ID{Height: 9}
	file := wire.AppendIDs([]byte{8, 8, 0, 3, 10, 10}, []wire.ID{plain, followed, unspreadGap})
	file = append(wire.AppendID(file, plain), 3)
	file = append(wire.AppendID(file, followed), 4)
	file = append(wire.AppendID(file, unspreadGap), 3)
	file = append(wire.AppendID(file, unspreadGap), 0x81)
	v := reopened(t, file)
	if v.Reason(plain) != Automatic || v.Reason(followed) != Automatic || v.Reason(unspreadGap) != Unspread || v.AutomaticUnder != 8 {
		t.Errorf("the reasons are %v, and AutomaticUnder is %d", v.reasons, v.AutomaticUnder)
	}
	if len(v.Gaps) != 3 || v.IDs[followed] != cited || v.Floor != 8 {
		t.Errorf("the rest has changed: %+v", v)
	}
}

func TestAGapThatIsShedLeavesNoReason(t *testing.T) {
	var v skipState
	for i := range 2 * MaxSkipped {
		v.Add(SkipMarker{Gaps: []wire.ID{{Height: uint64(1 + i)}}, Reason: Declined})
	}
	if len(v.reasons) != len(v.IDs) {
		t.Errorf("it has %d reasons for %d gaps", len(v.reasons), len(v.IDs))
	}
}
