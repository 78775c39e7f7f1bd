package memdisk

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"kestrel.example/skein/internal/store/disk"
)

// rows returns an array like an index's: IDs that depend on first alone, each with a record number.
func rows(first, count int, rng *rand.Rand) (data []byte) {
	for i := first; i < first+count; i++ {
		id := rand.NewPCG(uint64(i), 0)
		for range 4 {
			data = binary.BigEndian.AppendUint64(data, id.Uint64())
		}
		data = binary.BigEndian.AppendUint16(data, uint16(rng.IntN(8192)))
	}
	return data
}

func create(t *testing.T, l *Library) (*Disk, disk.File) {
	d := New()
	d.UseLibrary(l)
	file, err := d.Create("f")
	must(t, err)
	must(t, d.SyncDir("."))
	return d, file
}

func TestLibraryChangesNothingThatADiskReturns(t *testing.T) {
	library := NewLibrary()
	for seed := range uint64(40) {
		var outcomes [2][][]byte
		for i, l := range []*Library{nil, library} {
			rng := rand.New(rand.NewPCG(seed, 1))
			d, file := create(t, l)
			for range 30 {
				d, file = takeRandomStep(t, d, file, rng)
				part := make([]byte, rng.Int64N(file.Size()+1))
				_, err := file.ReadAt(part, rng.Int64N(file.Size()-int64(len(part))+1))
				must(t, err)
				outcomes[i] = append(outcomes[i], part)
			}
			outcomes[i] = append(outcomes[i], []byte(describe(t, d)))
		}
		if !slices.EqualFunc(outcomes[0], outcomes[1], bytes.Equal) {
			t.Fatalf("seed %d: the disks differ", seed)
		}
	}
}

func TestCloneAndOriginalNeverChangeEachOther(t *testing.T) {
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 2))
		d, _ := create(t, NewLibrary())
		for range 10 {
			other := d.Clone()
			if rng.IntN(2) == 0 {
				d, other = other, d
			}
			file, err := other.Open("f")
			if must(t, err); rng.IntN(2) == 0 {
				must(t, appendRecord(file, 0, rng))
			}
			want := describe(t, other)
			file, err = d.Open("f")
			must(t, err)
			if d, _ = takeRandomStep(t, d, file, rng); describe(t, other) != want {
				t.Fatalf("seed %d: a change shows on another disk", seed)
			}
		}
	}
}

func takeRandomStep(t *testing.T, d *Disk, file disk.File, rng *rand.Rand) (*Disk, disk.File) {
	var err error
	switch offset := rng.Int64N(file.Size() + 1); rng.IntN(14) {
	case 0:
		err = file.Truncate(offset)
	case 1:
		_, err = file.WriteAt(rows(0, rng.IntN(200), rng), offset)
	case 2:
		err = file.Sync()
	case 3:
		d = d.Clone()
		d.PowerLoss(rng)
		file, err = d.Open("f")
	case 4:
		err = file.Append(rows(0, rng.IntN(3), rng), rows(0, rng.IntN(3), rng))
	case 5:
		err = file.Append(make([]byte, leastDelta+rng.IntN(deltaBytes)), nil)
	case 6, 7, 8, 9:
		for range rng.IntN(30) {
			must(t, appendRecord(file, rng.IntN(len(bundles)), rng))
		}
	default:
		err = file.Append(rows(rng.IntN(50_000), rng.IntN(1500), rng), nil)
	}
	must(t, err)
	return d, file
}

func TestDisksWithNearlyEqualFilesKeepAQuarterOfTheirBytes(t *testing.T) {
	library, rng := NewLibrary(), rand.New(rand.NewPCG(1, 2))
	var written, kept int
	for range 100 {
		d, file := create(t, library)
		data := rows(rng.IntN(100), 2000, rng)
		must(t, file.Append(data, nil))
		written += len(data)
		for _, e := range d.find("f").extents {
			kept += len(e.shared)
		}
	}
	if kept += len(library.text); kept > written/4 {
		t.Errorf("%d bytes are kept of %d", kept, written)
	}
}

// bundles are what the disks of these tests share.
var bundles = slices.Collect(slices.Chunk(rows(0, 400, rand.New(rand.NewPCG(3, 4))), 340))

// appendRecord gives a bundle a head that has its ID, and that differs from disk to disk in its length and in 12 bytes.
func appendRecord(file disk.File, bundle int, rng *rand.Rand) error {
	head := binary.BigEndian.AppendUint32(make([]byte, rng.IntN(3)), rng.Uint32())
	head = binary.BigEndian.AppendUint64(append(head, bundles[bundle][:32]...), rng.Uint64())
	return file.Append(append(head, bundles[bundle][32:44]...), bundles[bundle])
}

func TestARecordTakesLittleMoreThanWhatDiffersInItsHead(t *testing.T) {
	library, rng := NewLibrary(), rand.New(rand.NewPCG(1, 2))
	for range 3 {
		d, file := create(t, library)
		for _, bundle := range rng.Perm(len(bundles)) {
			must(t, appendRecord(file, bundle, rng))
		}
		kept := len(d.find("f").own)
		for _, e := range d.find("f").extents {
			kept += int(reflect.TypeOf(e).Size()) + len(e.shared)
		}
		if kept > 24*len(bundles) {
			t.Errorf("%d records take %d bytes", len(bundles), kept)
		}
	}
}
