package piece

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"testing"
)

func TestCutterKeepsNothingThroughACollectionAndCutsTheSamePiecesAfterIt(t *testing.T) {
	raw := make([]byte, 5000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(raw)
	var c Cutter
	parity := Shape{Size: len(raw), Striped: true}.N() - 1
	want := bytes.Clone(c.Piece(raw, true, parity))
	runtime.GC()
	if c.last.Value() != nil {
		t.Error("the coded bundle is still in memory")
	}
	if !bytes.Equal(c.Piece(raw, true, parity), want) {
		t.Error("the piece has changed")
	}
}
