package piece_test

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/unmet"
)

func noise(size int, seed byte) []byte {
	raw := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(raw)
	return raw
}

// One cutter and the pool of assemblies serve all cases, so bytes left from an earlier one would show.
func TestAnyKPiecesRebuildTheBundle(t *testing.T) {
	var cutter piece.Cutter
	edges := []int{1, 7, 9, piece.MaxLen, piece.MaxLen + 1, 8 * piece.MaxLen, 8*piece.MaxLen + 1, wire.MaxBundle}
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.OneOf(rapid.SampledFrom(edges), rapid.IntRange(1, wire.MaxBundle)).Draw(t, "size")
		shape := piece.Shape{Size: size, Striped: rapid.Bool().Draw(t, "striped")}
		if !shape.Valid() || shape.Len() > piece.MaxLen || shape.N() <= shape.K() {
			t.Fatalf("%+v has %d of %d pieces of %d bytes", shape, shape.K(), shape.N(), shape.Len())
		}
		raw, a := noise(size, rapid.Byte().Draw(t, "seed")), piece.NewAssembly(shape)
		defer a.Release()
		for i, index := range rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "order"), 0)).Perm(shape.N()) {
			data := cutter.Piece(raw, shape.Striped, index)
			if len(data) != shape.Len() || a.Add(index, data) != (i < shape.K()) || a.Add(index, data) {
				t.Fatalf("piece %d, the %dth, has %d bytes, or is wrongly taken or refused", index, i, len(data))
			}
		}
		if a.Short() != 0 || a.Have().Len() != shape.K() || !bytes.Equal(a.Bytes(), raw) {
			t.Fatal("the pieces rebuild something else")
		}
	})
}

// Members with different versions of the coder must cut the same parity.
func TestParityIsFixed(t *testing.T) {
	var cutter piece.Cutter
	var got []byte
	for index := range piece.Stripes {
		got = append(got, cutter.Piece(noise(5000, 1), true, index)[:2]...)
	}
	if want := "6ae62e7a00c826fc5f29cd3e1196e12938141d15a734e09d6ab99933d108402a"; hex.EncodeToString(got) != want {
		t.Errorf("the stripes are %x", got)
	}
}

func TestCuttingAndCollectingAllocateNothing(t *testing.T) {
	var cutter piece.Cutter
	raw := noise(3000, 1)
	a := piece.NewAssembly(piece.Shape{Size: len(raw), Striped: true})
	index := 0
	if allocations := testing.AllocsPerRun(100, func() {
		a.Add(index, cutter.Piece(raw, true, index))
		index = (index + 5) % piece.Stripes
	}); allocations > 0 {
		t.Errorf("%v allocations a piece", allocations)
	}
}

func FuzzFalsePieces(f *testing.F) {
	f.Add(3000, true, []byte{15, 3, 3, 9, 0, 1, 8, 12, 7})
	f.Add(wire.MaxBundle, false, noise(1000, 1))
	f.Fuzz(func(t *testing.T, size int, striped bool, indexes []byte) {
		shape := piece.Shape{Size: size, Striped: striped}
		if !shape.Valid() {
			return
		}
		a := piece.NewAssembly(shape)
		defer a.Release()
		for _, index := range indexes {
			a.Add(int(index)%shape.N(), noise(shape.Len(), index))
		}
		if a.Short() == 0 && len(a.Bytes()) != size {
			t.Errorf("%d bytes, not %d", len(a.Bytes()), size)
		}
	})
}

func TestEnoughPiecesRebuildNearlyEveryBundle(t *testing.T) {
	rng, worst := rand.New(rand.NewPCG(1, 2)), 0
	defer func() {
		unmet.Bound(t, worst <= 50, "%d of 5,000 small bundles need a repair, want at most 1%%", worst)
	}()
	for _, size := range []int{1200, 3 * piece.MaxLen, 8 * piece.MaxLen, wire.MaxBundle} {
		for _, loss := range []piece.Loss{1, 6, 13} {
			shape := piece.Shape{Size: size, Striped: true}
			failures := func(sent int) (failed int) {
				for range 5000 {
					arrived := 0
					for range sent {
						arrived += min(1, rng.IntN(piece.LossUnits)/int(loss))
					}
					if arrived < shape.K() {
						failed++
					}
				}
				return failed
			}
			enough := shape.Enough(loss)
			failed := failures(enough)
			if failed > 50+70*(3/shape.K()) || failures(enough-1) < 20 {
				t.Errorf("%d pieces are too few or too many for %d bytes at a loss of %d", enough, size, loss)
			}
			worst = max(worst, failed)
		}
	}
}
