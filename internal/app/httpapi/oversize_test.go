package httpapi

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	attachments "kestrel.example/skein/files"
	. "kestrel.example/skein/internal/nodetest"
)

type unreadBody struct{ t *testing.T }

func (b unreadBody) Read([]byte) (int, error) {
	b.t.Fatal("the node has asked for the body")
	return 0, nil
}

func TestAnUploadThatIsAnnouncedAsTooLargeIsRefusedUnread(t *testing.T) {
	client := Must(attachments.New(attachments.Config{Dir: t.TempDir(), Signer: "http://127.0.0.1:1", Allow: []string{"http://127.0.0.1:1"}}))
	request := httptest.NewRequest(http.MethodPost, "/v1/files", unreadBody{t})
	request.ContentLength, request.Header = 100e9, http.Header{"Expect": {"100-continue"}}
	if err := (&server{attachments: client}).putFile(httptest.NewRecorder(), request); !errors.Is(err, attachments.ErrTooLarge) {
		t.Error(err)
	}
}
