package files

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"kestrel.example/skein/internal/format/filesign"
	"kestrel.example/skein/internal/store/disk"
)

// partialPath names the file that a download writes until it is whole. The name depends on the client's folder and on the file,
// because only downloads that share both always take turns. A retry gets the same name, and so removes what a killed download has left.
func (c *Client) partialPath(path string, ref Ref) string {
	download := sha256.Sum256(fmt.Appendf(nil, "%x %s", ref.fields.IndexHash, c.dir))
	dir, name := filepath.Split(path)
	name = strings.ToValidUTF8(name[:min(len(name), 200)], "") // most file systems allow 255 bytes
	return fmt.Sprintf("%s%s.%x.skein-partial", dir, name, download[:8])
}

// Download writes a file to path, and replaces any file there. The path gets the whole verified file, or is left as it was.
//
// If Download fails or the process is killed, call it again with the same reference: it fetches only the parts that it lacks.
func (c *Client) Download(ctx context.Context, ref Ref, path string, progress Progress) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	savedPath := filepath.Join(c.dir, fmt.Sprintf("%x%s", ref.fields.IndexHash, downloadSuffix))
	for _, name := range []string{filepath.Base(savedPath), path} {
		unlock, err := c.lock(ctx, name)
		if err != nil {
			return err
		}
		defer unlock()
	}
	_ = os.Remove(c.partialPath(path, ref)) // a killed download has left it, and this one may fail before it writes its own
	err = c.download(ctx, ref, savedPath, path, progress)
	if err == nil || errors.Is(err, ErrDamaged) || errors.Is(err, ErrMissing) {
		_ = os.Remove(savedPath) // if it stays, New deletes it later
	}
	return err
}

// download keeps the encrypted parts at savedPath.
func (c *Client) download(ctx context.Context, ref Ref, savedPath, path string, progress Progress) error {
	x, err := c.fetchIndex(ctx, ref)
	if err != nil {
		return err
	}
	saved, err := os.OpenFile(savedPath, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer saved.Close()
	content, err := decrypt(&partReader{ctx: ctx, store: c.store, ref: ref, index: x, saved: saved})
	if err != nil {
		return err
	}
	return writeWhole(path, c.partialPath(path, ref), content, progress)
}

func writeWhole(path, partial string, content *io.SectionReader, progress Progress) error {
	file, err := os.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	size := content.Size()
	for done := int64(0); done < size; done += filesign.PartSize {
		progress.report(done, size)
		if _, err := io.CopyN(file, content, min(filesign.PartSize, size-done)); err != nil {
			return err
		}
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	if err := disk.Peek(filepath.Dir(path)).SyncDir("."); err != nil {
		return err
	}
	progress.report(size, size)
	return nil
}
