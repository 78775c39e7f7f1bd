package httpapi_test

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kestrel.example/skein/files"
	"kestrel.example/skein/internal/app/httpapi"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/s3test"
)

func TestAttachments(t *testing.T) {
	t.Parallel()
	node, s3 := Found(t).Node, s3test.Start(t)
	store := Must(files.New(files.Config{
		Dir: t.TempDir(), Signer: s3.Signer, Allow: []string{s3.Origin}, MaxSize: 3e6, Token: func() string { return s3test.Token },
	}))
	server := httptest.NewUnstartedServer(nil)
	server.Config = httpapi.NewServer(httpapi.New(node, testToken, slog.New(slog.DiscardHandler), httpapi.WithFiles(store)))
	server.Start()
	t.Cleanup(server.Close)
	c, content := client{t, server.URL}, strings.Repeat("abcdefghij", 3e5)
	has := func(reply object, key, want string) {
		t.Helper()
		if reply[key] != want {
			t.Fatalf("%s is %.50q, want %.50q", key, reply[key], want)
		}
	}

	ref := Must(files.ParseRef(c.want(201, "POST /v1/files", content)["ref"].(string)))
	get := "GET /v1/files/" + ref.String()
	has(c.want(200, get, ""), "text", content)
	has(c.want(206, get, "", "Range", "bytes=2000001-2000004"), "text", "bcde")
	c.want(416, get, "", "Range", "bytes=3000000-")
	has(c.want(413, "POST /v1/files", content+"k"), "code", "too_large")
	has(c.want(400, "GET /v1/files/photo", ""), "code", "bad_request")
	has(serve(t, node).want(501, get, ""), "code", "no_file_store")

	// Damage in the middle shows only once the reply has begun.
	Check(s3.Do(http.MethodPut, "/"+ref.ID()+"/1", []byte("damaged")))
	response := Must(http.DefaultClient.Do(c.request(get, "")))
	defer response.Body.Close()
	if got, err := io.ReadAll(response.Body); !errors.Is(err, io.ErrUnexpectedEOF) || !strings.HasPrefix(content, string(got)) {
		t.Fatalf("a damaged file gave %d bytes and the error %v", len(got), err)
	}
	has(c.want(502, get, "", "Range", "bytes=1500000-"), "code", "file_damaged")
	Check(s3.Do(http.MethodDelete, "/"+ref.ID()+"/index", nil))
	has(c.want(404, get, ""), "code", "not_found")
}
