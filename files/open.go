package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"

	"filippo.io/age"

	"kestrel.example/skein/internal/format/filesign"
)

// Open returns a reader that fetches the parts of a file as they are read, and returns only verified bytes. It fetches
// the parts that hold the start and the last 64 KiB at once. ctx bounds all later reads too. The reader needs no closing.
func (c *Client) Open(ctx context.Context, ref Ref) (*io.SectionReader, error) {
	x, err := c.fetchIndex(ctx, ref)
	if err != nil {
		return nil, err
	}
	return decrypt(&partReader{ctx: ctx, store: c.store, ref: ref, index: x})
}

func (c *Client) fetchIndex(ctx context.Context, ref Ref) (index, error) {
	if ref.Size() > c.maxSize {
		return nil, fmt.Errorf("%w: it has %d bytes, and the limit is %d", ErrTooLarge, ref.Size(), c.maxSize)
	}
	request := filesign.Request{Method: http.MethodGet, File: ref.ID(), Part: filesign.Index}
	x, err := c.store.do(ctx, request, nil, indexSize(filesign.MaxEncrypted(ref.Size()))+1)
	if err == nil && !index(x).belongsTo(ref) {
		return nil, fmt.Errorf("%w: the index of %s", ErrDamaged, ref.ID())
	}
	return x, err
}

func decrypt(parts *partReader) (*io.SectionReader, error) {
	content, size, err := age.DecryptReaderAt(parts, parts.index.length(), age.NewInjectedFileKeyIdentity(parts.ref.fields.Key[:]))
	if err != nil {
		return nil, blame(err)
	}
	if size != parts.ref.Size() {
		return nil, fmt.Errorf("%w: it has %d bytes, not %d", ErrDamaged, size, parts.ref.Size())
	}
	return io.NewSectionReader(contentReader{content}, 0, size), nil
}

// contentReader gives this package's errors for those of age.
type contentReader struct{ content io.ReaderAt }

func (r contentReader) ReadAt(into []byte, offset int64) (int, error) {
	n, err := r.content.ReadAt(into, offset)
	if err != nil && err != io.EOF { //nolint:errorlint // a wrapped EOF is a failure
		err = blame(err)
	}
	return n, err
}

// fetchError marks a failure to get a part, so that it can be told from age's own errors after it has passed through age.
// It does not unwrap, since age would take a wrapped io.EOF from the network for the end of the file.
type fetchError struct{ error }

// partReader reads an encrypted file from the object store.
type partReader struct {
	ctx   context.Context
	store *store
	ref   Ref
	index index
	// saved, if it is not nil, keeps each fetched part at its offset, for a download that resumes.
	saved *os.File

	mutex  sync.Mutex
	recent []cachedPart // oldest first
}

type cachedPart struct {
	number int64
	data   []byte
}

// cachedParts lets a file of up to 4 MiB be fetched only once, although age reads its end first.
const cachedParts = 4

func (r *partReader) ReadAt(into []byte, offset int64) (n int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for n < len(into) {
		at := offset + int64(n)
		if at >= r.index.length() {
			return n, io.EOF
		}
		data, err := r.part(at / filesign.PartSize)
		if err != nil {
			return n, fetchError{err}
		}
		n += copy(into[n:], data[at%filesign.PartSize:])
	}
	return n, nil
}

func (r *partReader) part(number int64) ([]byte, error) {
	if i := slices.IndexFunc(r.recent, func(p cachedPart) bool { return p.number == number }); i >= 0 {
		return r.recent[i].data, nil
	}
	data, err := r.load(number)
	if err != nil {
		return nil, err
	}
	if len(r.recent) == cachedParts {
		r.recent = slices.Delete(r.recent, 0, 1)
	}
	r.recent = append(r.recent, cachedPart{number, data})
	return data, nil
}

func (r *partReader) load(number int64) ([]byte, error) {
	if err := r.ctx.Err(); err != nil {
		return nil, err
	}
	offset, length := number*filesign.PartSize, r.index.partLength(number)
	if r.saved != nil {
		data := make([]byte, length)
		if _, err := r.saved.ReadAt(data, offset); err == nil && r.index.matches(number, data) {
			return data, nil
		}
	}
	data, err := r.store.do(r.ctx, filesign.Request{Method: http.MethodGet, File: r.ref.ID(), Part: number}, nil, length+1)
	if err != nil {
		return nil, err
	}
	if !r.index.matches(number, data) {
		return nil, fmt.Errorf("%w: part %d of %s", ErrDamaged, number, r.ref.ID())
	}
	if r.saved != nil {
		_, err = r.saved.WriteAt(data, offset)
	}
	return data, err
}

// blame returns the failed fetch behind an error of age. Without one, the bytes were verified and do not decrypt.
func blame(err error) error {
	if fetch, ok := errors.AsType[fetchError](err); ok {
		return fetch.error
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}
