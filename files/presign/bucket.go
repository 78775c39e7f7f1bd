package presign

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/smithy-go/encoding/httpbinding"
)

// lifetime is how long a URL works. Clients ask for each just before they use it.
const lifetime = 15 * time.Minute

// copySource is the header that makes a PUT copy another object, with the signer's rights, in place of storing its body.
const copySource = "x-amz-copy-source"

// forbidden are, in order, the headers that make a PUT do more than store its body. The second has MinIO unpack an archive over other objects.
var forbidden = []string{copySource, "x-amz-meta-snowball-auto-extract"}

// forwardedPrefix names a start of the path that a proxy has removed. SeaweedFS puts that back only to check the signature,
// so a client that removes the bucket's name itself could write to another bucket.
const forwardedPrefix = "x-forwarded-prefix"

// A dialect is a way to sign a URL so that a store refuses it with any of those headers. Each store accepts only its own.
type dialect int

const (
	// unlisted leaves them out of the URL. Amazon's S3 refuses every x-amz- header that a URL does not list as signed.
	unlisted dialect = iota
	// listed lists them as signed, and leaves them out of the signature. SeaweedFS verifies just those listed headers that a request has.
	listed
	// unprefixed is listed, and forbids forwardedPrefix too. A store behind a proxy that sends that header refuses it.
	unprefixed
	// emptied signs them as empty, and gives that value in the query. MinIO looks there for a signed header that a request lacks.
	emptied
)

// bucket makes presigned URLs by Signature Version 4. The AWS SDK's signer cannot list a header without signing it.
type bucket struct {
	url    *url.URL
	region string
}

func parseBucket(address, region string) (bucket, error) {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.RawQuery != "" || u.Scheme != "http" && u.Scheme != "https" {
		return bucket{}, fmt.Errorf("the bucket %q is not a URL like https://s3.example.org/chat", address)
	}
	// The host is signed, and browsers send it in lower case and without the scheme's own port.
	u.Host = strings.TrimSuffix(strings.ToLower(u.Host), map[string]string{"http": ":80", "https": ":443"}[u.Scheme])
	u.Path = cmp.Or(u.Path, "/")
	return bucket{u, cmp.Or(region, "us-east-1")}, nil
}

// operation is one request on one object. Length is that of a PUT's body.
type operation struct {
	method, object string
	length         int64
}

func (b bucket) presign(op operation, d dialect, keys aws.Credentials, now time.Time) string {
	signed, query := map[string]string{"host": b.url.Host}, url.Values{}
	if op.length > 0 { // so the store refuses a body of another size
		signed["content-length"] = strconv.FormatInt(op.length, 10)
	}
	names := slices.Sorted(maps.Keys(signed))
	if d != unlisted {
		names = append(names, forbidden...)
	}
	if d == unprefixed {
		names = append(names, forwardedPrefix)
	}
	if d == emptied {
		for _, name := range forbidden {
			signed[name], query[name] = "", []string{""}
		}
	}
	const algorithm = "AWS4-HMAC-SHA256"
	stamp := now.UTC().Format("20060102T150405Z")
	scope := []string{stamp[:len("20060102")], b.region, "s3", "aws4_request"}
	query.Set("X-Amz-Algorithm", algorithm)
	query.Set("X-Amz-Credential", keys.AccessKeyID+"/"+strings.Join(scope, "/"))
	query.Set("X-Amz-Date", stamp)
	query.Set("X-Amz-Expires", strconv.Itoa(int(lifetime.Seconds())))
	query.Set("X-Amz-SignedHeaders", strings.Join(names, ";"))
	if keys.SessionToken != "" {
		query.Set("X-Amz-Security-Token", keys.SessionToken)
	}
	u := b.url.JoinPath(op.object)
	u.RawPath, u.RawQuery = httpbinding.EscapePath(u.Path, false), strings.ReplaceAll(query.Encode(), "+", "%20")

	request := sha256.Sum256([]byte(strings.Join([]string{op.method, u.RawPath, u.RawQuery, canonicalHeaders(signed), "UNSIGNED-PAYLOAD"}, "\n")))
	signature := []byte("AWS4" + keys.SecretAccessKey)
	for _, text := range append(scope, fmt.Sprintf("%s\n%s\n%s\n%x", algorithm, stamp, strings.Join(scope, "/"), request)) {
		mac := hmac.New(sha256.New, signature)
		mac.Write([]byte(text))
		signature = mac.Sum(nil)
	}
	return fmt.Sprintf("%v&X-Amz-Signature=%x", u, signature)
}

func canonicalHeaders(headers map[string]string) string {
	names := slices.Sorted(maps.Keys(headers))
	var lines strings.Builder
	for _, name := range names {
		lines.WriteString(name + ":" + headers[name] + "\n")
	}
	return lines.String() + "\n" + strings.Join(names, ";")
}
