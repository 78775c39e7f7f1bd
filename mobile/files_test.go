package mobile

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/s3test"
)

type progressFunc func(done, total int64)

func (f progressFunc) OnProgress(done, total int64) { f(done, total) }

func TestACancelledUploadResumesAndDownloads(t *testing.T) {
	t.Parallel()
	s3, dir := s3test.Start(t), t.TempDir()
	photo, copied, content := filepath.Join(dir, "photo"), filepath.Join(dir, "copy"), bytes.Repeat([]byte("pixel"), 6e5)
	nodetest.Check(os.WriteFile(photo, content, 0o600))
	store := nodetest.Must(OpenFiles(t.TempDir(), s3.Signer, s3.Origin, 0))
	second := func(_ *Text, err error) error { return err }
	wantCode := func(err error, code string) {
		t.Helper()
		if err == nil || ErrorCode(err.Error()) != code {
			t.Fatalf("got %v, want %s", err, code)
		}
	}
	wantCode(second(store.Transfer(nil).Upload(photo)), "file_refused")
	store.SetToken(s3test.Token)

	var cancelled *Transfer
	cancelled = store.Transfer(progressFunc(func(done, _ int64) {
		if done == 2<<20 {
			cancelled.Cancel()
		}
	}))
	wantCode(second(cancelled.Upload(photo)), "closed")
	var reports []int64
	ref := nodetest.Must(store.Transfer(progressFunc(func(done, _ int64) { reports = append(reports, done) })).Upload(photo)).Value
	if reports[0] != 2<<20 || nodetest.Must(FileSize(ref)) != 3e6 {
		t.Fatalf("the retry reported %v, and gave %s", reports, ref)
	}
	nodetest.Check(store.Transfer(nil).Download(ref, copied))
	if !bytes.Equal(nodetest.Must(os.ReadFile(copied)), content) {
		t.Fatal("the download differs")
	}
	wantCode(store.Transfer(nil).Download("photo", copied), "bad_request")
}

func TestAPathThatCannotBeAFileIsABadRequest(t *testing.T) {
	t.Parallel()
	dir, ref := t.TempDir(), "skein-file1:"+strings.Repeat("A", 96)
	nodetest.Must(FileSize(ref))
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	transfer := nodetest.Must(OpenFiles(t.TempDir(), server.URL, server.URL, 0)).Transfer(nil)
	_, uploaded := transfer.Upload(dir)
	for i, err := range []error{uploaded, transfer.Download(ref, dir), transfer.Download(ref, ""), transfer.Download(ref, filepath.Join(dir, "absent", "photo"))} {
		if err == nil || ErrorCode(err.Error()) != "bad_request" {
			t.Errorf("call %d gave %v", i, err)
		}
	}
}
