package mobile

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"kestrel.example/skein/files"
	"kestrel.example/skein/internal/app/view"
)

// Files sends and fetches attachments. It needs no Node. Package files documents the behaviour.
type Files struct {
	client *files.Client
	token  atomic.Pointer[string]
}

// OpenFiles returns a client of the operator's signer. dir is a private folder for unfinished transfers. allow lists the
// origins of the object store, separated by commas or spaces. maxSize is the largest file in bytes, or 0 for 1 GiB.
func OpenFiles(dir, signer, allow string, maxSize int64) (*Files, error) {
	f := new(Files)
	f.SetToken("")
	client, err := files.New(files.Config{
		Dir: dir, Signer: signer, Allow: view.Fields(allow), MaxSize: maxSize,
		Token: func() string { return *f.token.Load() },
	})
	if err != nil {
		return nil, coded(view.BadRequest(err))
	}
	f.client = client
	return f, nil
}

// SetToken sets the bearer token that the signer gets. Transfers in progress use it too.
func (f *Files) SetToken(token string) { f.token.Store(&token) }

// ProgressListener is told how many of a file's bytes are done, about once a MiB, on the thread of the transfer.
type ProgressListener interface {
	OnProgress(done, total int64)
}

// Transfer runs uploads or downloads that can be cancelled together.
type Transfer struct {
	client   *files.Client
	ctx      context.Context
	cancel   context.CancelFunc
	progress files.Progress
}

// Transfer returns a new transfer. The listener may be null.
func (f *Files) Transfer(listener ProgressListener) *Transfer {
	t := &Transfer{client: f.client}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	if listener != nil {
		t.progress = listener.OnProgress
	}
	return t
}

// Cancel makes the transfer's calls fail with the code "closed". Any thread may call it. A new transfer of the same file resumes.
func (t *Transfer) Cancel() { t.cancel() }

// Upload stores the file at path, and returns the reference to send in a message.
func (t *Transfer) Upload(path string) (*Text, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, coded(view.BadRequest(err))
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil && info.IsDir() {
		err = fmt.Errorf("%w: %q is a folder", view.ErrBadRequest, path)
	}
	if err == nil {
		err = t.client.CheckSize(info.Size())
	}
	if err != nil {
		return nil, coded(err)
	}
	ref, err := t.client.Put(t.ctx, file, t.progress)
	return boxed(ref.String(), coded(err))
}

// Download writes the whole verified file to path.
func (t *Transfer) Download(ref, path string) error {
	parsed, err := files.ParseRef(ref)
	if err != nil {
		return coded(err)
	}
	if err := checkTarget(path); err != nil {
		return coded(view.BadRequest(err))
	}
	return coded(t.client.Download(t.ctx, parsed, path, t.progress))
}

// checkTarget fails unless path can name a file in a folder that exists.
func checkTarget(path string) error {
	if info, err := os.Stat(cmp.Or(path, ".")); err == nil && info.IsDir() {
		return fmt.Errorf("%q is a folder", path)
	}
	parent, _ := filepath.Split(path)
	_, err := os.Stat(parent + ".")
	return err
}

// FileSize returns the size in bytes that a reference states, without using the network.
func FileSize(ref string) (int64, error) {
	parsed, err := files.ParseRef(ref)
	return parsed.Size(), coded(err)
}
