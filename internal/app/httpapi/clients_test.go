package httpapi

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	. "kestrel.example/skein/internal/nodetest"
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
