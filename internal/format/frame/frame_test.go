package frame_test

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"strings"
	"testing"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
)

type appender interface{ Append([]byte) []byte }

var (
	ref    = wire.ID{Height: 300, Hash: [wire.HashSize]byte{1, 2, 3, 4, 5, 6, 7, 8}}
	id     = wire.ID{Height: 5, Hash: [wire.HashSize]byte{0xaa}}
	stripe = frame.Piece{ID: ref, Shape: piece.Shape{Size: 2, Striped: true}, Index: 9, Data: []byte{0xde, 0xad}}

	high    = wire.ID{Height: 1 << 55}
	largest = frame.Piece{ID: high, Shape: piece.Shape{Size: 8 * piece.MaxLen, Striped: true}, Data: make([]byte, piece.MaxLen)}

	hash  = "0102030405060708" + strings.Repeat("00", 12)
	parts = strings.NewReplacer(" ", "",
		"PIECE", "ac02"+hash+"0509dead", "REF", "ac02"+hash, "HASH", hash, "ID", "05aa"+strings.Repeat("00", 19),
		"KEY", "bb"+strings.Repeat("00", 31), "SIGNATURE", "cc"+strings.Repeat("00", 63), "CENSUS", "12"+strings.Repeat("00", 15))
)

func unhex(layout string) []byte {
	data, err := hex.DecodeString(parts.Replace(layout))
	if err != nil {
		panic(err)
	}
	return data
}

// Each test file registers its frames: how to read each kind, and one of each by its bytes.
var (
	readers = map[frame.Kind]func(*wire.Reader) appender{}
	samples = map[string]appender{}
)

// pin registers a frame with its bytes, and the reader of its kind.
func pin[F appender](layout string, f F, read func(*wire.Reader) F) {
	samples[layout], readers[frame.Kind(unhex(layout)[0])] = f, func(r *wire.Reader) appender { return read(r) }
}

// read returns the next frame, or nil if it is malformed.
func read(r *wire.Reader) appender {
	reader := readers[frame.Kind(r.Byte())]
	if reader == nil {
		return nil
	}
	if f := reader(r); r.Err() == nil {
		return f
	}
	return nil
}

func expectRefused(t *testing.T, layouts map[string]string) {
	t.Helper()
	for name, layout := range layouts {
		if r := wire.NewReader(unhex(layout)); read(&r) != nil {
			t.Errorf("%s is accepted", name)
		}
	}
}

func expectFit(t *testing.T, room int, frames ...appender) {
	t.Helper()
	for _, f := range frames {
		if size := len(f.Append(nil)); size > room {
			t.Errorf("%T takes %d of %d bytes", f, size, room)
		}
	}
}

func TestFixedBytes(t *testing.T) {
	for layout, f := range samples {
		data := unhex(layout)
		r := wire.NewReader(data)
		if got := read(&r); !bytes.Equal(f.Append(nil), data) || !reflect.DeepEqual(got, f) || r.Len() != 0 {
			t.Errorf("%s: %T is written as %x, and read as %+v", layout, f, f.Append(nil), got)
		}
		for cut := range data {
			if r := wire.NewReader(data[:cut]); read(&r) != nil {
				t.Errorf("%s is accepted when cut to %d bytes", layout, cut)
			}
		}
	}
}

func FuzzFrames(f *testing.F) {
	for layout := range samples {
		f.Add(unhex(layout))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		for got := read(&r); got != nil; got = read(&r) {
			if again := wire.NewReader(got.Append(nil)); !reflect.DeepEqual(read(&again), got) || again.Len() != 0 {
				t.Errorf("%+v does not survive being written and read", got)
			}
		}
	})
}
