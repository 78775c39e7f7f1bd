package httpapi

import (
	"bufio"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestWaitEndsWhenAClientThatSentABodyGoes(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	id, c := ann.Say("never confirmed"), usual.serve(t, ann)
	for _, request := range []string{head("POST", ann, "/sync?wait=3600"), head("GET", ann, "/messages/"+id.String()+"?wait=3600")} {
		Check(c.write(request + "Content-Length: 2\r\n\r\n{}").Close())
		select {
		case <-c.ended:
		case <-time.After(20 * time.Second):
			t.Fatalf("it still waits: %.30s", request)
		}
	}
}

// A node that was frozen cannot tell its own delay from the client's, and no client retries after a 400.
func TestBodyThatTimesOutIsNoBadRequest(t *testing.T) {
	t.Parallel()
	ann, short := Found(t), usual
	short.request = time.Second
	conn := short.serve(t, ann).write(head("POST", ann, "/messages") + "Content-Length: 100\r\n\r\ncut")
	if reply := string(Must(io.ReadAll(conn))); reply != "" {
		t.Fatalf("it did not just break the connection: %s", reply)
	}
}

func TestBackupIsRefusedToAClientThatCannotSeeItCutShort(t *testing.T) {
	t.Parallel()
	conn := usual.serve(t, Found(t)).write("GET /v1/node/backup HTTP/1.0\r\nAuthorization: Bearer sesame\r\n\r\n")
	reply := Must(http.ReadResponse(bufio.NewReader(conn), nil))
	if reply.StatusCode != http.StatusBadRequest || !strings.Contains(string(Must(io.ReadAll(reply.Body))), "HTTP/1.1") {
		t.Fatalf("got %s", reply.Status)
	}
}

func TestCreateWithALimitThatFailsLeavesNoChannel(t *testing.T) {
	t.Parallel()
	for room, code := int32(0), 0; code != http.StatusCreated; room++ {
		files := memdisk.New()
		node := Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: files}))
		var created atomic.Int32
		files.SetHook(func(op memdisk.Op, _ string) error {
			if op == memdisk.OpCreate && created.Add(1) > room {
				return disk.ErrFull
			}
			return nil
		})
		r, reply := httptest.NewRequest("POST", "/v1/channels", strings.NewReader(`{"name": "room", "retain_seconds": 60}`)), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer sesame")
		New(node, "sesame", slog.New(slog.DiscardHandler)).ServeHTTP(reply, r)
		files.SetHook(nil)
		if code = reply.Code; (code == http.StatusCreated) != (len(node.Channels()) == 1) {
			t.Fatalf("with room for %d files it gave %d, and is in %d channels", room, code, len(node.Channels()))
		}
	}
}
