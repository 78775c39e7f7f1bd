package files

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"runtime"
)

// inMemory is true in a browser, where a client has no Dir. An upload is staged in memory there, so it does not resume.
const inMemory = runtime.GOOS == "js"

func (c *Client) putFromMemory(ctx context.Context, content io.Reader, progress Progress) (Ref, error) {
	var file memoryFile
	size, err := writeStaged(&file, c.limited(ctx, content))
	if err := cmp.Or(err, c.CheckSize(size)); err != nil {
		return Ref{}, err
	}
	staged, err := readStaged(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return Ref{}, err
	}
	return c.upload(ctx, staged, size, false, progress)
}

type memoryFile []byte

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	*f = append(*f, make([]byte, max(0, int(offset)+len(data)-len(*f)))...)
	return copy((*f)[offset:], data), nil
}
