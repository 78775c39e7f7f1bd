// Package files sends attachments beside a chat. It encrypts a file, stores it in the operator's S3 object store, and
// returns a short [Ref] to send in a message. Readers fetch the file when they want it, whole or by ranges.
//
//	ref, err := client.Put(ctx, photo, nil)
//	// Send ref.String() in a message. The reader then calls:
//	ref, err = files.ParseRef(text)
//	err = client.Download(ctx, ref, "photo.jpg", nil)
//
// A client holds no S3 credentials. It asks the operator's signer, which package presign implements, for a presigned
// URL for each request.
//
// The encryption is that of filippo.io/age. The encrypted file is stored in parts of 1 MiB, with an index of their
// SHA-256 hashes. The reference holds the key and the hash of the index, so all readers of one reference get the same
// bytes or an error.
package files

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"kestrel.example/skein/internal/format/filesign"
)

// Test for these errors with [errors.Is].
var (
	ErrBadRef         = errors.New("not a file reference")
	ErrTooLarge       = errors.New("the file is too large")
	ErrMissing        = errors.New("the file is not in the object store")
	ErrDamaged        = errors.New("the stored file does not match its reference")
	ErrHostNotAllowed = errors.New("the host is not allowed")
	// ErrRefused means that the signer or the object store rejected the request, for example for a wrong token.
	ErrRefused = errors.New("the file request was refused")
	// ErrUnavailable means that the network or a server failed. Repeat the call later, and it resumes.
	ErrUnavailable = errors.New("the file store is unavailable")
)

// Config configures a [Client]. Dir, Signer and Allow are required.
type Config struct {
	// Dir is a private folder for unfinished transfers. Each takes as much disk as its file.
	Dir string
	// Signer is the URL of the operator's signer.
	Signer string
	// Allow lists the origins of the object store, such as "https://s3.example.org". The client connects to these and
	// to Signer only, and follows no redirect.
	Allow []string
	// Token returns the user's current bearer token. It is sent to Signer only.
	Token func() string
	// MaxSize is the largest file to send or fetch, in bytes. The default is 1 GiB, and the most is 16 GiB.
	MaxSize int64
	// Transport defaults to [http.DefaultTransport].
	Transport http.RoundTripper
}

// Progress is told how many of a file's bytes are done, about once a MiB. It runs on the caller's goroutine, and may be nil.
type Progress func(done, total int64)

func (p Progress) report(done, total int64) {
	if p != nil {
		p(done, total)
	}
}

// Client uploads and downloads files. It is safe for concurrent use. Several clients and processes may share a Dir.
type Client struct {
	dir     string
	maxSize int64
	store   *store
}

// The files in Dir end in one of these.
const (
	scratchSuffix  = ".encrypting"
	uploadSuffix   = ".upload"
	downloadSuffix = ".download"
	lockSuffix     = ".lock"
)

// abandonAfter is how long an unfinished transfer is kept for a retry.
const abandonAfter = 7 * 24 * time.Hour

// New returns a client. It deletes the transfers in Dir that have been unfinished for a week.
func New(config Config) (*Client, error) {
	if config.MaxSize < 0 || config.MaxSize > filesign.MaxSize {
		return nil, fmt.Errorf("the size limit of files is %d, not from 0 to %d", config.MaxSize, int64(filesign.MaxSize))
	}
	store, err := newStore(config)
	if err != nil {
		return nil, err
	}
	c := &Client{maxSize: cmp.Or(config.MaxSize, filesign.DefaultMaxSize), store: store}
	if inMemory {
		return c, nil
	}
	if err := os.MkdirAll(config.Dir, 0o700); err != nil {
		return nil, fmt.Errorf("the folder for transfers: %w", err)
	}
	c.dir, err = filepath.Abs(config.Dir)
	if err != nil {
		return nil, fmt.Errorf("the folder for transfers: %w", err)
	}
	return c, c.deleteAbandoned()
}

func (c *Client) deleteAbandoned() error {
	entries, err := os.ReadDir(c.dir)
	for _, entry := range entries {
		name := entry.Name()
		switch filepath.Ext(name) {
		case lockSuffix:
			if unlock, _ := tryLock(filepath.Join(c.dir, name)); unlock != nil {
				unlock()
			}
		case scratchSuffix:
			c.deleteUnused(name)
		case uploadSuffix, downloadSuffix:
			if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonAfter {
				c.deleteUnused(name)
			}
		}
	}
	return err
}

// deleteUnused ignores failures, which only cost disk.
func (c *Client) deleteUnused(name string) {
	if unlock, _ := tryLock(c.lockFile(name)); unlock != nil {
		_ = os.Remove(filepath.Join(c.dir, name))
		unlock()
	}
}

// watchedReader calls before ahead of each read, and fails if that does.
type watchedReader struct {
	reader io.Reader
	before func() error
}

func (r watchedReader) Read(into []byte) (int, error) {
	if err := r.before(); err != nil {
		return 0, err
	}
	return r.reader.Read(into)
}
