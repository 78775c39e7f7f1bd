package behind

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func create(t *testing.T, fsys disk.FS) disk.File {
	t.Helper()
	f, err := fsys.Create("1.log")
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func contentOf(t *testing.T, fsys disk.FS) []byte {
	t.Helper()
	f, err := fsys.Open("1.log")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	data := make([]byte, f.Size())
	if _, err := f.ReadAt(data, 0); err != nil && !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
	return data
}

func TestAFileShowsWhatAPlainOneWouldThoughTheDiskFillsUp(t *testing.T) {
	for seed := range uint64(50) {
		random, under := rand.New(rand.NewPCG(seed, 0)), memdisk.New()
		fsys := New(under, ".log")
		f, want := create(t, fsys), []byte{}
		for step := range 300 {
			at := random.IntN(len(want) + 1)
			switch random.IntN(9) {
			case 0:
				under.SetFull(random.IntN(3) == 0)
			case 1:
				if at = max(at, len(want)-300); f.Truncate(int64(at)) == nil {
					want = want[:at]
				}
			case 2:
				if f.Present() == nil && !bytes.Equal(contentOf(t, under), want) {
					t.Fatalf("seed %d, step %d: the disk lacks bytes after Present", seed, step)
				}
			case 3:
				if at == len(want) {
					continue
				}
				if _, err := f.WriteAt([]byte{0}, int64(at)); err == nil {
					want[at] = 0
				}
			case 4:
				if under.SetFull(false); !bytes.Equal(contentOf(t, fsys), want) {
					t.Fatalf("seed %d, step %d: a new handle shows other bytes", seed, step)
				}
			default:
				data := bytes.Repeat([]byte{byte(step)}, 1+random.IntN([]int{200, softLimit}[random.IntN(20)/19]))
				if f.Append(data[:1], data[1:]) == nil {
					want = append(want, data...)
				}
			}
			at = min(at, len(want))
			got := make([]byte, 1+random.IntN(1000))
			read, err := f.ReadAt(got, int64(at))
			if f.Size() != int64(len(want)) || !bytes.Equal(got[:read], want[at:min(len(want), at+len(got))]) || (err == nil) != (read == len(got)) {
				t.Fatalf("seed %d, step %d: the size is %d of %d, and a read gave %d bytes and %v", seed, step, f.Size(), len(want), read, err)
			}
		}
	}
}

func TestAFullDiskFailsTheCommitAndThenEachAppend(t *testing.T) {
	under := memdisk.New()
	f := create(t, New(under, ".log"))
	under.SetFull(true)
	if err := f.Append([]byte("put off"), nil); err != nil {
		t.Fatal(err)
	}
	if !errors.Is(f.Present(), disk.ErrFull) || !errors.Is(f.Sync(), disk.ErrFull) {
		t.Error("a commit does not learn that its bytes were not written")
	}
	if err := errors.Join(f.Truncate(0), f.Append([]byte("at once"), nil)); !errors.Is(err, disk.ErrFull) || f.Size() != 0 {
		t.Errorf("the next append gave %v, and left %d bytes", err, f.Size())
	}
}

// stuckFile has writes that wait for a gate.
type stuckFile struct {
	disk.File
	began, gate chan struct{}
}

func (f stuckFile) WriteAt(data []byte, offset int64) (int, error) {
	f.began <- struct{}{}
	<-f.gate
	return f.File.WriteAt(data, offset)
}

func TestAWriteThatHangsHoldsUpNoAppendAndTheBufferStaysBounded(t *testing.T) {
	under := memdisk.New()
	stuck := stuckFile{create(t, under), make(chan struct{}, 2), make(chan struct{})}
	f, page := &file{File: stuck, fs: New(under, ".log")}, make([]byte, 4096)
	err := f.Append(page, nil)
	var commit sync.WaitGroup
	commit.Go(func() { _ = f.Sync() })
	for <-stuck.began; err == nil && f.Size() <= hardLimit; {
		err = f.Append(page, nil)
	}
	if !errors.Is(err, disk.ErrHung) || f.Size() != hardLimit {
		t.Errorf("appends ended at %d bytes, with %v", f.Size(), err)
	}
	close(stuck.gate)
	if commit.Wait(); f.Sync() != nil || len(contentOf(t, under)) != hardLimit {
		t.Error("the bytes that came during the write are lost")
	}
}
