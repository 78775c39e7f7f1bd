package memdisk

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/skein/internal/store/disk"
)

// zone writes entries to both halves of a file, as a journal does, and to a plain copy.
type zone struct {
	t          *testing.T
	disk       *Disk
	file       disk.File
	random     *rand.ChaCha8
	head, note []byte
	want       []byte
	end        int
}

const zoneHalf = 2 * tapeBytes

func newZone(t *testing.T) *zone {
	z := &zone{t: t, disk: New(), random: rand.NewChaCha8([32]byte{}), head: make([]byte, 150), note: make([]byte, 600), want: make([]byte, 2*zoneHalf)}
	z.file, _ = z.disk.Create("zone")
	return z
}

func (z *zone) add(bundleBytes int) {
	rng, bundle := rand.New(z.random), make([]byte, bundleBytes)
	z.head, z.note = bytes.Clone(z.head), bytes.Clone(z.note)
	for _, part := range [][]byte{bundle, z.head[:4], z.note[rng.IntN(560):][:40]} {
		_, _ = z.random.Read(part)
	}
	parts := [][]byte{z.head, bundle, nil, z.note}
	for _, at := range []int{z.end, zoneHalf + z.end} {
		if err := z.file.(disk.PartsWriter).WritePartsAt(parts, int64(at)); err != nil {
			z.t.Fatal(err)
		}
		copy(z.want[at:], slices.Concat(parts...))
	}
	z.end += len(slices.Concat(parts...))
}

func (z *zone) expect(d *Disk, want []byte) {
	z.t.Helper()
	file, _ := d.Open("zone")
	got, split := make([]byte, len(want)), rand.New(z.random).IntN(len(want))
	_, _ = file.ReadAt(got[:split], 0)
	if _, _ = file.ReadAt(got[split:], int64(split)); !bytes.Equal(got, want) {
		z.t.Fatalf("the file differs, with the last entry ending at %d", z.end)
	}
}

func TestEntriesReadBackOverOlderOnesAndOnClones(t *testing.T) {
	z := newZone(t)
	rng := rand.New(z.random)
	_ = z.disk.SyncDir(".")
	for range 20 {
		z.end = 0
		for until := rng.IntN(zoneHalf - 20_000); z.end <= until; {
			z.add([]int{0, 150, 600, 5000}[rng.IntN(4)])
			_ = z.file.Sync()
		}
		synced := bytes.Clone(z.want)
		z.add(300)
		clone, cloned := z.disk.Clone(), bytes.Clone(z.want)
		z.add(300)
		z.expect(z.disk, z.want)
		z.expect(clone, cloned)
		clone.PowerLoss(nil)
		z.expect(clone, synced)
	}
}

func TestAnEntryTakesLittleMoreThanWhatIsNewInIt(t *testing.T) {
	const entries = 200
	z := newZone(t)
	for range entries {
		z.add(300)
		_ = z.file.Sync()
	}
	patches := z.disk.find("zone").overlay.patches
	if len(patches) != 2 || patches[0].tape != patches[1].tape {
		t.Fatalf("%d patches, want one for each half, of one tape", len(patches))
	}
	if tape := patches[0].tape; len(tape.codes) > 110*entries || len(tape.kept) > entries+2 {
		t.Errorf("%d entries take %d bytes and %d references", entries, len(tape.codes), len(tape.kept))
	}
}

func TestPatchesGoWithTheEndThatAPowerLossCutsOff(t *testing.T) {
	for seed := range uint64(50) {
		n := &inode{overlay: new(overlay)}
		n.append(nil, make([]byte, 4*sector))
		n.overlay.loose = append(n.overlay.loose, n.overlay.recorder.record(n.library, [][]byte{make([]byte, sector)}, span{3 * sector, 4 * sector}))
		n.powerLoss(rand.New(rand.NewPCG(seed, 0)))
		for _, p := range n.overlay.patches {
			if p.to > n.size() {
				t.Fatalf("seed %d: a patch ends at %d in a file of %d bytes", seed, p.to, n.size())
			}
		}
	}
}
