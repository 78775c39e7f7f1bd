package frame_test

import (
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

// sized reads the body of a sized frame.
func sized[F any](read func(*wire.Reader) F) func(*wire.Reader) F {
	return func(r *wire.Reader) F {
		body := wire.NewReader(r.Sized())
		f := read(&body)
		if body.Err() != nil || body.Len() > 0 {
			r.Fail()
		}
		return f
	}
}

func init() {
	pin("a5 18 07 1e 01 ID", frame.Sweep{Token: 7, Life: 3 * time.Second, IDs: []wire.ID{id}}, sized(frame.ReadSweep))
	pin("a6 02 07 05", frame.Swept{Token: 7, Held: 5}, sized(frame.ReadSwept))
}
