package presign

import (
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// No request is made.
func TestURLsForAmazonAreThoseOfItsSDK(t *testing.T) {
	sdk, now := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }), time.Now()
	for address, object := range map[string]string{
		"https://chat.s3.example.org":             "https://chat.s3.example.org/id/0",
		"https://S3.example.org:443/chat/":        "https://s3.example.org/chat/id/0",
		"http://s3.example.org:8080/chat/a=b+c é": "http://s3.example.org:8080/chat/a%3Db%2Bc%20%C3%A9/id/0",
	} {
		b, err := parseBucket(address, "eu-west-1")
		if err != nil {
			t.Fatal(err)
		}
		for op, token := range map[operation]string{{http.MethodPut, "id/0", 10}: "", {http.MethodGet, "id/0", 0}: "a/session +token="} {
			keys := aws.Credentials{AccessKeyID: "key", SecretAccessKey: "secret", SessionToken: token}
			request, _ := http.NewRequest(op.method, object+"?X-Amz-Expires=900", nil)
			request.ContentLength = op.length
			want, _, err := sdk.PresignHTTP(t.Context(), keys, request, "UNSIGNED-PAYLOAD", "s3", "eu-west-1", now)
			if got := b.presign(op, unlisted, keys, now); err != nil || got != want {
				t.Errorf("got  %s\nwant %s (%v)", got, want, err)
			}
		}
	}
}

func TestABucketThatIsNoURLIsRefused(t *testing.T) {
	for _, address := range []string{"", "chat", "s3://chat", "https://s3.example.org/chat?a=b"} {
		if _, err := parseBucket(address, ""); err == nil {
			t.Errorf("%q was accepted", address)
		}
	}
}
