package files

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"syscall"

	"kestrel.example/skein/internal/format/filesign"
)

// Put encrypts all of content and uploads it. It returns once the object store has accepted every part.
//
// If Put fails or the process is killed, call it again with the same content: it uploads only what the store lacks.
// After a success, another Put of the same content makes a new file with a new key.
func (c *Client) Put(ctx context.Context, content io.Reader, progress Progress) (Ref, error) {
	if inMemory {
		return c.putFromMemory(ctx, content, progress)
	}
	scratchName := rand.Text() + scratchSuffix
	unlockScratch, err := c.lock(ctx, scratchName) // or another client's New would delete it
	if err != nil {
		return Ref{}, err
	}
	defer unlockScratch()
	scratch, err := os.OpenFile(filepath.Join(c.dir, scratchName), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return Ref{}, err
	}
	defer os.Remove(scratch.Name())
	whole := &digester{hash: sha256.New()}
	content = io.TeeReader(c.limited(ctx, content), whole)
	_, unstaged := writeStaged(scratch, content)
	unstaged = errors.Join(unstaged, scratch.Close())
	if errors.Is(unstaged, syscall.ENOSPC) || errors.Is(unstaged, syscall.EDQUOT) { // an earlier try's copy may be what takes the room
		_ = os.Remove(scratch.Name())
		_, err = io.Copy(io.Discard, content)
	} else {
		err = unstaged
	}
	if err := cmp.Or(err, c.CheckSize(whole.size)); err != nil {
		return Ref{}, err
	}

	// An upload is named by its content, so a retry finds it and a changed file never resumes it.
	contentHash := whole.hash.Sum(nil)
	path := filepath.Join(c.dir, fmt.Sprintf("%x%s", contentHash, uploadSuffix))
	unlock, err := c.lock(ctx, filepath.Base(path))
	if err != nil {
		return Ref{}, err
	}
	defer unlock()
	resuming := stagedHolds(ctx, path, contentHash)
	if err := ctx.Err(); err != nil {
		return Ref{}, err
	}
	switch {
	case resuming:
		_ = os.Remove(scratch.Name()) // if it stays, New deletes it later
	case unstaged != nil:
		err = unstaged
	default:
		err = os.Rename(scratch.Name(), path)
	}
	if err != nil {
		return Ref{}, err
	}
	var ref Ref
	err = withStaged(path, func(staged *staged) (err error) {
		ref, err = c.upload(ctx, staged, whole.size, resuming, progress)
		return err
	})
	if err == nil || errors.Is(err, ErrTooLarge) {
		_ = os.Remove(path) // if it stays, New deletes it later
	}
	return ref, err
}

// CheckSize returns the error that Put would give for a file that is over the client's limit. Put learns that only by reading so far.
func (c *Client) CheckSize(size int64) error {
	if size > c.maxSize {
		return fmt.Errorf("%w: the limit is %d bytes", ErrTooLarge, c.maxSize)
	}
	return nil
}

// limited ends content with ctx, or one byte past the size limit.
func (c *Client) limited(ctx context.Context, content io.Reader) io.Reader {
	return io.LimitReader(watchedReader{content, ctx.Err}, c.maxSize+1)
}

// digester hashes and counts what is written to it.
type digester struct {
	hash hash.Hash
	size int64
}

func (d *digester) Write(data []byte) (int, error) {
	d.size += int64(len(data))
	return d.hash.Write(data)
}

func (c *Client) upload(ctx context.Context, staged *staged, size int64, resuming bool, progress Progress) (Ref, error) {
	x, err := buildIndex(watchedReader{staged.encrypted, ctx.Err}, staged.encrypted.Size())
	if err != nil {
		return Ref{}, err
	}
	ref := Ref{refFields{ID: filesign.FileID(staged.secret), Key: staged.key, IndexHash: sha256.Sum256(x), Size: size}}
	put := func(part int64, data []byte) error {
		request := filesign.Request{Method: http.MethodPut, File: ref.ID(), Part: part, Length: int64(len(data)), FileSize: size, Secret: staged.secret}
		_, err := c.store.do(ctx, request, data, maxReply)
		return err
	}

	// The store is asked what it has, since a local record could name parts that it has deleted since.
	var part int64
	parts := filesign.Parts(x.length())
	for ; resuming && part < parts; part++ {
		_, err := c.store.do(ctx, filesign.Request{Method: http.MethodHead, File: ref.ID(), Part: part}, nil, 0)
		if errors.Is(err, ErrMissing) || errors.Is(err, ErrRefused) { // S3 answers 403 for a missing object if the signer may not list
			break
		}
		if err != nil {
			return Ref{}, err
		}
	}
	for ; part < parts; part++ {
		progress.report(min(part*filesign.PartSize, max(size-1, 0)), size)
		data := make([]byte, x.partLength(part)) // not reused, since a transport may read a body after it has returned
		if _, err := staged.encrypted.ReadAt(data, part*filesign.PartSize); err != nil {
			return Ref{}, err
		}
		if err := put(part, data); err != nil {
			return Ref{}, err
		}
	}
	if err := put(filesign.Index, x); err != nil {
		return Ref{}, err
	}
	progress.report(size, size)
	return ref, nil
}
