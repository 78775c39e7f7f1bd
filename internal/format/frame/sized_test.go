package frame_test

import (
	"bytes"
	"testing"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

func TestSizedFrameEndsWhereItsLengthSays(t *testing.T) {
	body := bytes.Repeat([]byte{7}, 130)
	packet := frame.AppendSized(frame.AppendSized(nil, frame.FirstSized, body), 255, nil)
	if want := append(append([]byte{0x80, 0x82, 1}, body...), 0xff, 0); !bytes.Equal(packet, want) {
		t.Fatalf("got % x", packet)
	}
	if r := wire.NewReader(packet[1:]); !bytes.Equal(r.Sized(), body) || r.Byte() != 255 || len(r.Sized()) > 0 || r.Err() != nil || r.Len() > 0 {
		t.Error("it does not read back")
	}
	if r := wire.NewReader(packet[1:132]); r.Sized() != nil || r.Err() == nil {
		t.Error("a frame that is cut short is read")
	}
}
