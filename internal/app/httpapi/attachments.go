package httpapi

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	attachments "kestrel.example/skein/files"
	"kestrel.example/skein/internal/app/view"
)

// Option changes what the API serves.
type Option func(*server)

// WithFiles serves attachments through client. Without it, or with nil, their requests fail with no_file_store.
func WithFiles(client *attachments.Client) Option {
	return func(s *server) { s.attachments = client }
}

var errNoFileStore = fmt.Errorf("%w: start the node with --files-signer and --files-allow", view.ErrNoFileStore)

type storedFile struct {
	Ref  string `json:"ref"`
	Size int64  `json:"size"`
}

func (s *server) putFile(w http.ResponseWriter, r *http.Request) error {
	if s.attachments == nil {
		return errNoFileStore
	}
	body := longBody{r.Body, http.NewResponseController(w)}
	err := s.attachments.CheckSize(r.ContentLength)
	if err != nil && r.Header.Get("Expect") != "" { // the client waits for leave to send its body
		return err
	}
	var ref attachments.Ref
	if err == nil {
		ref, err = s.attachments.Put(r.Context(), body, nil)
	}
	if err != nil {
		// Many clients read no reply until they have written their whole body. They would see a broken connection, and retry.
		_, _ = io.CopyN(io.Discard, body, r.ContentLength)
		return err
	}
	return reply(w, http.StatusCreated, storedFile{ref.String(), ref.Size()})
}

// longBody gives each read its own deadline, since a large file may take longer than a request is otherwise given.
type longBody struct {
	body       io.Reader
	connection *http.ResponseController
}

func (b longBody) Read(into []byte) (int, error) {
	// These fail only on a closed connection, as the read then does.
	_ = b.connection.SetReadDeadline(time.Now().Add(usual.request))
	n, err := b.body.Read(into)
	if err == io.EOF {
		_ = b.connection.SetReadDeadline(time.Time{}) // the upload to the store follows, and may be slow
	} else if err != nil {
		panic(http.ErrAbortHandler) // the client has gone or stalled, and retries after a broken connection
	}
	return n, err
}

func (s *server) getFile(w http.ResponseWriter, r *http.Request) error {
	if s.attachments == nil {
		return errNoFileStore
	}
	ref, err := attachments.ParseRef(r.PathValue("ref"))
	if err != nil {
		return err
	}
	content, err := s.attachments.Open(r.Context(), ref)
	if err != nil {
		return err
	}
	// Another member chose the content, so a browser must never run it as a page of this origin.
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Disposition", "attachment")
	if strings.Contains(r.Header.Get("Range"), ",") {
		r.Header.Del("Range") // a server may ignore a Range, and several would be read on another goroutine
	}
	held, reader := &heldHeader{ResponseWriter: w}, &errorKeeper{ReadSeeker: content}
	http.ServeContent(held, r, "", time.Time{}, reader)
	if reader.err == nil {
		held.release()
		return nil
	}
	if held.released {
		_ = http.NewResponseController(w).Flush() // so that the client keeps all that was verified
		panic(http.ErrAbortHandler)               // the client sees a short body, and gets the reason when it asks for the rest
	}
	for _, name := range []string{"Content-Length", "Content-Range", "Content-Disposition"} {
		w.Header().Del(name)
	}
	return reader.err
}

// heldHeader delays a reply's status until its first byte, so that a failure to fetch that byte can still be a proper error.
type heldHeader struct {
	http.ResponseWriter
	status   int
	released bool
}

func (w *heldHeader) WriteHeader(status int) { w.status = status }

func (w *heldHeader) Write(data []byte) (int, error) {
	w.release()
	return w.ResponseWriter.Write(data)
}

func (w *heldHeader) release() {
	if !w.released {
		w.released = true
		w.ResponseWriter.WriteHeader(w.status)
	}
}

// errorKeeper keeps the error that http.ServeContent drops.
type errorKeeper struct {
	io.ReadSeeker
	err error
}

func (r *errorKeeper) Read(into []byte) (int, error) {
	n, err := r.ReadSeeker.Read(into)
	if err != io.EOF { //nolint:errorlint // a wrapped EOF is a failure
		r.err = err
	}
	return n, err
}
